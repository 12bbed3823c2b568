# Each party installs this chart in a namespace of its own, and gives a count for the roles that it runs.
# docs/operate/running.md has the steps, under "With Kubernetes".

# The text of the accord. Give it with --set-file accord=accord.toml.
accord: ""

# The Secret that holds NAME.key for each node, and replayer.key for replayers. You make it, so that Helm never
# stores a key. Each container is given only its own.
keysSecret: tapseal-keys

# Where you pushed the images that you built from deploy/Containerfile, such as registry.example/tapseal.
registry: ""
# Their tag. The default is the chart's version.
tag: ""
# A digest for tapseald, tapseal-tap or tapseal. It takes the place of the tag, which a registry could move.
digests: {}
imagePullSecrets: []

# Write the replica's first state, and do not run it. Set this in the first install under a new accord, and never again.
genesis: false

# Make a PodMonitor for the Prometheus Operator, with the labels that the alerts and the dashboard expect.
podMonitor: false

# Each node has a Service of its name, with all its ports. A tap and an office also have NAME-public, with only the
# port for clients. These are further fields for one Service, by its name. For example:
#   replica-2: {annotations: {...}, spec: {type: LoadBalancer}}
services: {}

# Each role's pods are spread over the values of this label of the machines.
zoneLabel: topology.kubernetes.io/zone

# Spreading cannot say which vault goes where. So if the accord names racks, make a StorageClass for each zone, with
# allowedTopologies, and list that rack's vaults here before they first run. For example:
#   {ssd-a: [vault-0, vault-1, vault-2], ssd-b: [...], ssd-c: [...]}
# A drain may then take three vaults at once, and otherwise only one.
vaultClasses: {}

# To drain a rack of more than three vaults, name its class here. All its vaults may then go, and no other may.
# Set it back to "" afterwards.
drainRack: ""

# Every role takes these settings, and may override any of them.
defaults:
  count: 0
  first: 0 # the number of the first node: "first: 2, count: 1" runs replica-2
  port: 7000 # the port of the node's "addr" in the accord, or 0 if it has none
  publicPort: 0 # the port of its "public" address, or 0 if it has none
  monitorPort: 7001
  storage: "" # the size of its disk; without one it gets an emptyDir
  storageClass: ""
  tlsSecret: "" # a Secret of type kubernetes.io/tls, for a tap or office with an https address
  args: [] # further flags, such as --engine=NAME=URL
  env: [] # an office with no TAPSEAL_CONSOLE_TOKEN here gets one in the Secret RELEASE-console-token
  volumes: []
  volumeMounts: []
  resources: {} # size these for your traffic: see docs/operate/policy.md, under "Sizing"
  # What a pod requests while "resources" is empty. Kubernetes first evicts the pods that request nothing.
  requests: {cpu: 500m, memory: 1Gi}
  # How long a tap or a gateway lets answers end when it is stopped, or 0 for 15 minutes. Use this and not --drain,
  # so that Kubernetes waits as long.
  drainSeconds: 0
  nodeSelector: {}
  tolerations: []
  # If true, no two nodes of the role share a machine. Otherwise that is only preferred.
  ownMachine: false
  # If true, Kubernetes never restarts the node by itself, for an upgrade or a drain. Somebody must delete its pod.
  manualRestart: false

roles:
  replica:
    storage: 200Gi
    ownMachine: true
    manualRestart: true # the other replicas belong to other parties, so no disruption budget can see them
  tap:
    port: 7002
    publicPort: 7000
    storage: 1Gi
    manualRestart: true # its link is down meanwhile, which counts against the link's budgets
  vault:
    storage: 500Gi
    requests: {cpu: 500m, memory: 2Gi} # opening the largest requests takes over 1 GiB
    ownMachine: true # the stored data can bear the loss of three vaults, however many machines those are on
  office:
    port: 0
    publicPort: 7000
    storage: 10Gi
  gateway: {}
  checker:
    storage: 1Gi
  replayer:
    port: 0
