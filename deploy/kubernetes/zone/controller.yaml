apiVersion: apps/v1
kind: StatefulSet
metadata: {name: tercet-controller}
spec:
  replicas: 1
  serviceName: tercet-nodes
  podManagementPolicy: Parallel
  # A rolling update would restart a pod in every zone at once, and so lose the quorum.
  updateStrategy: {type: OnDelete}
  selector: {matchLabels: {app: tercet, role: controller}}
  template:
    metadata: {labels: {app: tercet, role: controller}}
    spec:
      containers:
        - name: tercet
          args: [controller, --advertise, "$(POD_NAME).tercet-nodes:7100"]
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: TERCET_ZONE, valueFrom: {fieldRef: {fieldPath: "metadata.labels['zone']"}}}
          resources: {requests: {cpu: "2", memory: 4Gi}}
          volumeMounts: [{name: data, mountPath: /var/lib/tercet}]
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 10Gi}}
