# Stable names for controllers and storage nodes, which must reach each other to become ready.
apiVersion: v1
kind: Service
metadata: {name: tercet-nodes}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: tercet}
  ports: [{name: metrics, port: 7101}]
---
# The seed address for clients, which then connect to each compute pod directly.
apiVersion: v1
kind: Service
metadata: {name: tercet}
spec:
  selector: {app: tercet, role: compute}
  ports: [{name: redis, port: 6379}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tercet-controller}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: tercet, role: controller}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tercet-storage}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: tercet, role: storage}}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: tercet-compute}
spec:
  maxUnavailable: 1
  selector: {matchLabels: {app: tercet, role: compute}}
