{{- $computeCount := 0 }}
{{- $storageCount := 0 }}
{{- range $zone, $counts := .Values.zones }}
{{- $computeCount = add $computeCount $counts.computeCount }}
{{- $storageCount = add $storageCount $counts.storageCount }}
{{- $surplusPod := printf "%s-storage-%s-%d" $.Release.Name $zone (int $counts.storageCount) }}
{{- if and $.Release.IsInstall (lookup "v1" "Pod" $.Release.Namespace $surplusPod) }}
{{- fail (printf "pod %s exists and would be deleted without a drain: raise zones.%s.storageCount" $surplusPod $zone) }}
{{- end }}
{{- range $role, $count := dict "controller" 1 "storage" $counts.storageCount }}
{{- $node := dict "root" $ "role" $role "zone" $zone }}
{{- $settings := get $.Values $role }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ $.Release.Name }}-{{ $role }}-{{ $zone }}
  labels: {{ include "tercet.labels" $node }}
spec:
  replicas: {{ $count }}
  serviceName: {{ $.Release.Name }}-nodes
  podManagementPolicy: Parallel
  # A rolling update would restart a pod in every zone at once. The restart job replaces the pods.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {{ include "tercet.labels" $node }}}
  template:
    {{- include "tercet.nodeTemplate" $node | nindent 4 }}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $settings.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources: {requests: {storage: {{ $settings.volumeSize }}}}
{{- end }}
{{- end }}
---
# Only a new cluster uses these, so a change must not restart the controllers.
apiVersion: v1
kind: ConfigMap
metadata: {name: {{ .Release.Name }}-initial-counts}
data:
  TERCET_INITIAL_COMPUTE_NODES: {{ quote $computeCount }}
  TERCET_INITIAL_STORAGE_NODES: {{ quote $storageCount }}
