{{- $autoscaler := .Values.compute.autoscaler }}
{{- range $zone, $counts := .Values.zones }}
{{- $node := dict "root" $ "role" "compute" "zone" $zone }}
{{- $name := printf "%s-compute-%s" $.Release.Name $zone }}
{{- $count := $counts.computeCount }}
{{- if $autoscaler.enabled }}
{{- $count = max $count (lookup "apps/v1" "ReplicaSet" $.Release.Namespace $name | dig "spec" "replicas" 0) }}
{{- end }}
---
# A Deployment would not wait for one pod's handoff before it stops the next. A ReplicaSet replaces
# lost pods in the same way, and leaves updates to the restart job.
apiVersion: apps/v1
kind: ReplicaSet
metadata:
  name: {{ $name }}
  labels: {{ include "tercet.labels" $node }}
spec:
  replicas: {{ $count }}
  selector: {matchLabels: {{ include "tercet.labels" $node }}}
  template:
    {{- include "tercet.nodeTemplate" $node | nindent 4 }}
{{- if $autoscaler.enabled }}
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata: {name: {{ $name }}}
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: ReplicaSet, name: {{ $name }}}
  minReplicas: {{ $counts.computeCount }}
  maxReplicas: {{ max $counts.computeCount $autoscaler.maxCountPerZone }}
  metrics:
    - type: Resource
      resource: {name: cpu, target: {type: Utilization, averageUtilization: {{ $autoscaler.cpuPercent }}}}
  behavior:
    # One handoff at a time in each zone, within the pod's grace period.
    scaleDown:
      stabilizationWindowSeconds: 1800
      policies: [{type: Pods, value: 1, periodSeconds: 600}]
{{- end }}
{{- end }}
