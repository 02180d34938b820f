{{- $name := .Release.Name }}
# Stable names for controllers and storage nodes, which must reach each other to become ready.
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}-nodes}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: {{ quote $name }}}
  ports: [{name: metrics, port: 7101}]
---
# The seed address for clients, which then connect to each compute pod directly.
apiVersion: v1
kind: Service
metadata: {name: {{ $name }}}
spec:
  selector: {app: {{ quote $name }}, role: compute}
  ports: [{name: redis, port: 6379}]
{{- range $role := list "controller" "storage" "compute" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ $name }}-{{ $role }}}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: {{ quote $name }}, role: {{ $role }}}}
{{- end }}
{{- if .Values.podMonitor.enabled }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ $name }}
  labels: {{ toJson .Values.podMonitor.labels }}
spec:
  selector: {matchLabels: {app: {{ quote $name }}}}
  podTargetLabels: [role, zone]
  podMetricsEndpoints:
    - port: metrics
      interval: 10s
      # The alert rules expect one job for each cluster, whose name starts with "tercet".
      relabelings: [{targetLabel: job, replacement: "tercet/{{ .Release.Namespace }}/{{ $name }}"}]
{{- end }}
