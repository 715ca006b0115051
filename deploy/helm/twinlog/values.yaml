# Required. The image that deploy/image/build has pushed.
image: ""
imagePullSecrets: []

# Changing this later starts or stops pods. The cluster's own seats change only by `twinlog seats add` and `remove`.
seats: 3

disks:
  # Required. What happens when pods restart and no majority has stayed up:
  #   strict   The cluster waits for every seat, or for `twinlog seats lost`.
  #   trusted  Any majority goes on. A volume that is put back from a snapshot without --disk-restored can then lose commits.
  policy: ""
  size: 20Gi
  storageClass: ""

tls:
  # A secret with ca.pem, root.hash, and node-POD.pem and node-POD.key for each pod. Required unless `insecure` is true.
  secret: ""
# Lets whoever can connect do anything.
insecure: false

zones:
  # The pods are spread evenly over at least this many zones, and stay pending if there are fewer. 0 ignores zones.
  least: 3
  topologyKey: topology.kubernetes.io/zone
# Two seats on one machine fail together. Set it to false only to try the chart on a small cluster.
onePodPerMachine: true

# The node's `memory` setting. The container gets a quarter more, for sockets and the page cache.
memoryMiB: 2048
# A request with no limit, since throttling would pause the node.
cpu: 2

# Further flags of `twinlog server`, such as --lost-after-silence-ms=5000.
flags: []
javaOptions: ""

# Pods then start no node, so that `twinlog restore` or `recover` can work on their volumes.
maintenance: false
# After `twinlog recover`, the name of that pod. It is then the only seat, and the other pods refuse to start.
survivor: ""

podAnnotations: {}
nodeSelector: {}
tolerations: []
priorityClassName: ""
