apiVersion: apps/v1
kind: Deployment
metadata: {name: tercet-compute}
spec:
  replicas: 1
  # A new pod is ready to receive slots before an old one drains.
  strategy: {rollingUpdate: {maxSurge: 1, maxUnavailable: 0}}
  selector: {matchLabels: {app: tercet, role: compute}}
  template:
    metadata: {labels: {app: tercet, role: compute}}
    spec:
      terminationGracePeriodSeconds: 600
      containers:
        - name: tercet
          args: [compute, --advertise, "$(POD_IP):6379"]
          env:
            - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
            - {name: TERCET_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['zone']"}}}
            # Leaves room for the peak that docs/limits.md states. Change it together with the limit.
            - {name: TERCET_MAX_MEMORY, value: 9GB}
          # No CPU limit: throttling stalls the event loops.
          resources: {requests: {cpu: "4", memory: 16Gi}, limits: {memory: 16Gi}}
