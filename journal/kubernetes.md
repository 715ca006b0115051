# Running in Kubernetes

## The problem

The manual advised a StatefulSet with `podManagementPolicy: Parallel`, and shipped neither an image nor manifests. With that policy a rollout does not look at the pods below the one that it replaces.
A control plane of Kubernetes 1.34 showed this, with five machines that had no kubelets. Pod 0 was not ready, the disruption budget allowed nothing, and `helm upgrade` deleted pod 2 all the same.
With the default grace period, the majority would have gone 30 s later.

## Keeping the majority

| option | verdict |
| --- | --- |
| `OrderedReady`, which waits for every pod | No node is ready alone, so neither a founding nor a whole restart would get past pod 0. Not built |
| `OnDelete`, with a script that deletes the pods in turn | Safe only while people use the script, and `helm upgrade` would change nothing. Not built |
| A `preStop` hook that waits for `mayLoseOne` | It repeats what the node does after SIGTERM, and is cut off by the same grace period. Not built |
| A grace period of a year | Chosen. The node already waits until it can be spared, and only SIGKILL overrules it. The probes have a short period of their own, so a hung node is still restarted |

The cost is a pod that can stay `Terminating` for long. If the pod that it waits for needs the new version, somebody must delete that one.

## Zones

One StatefulSet for each zone would give each node its rack on any Kubernetes, but the sets would roll out at the same time. So there is one set, spread by a constraint. The rack comes from the label that Kubernetes 1.35 copies to the pod.
On the same control plane, with that feature switched on and three of the five machines in one zone, the three pods went to three zones and got their labels. They passed the `restricted` pod security level.

## The image

Jib's usual layout starts Java directly, and so would lose the `twinlog` script's flags for each kind of command. The image therefore holds the release's own folder. Its Maven project has no dependencies, so it also builds from an unpacked release.

## A second trial

The manual was followed with the rendered pods as processes. These worked: an empty zone, the least memory, a secret of symbolic links that changes, a pod with a new address and no volume, growing and shrinking, and stopping after the names had gone.

| Fault | Cure |
| --- | --- |
| No backup could be restored, since a node held every volume at all times | `maintenance`. An init container would serve neither `recover` nor a file that is copied in. Such pods keep the readiness probe, so a mistaken rollout stops after one |
| A scrape of a pod's address failed the certificate's check. The test had put the addresses into its certificates | The manual and the test set `server_name` |
| The manual's commands did not make the namespace, and forwarded a port in another | They now do |

## What was not tried

No image registry was in reach, so the image was built only on an empty base, and ran on the machine's own `/usr` and JDK. No container engine, kubelet or Grafana took part.
