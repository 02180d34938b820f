{{- with .Values.backup }}
{{- if .location }}
{{- $name := printf "%s-backup" $.Release.Name }}
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ $name }}}
spec:
  replicas: 1
  strategy: {type: Recreate}
  selector: {matchLabels: {app: {{ $name }}}}
  template:
    metadata: {labels: {app: {{ $name }}}}
    spec:
      {{- include "tercet.podDefaults" $ | nindent 6 }}
      automountServiceAccountToken: false
      terminationGracePeriodSeconds: 300
      containers:
        - name: tercet
          image: {{ quote $.Values.image }}
          args:
            - backup
            - {{ quote .location }}
            - --continuous
            {{- include "tercet.flags" .flags | indent 12 }}
          env:
            {{- include "tercet.environment" $ | nindent 12 }}
          {{- with .environmentSecret }}
          envFrom: [{secretRef: {name: {{ quote . }}}}]
          {{- end }}
          resources: {{ toJson .resources }}
          securityContext: {{ include "tercet.containerSecurity" $ }}
          volumeMounts: [{{ include "tercet.credentialsMount" $ }}]
      volumes: [{{ include "tercet.credentialsVolume" $ }}]
{{- end }}
{{- end }}
