# A running node made the cluster wait for a seat that it had seen leave

**Found by** the simulator's seeds.

**How it showed.** Seats were removed, and every node's settings were corrected. Then a majority restarted, and waited for the removed seats until `seats lost`.

**Cause.** A restarted disk [waits for every seat that any node lists](restored-founders-pass-over-known-names.md). The nodes that had stayed up still told the lists that they had read at their start.

**Fix.** A process no longer reports a listed seat that it has seen in the cluster while its own disk was current. Its list is older than that removal, so it cannot mean that the seat was added again.

A process that missed the removal was [another bug](a-node-that-missed-a-removal-awaits-the-seat.md).

**Cost.** None was measured.

**Test.** `RestartedDisksTest.aNodeThatSawASeatLeaveMakesNobodyWaitForIt`.
