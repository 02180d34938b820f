# The pod settings that all roles share. This patch also applies to the StatefulSets.
apiVersion: apps/v1
kind: Deployment
metadata: {name: any}
spec:
  template:
    spec:
      automountServiceAccountToken: false
      # Service links would define TERCET_PORT and other TERCET_* variables.
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: tercet
          image: tercet
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          env: [{name: TERCET_CONFIG, value: /etc/tercet/config/tercet.toml}]
          ports: [{name: metrics, containerPort: 7101}]
          readinessProbe:
            httpGet: {path: /ready, port: metrics}
            periodSeconds: 2
          volumeMounts:
            - {name: config, mountPath: /etc/tercet/config}
            - {name: credentials, mountPath: /etc/tercet/credentials}
      volumes:
        - {name: config, configMap: {name: tercet}}
        - {name: credentials, secret: {secretName: tercet-credentials, defaultMode: 0440}}
