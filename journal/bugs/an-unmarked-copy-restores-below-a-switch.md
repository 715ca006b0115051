# An unmarked copy restores below a switch

**Open.** **Found by** an independent test of the standby.

**How it shows.** A backup is copied elsewhere before `standby start` marks it. The sites are switched, and both are lost. The copy restores to an epoch near 1.8 × 10^12, where clients have seen 2 × 10^13, so fencing tokens fall. A snapshot of the disks from before the pairing does the same.

**Cause.** The copy has the same bytes whether a switch followed or not, and a restore has nobody to ask.

| considered | why not |
| --- | --- |
| Take the generation from the clock | An era's milliseconds need 41 of an epoch's 53 bits. A restore would have to pass every switch so far, so a restored cluster could not switch until the clock's next step, weeks later |
| Jump by a fixed number of generations | Enough switches pass it, a few restores use up the range, and every restored cluster would count as paired |
| Let a switch count in the epoch's low digits | Clients of 0.8.0 read the role from the high ones, and would take a standby for a primary |
| Refuse every restore without `--epoch-above`, or the word that there never was a standby | This would end the bug. It stops every restore script of those who have no standby, during an outage, and they would add the word for good |

None was built. The last is the only whole fix known.

**What is fixed.** A seat of a pair leaves an empty file beside its count of flushes (`PairedClusters`), and `restore` and `recover` refuse without the flag where they find it. A reboot or another machine loses that.

**Test.** `SitePairingTest`, for the refusal. `andRestoresAboveTheSwitchOnAnyOther` is expected to fail.
