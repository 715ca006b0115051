# The fault tests of 0.9.0, and those that had given way

## The whole run

`twinlog faults all` left out the zones, which cannot share a cluster with scenarios that cut links, and had no standby.

| option | outcome |
| --- | --- |
| A standby beside every scenario | Not built. A paired primary waits for its link after each reset, so the old scenarios would have become other tests |
| A process of its own for each kind of cluster | Not built. It needs the command line taken apart |
| One cluster of each kind in turn, in one process | Built. Each has its own load, history and report |

A standby's copy is not compared with its primary, since under load the two are never at one commit. Each scenario moves the clients to the standby instead, and the usual checker then finds what it lacks.

| run | result |
| --- | --- |
| `seats clocks zones --tls` on 3927fb3f: full size, a quiet machine, all in zones | Passed. 20.3 million transactions, none wrong or failed |
| `standby --tls` on its first commit: five nodes, 2,000 a second, a crowded machine | The six scenarios, the history and four recorders passed. `agents` failed, since [a switch closed devices](bugs/a-switch-can-close-devices.md) |
| One scenario of each kind: five nodes, 1,000 a second, eight crowded cores | `faltering-zone` failed with 11 late seconds. The load average was about 80 on 32 cores, and the cause was not traced |
| `all --tls` on d9e6911e: full size, a quiet machine, 35 minutes | **Failed.** All 66 scenarios passed, with 116 million transactions, none wrong or failed. `agents` found 6,358 devices closed without cause [at eras](bugs/an-era-closed-every-device.md), and 1,293 at switches. Both causes have since been fixed, and the check is unchanged |
| Six scenarios with eras, on five nodes | 1,152 such devices before the fix, and none after it |
| `standby --tls` on five nodes, with [the stamps](row-stamps.md) | Passed |
| `power-loss-twice`, small, at a load average of over 100 | Failed: 911 calls timed out, and nothing committed for 25 s. Starvation is the guess, and it was not traced |
| `all-narrow` at 1 Mbit/s, small, on a crowded machine | Failed 3 of 3. Later, two of five passed, one failed and two were cut off. Before 44490582 the logs stood for 13 to 18 s in such runs, and since for 1 to 3 s |

## Tests that had given way

| test | what it had hidden | now |
| --- | --- | --- |
| The upgrade's check for dropped messages, which had been removed | Nothing. The drops came from the replica that is meant to be turned away | Back. It allows no drop until that replica starts, and afterwards only those that name a node which is turned away. Warnings are rationed, so one of those can hide another for a few seconds |
| `DivergenceTest`, with two more minutes | [A short restart was compared late](bugs/a-short-restart-is-compared-late.md) | Fixed, with the old limit. `verify --trust` also runs at the newest level |
| `TcpPeerNetworkTest`, with the best of ten tries | Nothing | `StalledConnectionTest` holds the limit at its only try, on a fake clock |
| `WakeUpsTest`, with 1,000 wake-ups in place of 950 | The burst every two seconds is the [pacer's](beats.md) sample without pauses: 150 to 190 more entries | Unchanged. A usual second is held to 950 |
| `HotRowTest` and `BeatsTest`, with a flush for each commit at 300 a second | [A choice](disk-beat.md) of latency over flushes | Not put back. The old limit of flushes went with a wait of up to 40 ms, where the test now allows 8 |

## Coverage marks

The fixed seeds reach a chain of writers and a repeated round of reads, and `SeedsTest` now requires both. They never reach a batch that is half settled at a reset or a restart.
That needs a burst of large commits, and a memory log that fails between two entries of one batch. `HalfSettledBatchTest` scripts it, and found no fault.

Half of the seeds that upgrade now begin at feature level 7. Nothing in the simulator checks that those send only what 0.8.0 reads. `scripts/test-upgrade` does, with the real release.
