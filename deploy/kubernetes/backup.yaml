# Continuous backup to S3. It needs a bucket, so the kustomization leaves it out: set the image and the
# location, put the AWS_* variables into the secret tercet-backup, and apply this file.
apiVersion: apps/v1
kind: Deployment
metadata: {name: tercet-backup}
spec:
  replicas: 1
  strategy: {type: Recreate}
  selector: {matchLabels: {app: tercet-backup}}
  template:
    metadata: {labels: {app: tercet-backup}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 300
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      containers:
        - name: tercet
          image: registry.example.com/tercet:0.1.0
          args: [backup, "s3://bucket/prefix", --continuous, --retention, 7d]
          env:
            - name: TERCET_CONTROLLERS
              value: tercet-controller-a-0.tercet-nodes:7100,tercet-controller-b-0.tercet-nodes:7100,tercet-controller-c-0.tercet-nodes:7100
            - {name: TERCET_CREDENTIALS, value: /etc/tercet/credentials}
            - {name: TERCET_LOG_FORMAT, value: json}
          envFrom: [{secretRef: {name: tercet-backup}}]
          resources: {requests: {cpu: "1", memory: 2Gi}}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts: [{name: credentials, mountPath: /etc/tercet/credentials}]
      volumes:
        - {name: credentials, secret: {secretName: tercet-credentials, defaultMode: 0440}}
