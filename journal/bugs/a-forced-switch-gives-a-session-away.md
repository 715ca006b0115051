# After a forced switch, one user got another's session

**Fixed.** Found by an independent test of the standby with Artemis.

**How it showed.** A client ID passed from one user to another while the link was down. After the forced promotion, the first user got the second's session and messages, and the second was refused.

**Cause.** The rules for sessions allow for lost commits only after a restore, which they know by the cluster's ID. Both sites have one ID. So a stamp that the row lacked passed for that of a client which had been refused.

**Fix.** A lock manager tells each client the epoch of the last forced switch as it attaches. `History` has that beside the cluster's ID, and a moment before it counts as one from before a restore.
The first broker or command to know of the switch marks every list of sessions as out of date, in one commit with a row that says so. Brokers then list again, and are asked meanwhile.

We did not mix the epoch into the ID that stamps and rows carry, though that is less code. Plugins of 0.8.0 would have taken the new ones for another cluster's, and each release would have awaited the other's lists for ever.
A new column in `mqtt_stores` would have kept brokers from starting until an administrator had added it. To count a planned switch too would refuse devices where nothing was lost.

**Cost.** After a forced switch, a broker that is down or never lists keeps client IDs refused until `twinlog sessions stop-waiting`, as after a restore. Each device's first connection costs a disk commit. Plugins and agents of earlier releases keep the bug.

**Test.** `SiteSwitchTest.afterAForcedSwitchASessionIsStillItsUsers` and `afterAPlannedOneNoBrokerIsAwaited`.
