{{- $name := printf "%s-rollout" .Release.Name }}
{{- $storageCounts := list }}
{{- range $zone, $counts := .Values.zones }}
{{- $storageCounts = append $storageCounts (printf "%s=%d" $zone (int $counts.storageCount)) }}
{{- end }}
apiVersion: v1
kind: ServiceAccount
metadata: {name: {{ $name }}}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: Role
metadata: {name: {{ $name }}}
rules:
  - {apiGroups: [apps], resources: [statefulsets, replicasets], verbs: [list]}
  - {apiGroups: [""], resources: [pods], verbs: [get, list, patch, delete]}
  - {apiGroups: [""], resources: [pods/eviction], verbs: [create]}
  - {apiGroups: [""], resources: [persistentvolumeclaims], verbs: [get, list, patch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: RoleBinding
metadata: {name: {{ $name }}}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: Role, name: {{ $name }}}
subjects: [{kind: ServiceAccount, name: {{ $name }}, namespace: {{ quote .Release.Namespace }}}]
{{- range $step, $hooks := dict "drain" "pre-upgrade,pre-rollback" "restart" "post-install,post-upgrade,post-rollback" }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ $.Release.Name }}-{{ $step }}
  annotations:
    helm.sh/hook: {{ $hooks }}
    # The last job stays for its log, and continues if Helm stops waiting.
    helm.sh/hook-delete-policy: before-hook-creation
spec:
  template:
    metadata: {labels: {app: {{ $name }}}}
    spec:
      {{- include "tercet.podDefaults" $ | nindent 6 }}
      serviceAccountName: {{ $name }}
      restartPolicy: Never
      terminationGracePeriodSeconds: 1
      nodeSelector: {{ toJson $.Values.controller.nodeSelector }}
      tolerations: {{ toJson $.Values.controller.tolerations }}
      containers:
        - name: {{ $step }}
          image: {{ default $.Values.image $.Values.rolloutImage | quote }}
          command: [bash, -c]
          args:
            - {{ $.Files.Get "files/rollout.sh" | quote }}
            - rollout.sh
            - {{ $step }}
          env:
            {{- include "tercet.environment" $ | nindent 12 }}
            - {name: HOME, value: /tmp}
            - {name: RELEASE, value: {{ quote $.Release.Name }}}
            - {name: NAMESPACE, value: {{ quote $.Release.Namespace }}}
            - {name: STORAGE_COUNTS, value: {{ join " " $storageCounts | quote }}}
          resources: {requests: {cpu: 100m, memory: 128Mi}}
          securityContext: {{ include "tercet.containerSecurity" $ }}
          volumeMounts: [{{ include "tercet.credentialsMount" $ }}, {name: tmp, mountPath: /tmp}]
      volumes: [{{ include "tercet.credentialsVolume" $ }}, {name: tmp, emptyDir: {}}]
{{- end }}
