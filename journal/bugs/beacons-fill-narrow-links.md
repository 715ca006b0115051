# Beacons filled narrow links, so that no election ended

**Found by** `twinlog faults all-narrow --tls --nodes 5 --rate 500`, with seed 245563618699089.

**How it showed.** With every link at 1 Mbit/s, the lead was lost and no lock manager followed. In a repeat, all five links were still full after 100 s, mostly with traffic between the nodes, and each new leader gave up after 0.6 s.

**Cause.** With no lock manager, each node sent each peer 40 beacons a second, whether or not they got through. In the simulator a node of five then sent 74 KB a second, before the headers of TCP and TLS.
The links' queues so stayed longer than a leader waits for its followers.

**Fix.** Hurried beacons are sent at half of the time that their answers take, between 25 and 200 ms. A node of five then sends 42 KB a second, and one of nine 115 where it sent 215. News still goes at once.

**Cost.** After a cut heals, the first repeats of a beacon can be up to 200 ms apart.

**Test.** `NarrowLinksTest.beaconsDoNotKeepTheLinksFullWhileThereIsNoLockManager`. The scenario [still fails](slow-links-keep-no-lock-manager.md) at that rate.
