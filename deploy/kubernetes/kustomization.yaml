apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [services.yaml, zone-a, zone-b, zone-c]
images:
  - {name: tercet, newName: registry.example.com/tercet, newTag: 0.1.0}
configMapGenerator:
  - name: tercet
    files: [tercet.toml]
patches:
  - path: pod.yaml
    target: {kind: Deployment|StatefulSet}
