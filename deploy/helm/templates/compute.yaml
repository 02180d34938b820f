{{- $autoscaler := .Values.compute.autoscaler }}
{{- range $zone, $counts := .Values.zones }}
{{- $node := dict "root" $ "role" "compute" "zone" $zone }}
{{- $name := printf "%s-compute-%s" $.Release.Name $zone }}
{{- $count := $counts.computeCount }}
{{- $omitsCount := false }}
{{- if $autoscaler.enabled }}
{{- /* A rollback applies the stored count, so the manifest should have none. But Kubernetes resets a count
that Helm removes to 1, unless Helm uses server-side apply and the autoscaler has taken the field over. */}}
{{- $current := lookup "apps/v1" "ReplicaSet" $.Release.Namespace $name }}
{{- $count = max $count (dig "spec" "replicas" 0 $current) }}
{{- $omitsCount = or (not $current) (dig "metadata" "annotations" "tercet/omits-count" "" $current) }}
{{- range dig "metadata" "managedFields" list $current }}
{{- if and (eq .manager "helm") (eq .operation "Apply") (not (hasKey (dig "fieldsV1" "f:spec" dict .) "f:replicas")) }}
{{- $omitsCount = true }}
{{- end }}
{{- end }}
{{- end }}
---
# A Deployment would not wait for one pod's handoff before it stops the next. A ReplicaSet replaces
# lost pods in the same way, and leaves updates to the restart job.
apiVersion: apps/v1
kind: ReplicaSet
metadata:
  name: {{ $name }}
  labels: {{ include "tercet.labels" $node }}
  {{- if $omitsCount }}
  annotations: {tercet/omits-count: "true"}
  {{- end }}
spec:
  {{- if not $omitsCount }}
  replicas: {{ $count }}
  {{- end }}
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
