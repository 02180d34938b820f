{{/* The pod settings of every workload. */}}
{{- define "tercet.podDefaults" -}}
# Service links would define TERCET_PORT and other TERCET_* variables.
enableServiceLinks: false
imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
securityContext:
  runAsNonRoot: true
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "tercet.containerSecurity" -}}
{allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
{{- end }}

{{/* What any `tercet` command needs, also one that `kubectl exec` starts. */}}
{{- define "tercet.environment" -}}
{{- $addresses := list }}
{{- range $zone, $_ := .Values.zones }}
{{- $addresses = append $addresses (printf "%[1]s-controller-%[2]s-0.%[1]s-nodes:7100" $.Release.Name $zone) }}
{{- end -}}
- {name: TERCET_CONTROLLERS, value: {{ join "," $addresses | quote }}}
- {name: TERCET_CREDENTIALS, value: /etc/tercet/credentials}
{{- end }}

{{- define "tercet.credentialsMount" -}}
{name: credentials, mountPath: /etc/tercet/credentials}
{{- end }}

{{- define "tercet.credentialsVolume" -}}
{name: credentials, secret: {secretName: {{ quote .Values.credentialsSecret }}, defaultMode: 0440}}
{{- end }}

{{/* Turns a map of flags into list items. toJson writes a large number without an exponent. */}}
{{- define "tercet.flags" -}}
{{- range $name, $value := merge (deepCopy .) (dict "log-format" "json") }}
{{- if not (kindIs "bool" $value) }}
- {{ printf "--%s=%s" $name (ternary $value (toJson $value) (kindIs "string" $value)) | quote }}
{{- else if $value }}
- {{ printf "--%s" $name | quote }}
{{- end }}
{{- end }}
{{- end }}

{{/* The remaining helpers take a dict of root, role and zone. */}}
{{- define "tercet.labels" -}}
{app: {{ quote .root.Release.Name }}, role: {{ .role }}, zone: {{ .zone }}}
{{- end }}

{{/* files/rollout.sh replaces each pod whose hash differs from that of its workload. */}}
{{- define "tercet.nodeTemplate" -}}
{{- $spec := include "tercet.nodeSpec" . -}}
metadata:
  labels: {{ include "tercet.labels" . }}
  annotations:
    tercet/spec-hash: {{ fromYaml $spec | toJson | sha256sum | trunc 16 | quote }}
    prometheus.io/scrape: "true"
    prometheus.io/port: "7101"
spec:
  {{- $spec | nindent 2 }}
{{- end }}

{{- define "tercet.nodeSpec" -}}
{{- $name := .root.Release.Name }}
{{- $values := .root.Values }}
{{- $settings := get $values .role }}
{{- $otherRole := get (dict "compute" "storage" "storage" "compute") .role }}
{{- $isSeparationRequired := eq $values.roleSeparation "required" }}
{{- $term := "{topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {app: %q, role: %s}}}" }}
{{- include "tercet.podDefaults" .root }}
automountServiceAccountToken: false
{{- if eq .role "compute" }}
# A node hands its slots off before it exits.
terminationGracePeriodSeconds: 600
{{- end }}
nodeSelector: {{ merge (dict "topology.kubernetes.io/zone" (get $values.zones .zone).label) $settings.nodeSelector | toJson }}
tolerations: {{ toJson $settings.tolerations }}
affinity:
  podAntiAffinity:
    {{- if and $otherRole $isSeparationRequired }}
    requiredDuringSchedulingIgnoredDuringExecution: [{{ printf $term $name $otherRole }}]
    {{- end }}
    preferredDuringSchedulingIgnoredDuringExecution:
      - {weight: 50, podAffinityTerm: {{ printf $term $name .role }}}
      {{- if and $otherRole (not $isSeparationRequired) }}
      - {weight: 100, podAffinityTerm: {{ printf $term $name $otherRole }}}
      {{- end }}
containers:
  - name: tercet
    image: {{ quote $values.image }}
    args:
      - {{ .role }}
      - --zone={{ .zone }}
      - --metrics-listen={{ $values.listenAddress }}:7101
      {{- if eq .role "compute" }}
      - --advertise=$(POD_IP):6379
      - --listen={{ $values.listenAddress }}:6379
      - --replica-listen={{ $values.listenAddress }}:6380
      - --bus-listen={{ $values.listenAddress }}:7100
      {{- else }}
      - --advertise=$(POD_NAME).{{ $name }}-nodes:7100
      - --listen={{ $values.listenAddress }}:7100
      - --data-dir=/var/lib/tercet/data
      {{- end }}
      {{- if $settings.tlsSecret }}
      - --tls-certificate=/etc/tercet/tls/tls.crt
      - --tls-key=/etc/tercet/tls/tls.key
      {{- end }}
      {{- include "tercet.flags" $settings.flags | indent 6 }}
    env:
      {{- include "tercet.environment" .root | nindent 6 }}
      - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
      - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
      {{- if $values.hasSeparatePhysicalHosts }}
      - {name: TERCET_HOST, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
      {{- end }}
    {{- if eq .role "controller" }}
    envFrom: [{configMapRef: {name: {{ $name }}-initial-counts}}]
    {{- end }}
    ports: [{name: metrics, containerPort: 7101}]
    readinessProbe:
      httpGet: {path: /ready, port: metrics}
      periodSeconds: 2
    resources: {{ toJson $settings.resources }}
    securityContext: {{ include "tercet.containerSecurity" . }}
    volumeMounts:
      - {{ include "tercet.credentialsMount" . }}
      {{- if ne .role "compute" }}
      - {name: data, mountPath: /var/lib/tercet}
      {{- end }}
      {{- if $settings.tlsSecret }}
      - {name: tls, mountPath: /etc/tercet/tls}
      {{- end }}
volumes:
  - {{ include "tercet.credentialsVolume" .root }}
  {{- if $settings.tlsSecret }}
  - {name: tls, secret: {secretName: {{ quote $settings.tlsSecret }}, defaultMode: 0440}}
  {{- end }}
{{- end }}
