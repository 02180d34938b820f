# The image that deploy/Dockerfile builds, such as registry.example.com/tercet:0.7.0. Required.
image: ""
imagePullSecrets: []

# A secret with the four files of `tercet create-credentials`.
credentialsSecret: tercet-credentials

# `label` is the zone's value of topology.kubernetes.io/zone, and is required. Each zone also has one
# controller. Lower a storageCount only through Helm, which drains the nodes first.
zones:
  a: {label: "", computeCount: 1, storageCount: 1}
  b: {label: "", computeCount: 1, storageCount: 1}
  c: {label: "", computeCount: 1, storageCount: 1}

# Whether a compute pod and a storage pod may never share a machine (required), or only if no other
# has room (preferred). Pods of one role always prefer separate machines.
roleSeparation: required

# Set this only if no Kubernetes node with a compute pod can share a physical machine with another that
# has a storage pod, as on bare metal. Reads then stay within their zone. See docs/deployment.md.
hasSeparatePhysicalHosts: false

# Use 0.0.0.0 if the kernel is booted without IPv6. This value accepts IPv4 too.
listenAddress: "[::]"

# In each role, `flags` has further flags of its command without the dashes, as in docs/configuration.md.
compute:
  # No CPU limit: throttling stalls the event loops.
  # A node divides its memory limit as docs/limits.md states, and holds 7.4 GB of data in 16Gi.
  resources: {requests: {cpu: "4", memory: 16Gi}, limits: {memory: 16Gi}}
  flags: {threads: 4}
  nodeSelector: {}
  tolerations: []
  # A secret of type kubernetes.io/tls, which makes clients connect with TLS.
  tlsSecret: ""
  # Each zone scales by itself, from its computeCount up. This needs the metrics API.
  autoscaler:
    enabled: false
    maxCountPerZone: 10
    # Of the CPU request. Two zones must be able to carry the load of three. Keep the product above one
    # core, since a loaded node polls on one.
    cpuPercent: 45

# Kubernetes does not let a release change volumeSize or storageClass. The class must have
# `volumeBindingMode: WaitForFirstConsumer`; an empty name selects the default class.
storage:
  resources: {requests: {cpu: "4", memory: 8Gi}}
  flags: {}
  nodeSelector: {}
  tolerations: []
  volumeSize: 100Gi
  storageClass: ""

controller:
  resources: {requests: {cpu: "2", memory: 4Gi}}
  flags: {}
  nodeSelector: {}
  tolerations: []
  volumeSize: 10Gi
  storageClass: ""

# A continuous backup runs if `location` is set, such as s3://bucket/prefix.
backup:
  location: ""
  # A secret with the AWS_* variables.
  environmentSecret: tercet-backup
  resources: {requests: {cpu: "1", memory: 2Gi}}
  flags: {retention: 7d}

# The jobs that drain and restart pods use `image`, unless this is set. They need its kubectl.
rolloutImage: ""

# Every pod has prometheus.io annotations. This adds a PodMonitor for the Prometheus Operator.
podMonitor:
  enabled: false
  labels: {}
