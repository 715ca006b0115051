# A backup from before a standby restored below its epochs

**Fixed**, before its release. **Found by** an independent test of the standby.

**How it showed.** A backup from before a switch restored to epoch 1.8 × 10^12 with no warning, although clients had seen 4 × 10^13. So versions and fencing tokens fell. `recover` did the same from either site's disk.

**Cause.** A restored cluster takes its epoch from the clock, within the generation of its backup. A backup from before `standby start` has the same bytes whether a switch followed or not, so somebody must say.

| option | |
| --- | --- |
| Take the generation from the clock too | An epoch has 53 bits, and an era's milliseconds need 41 of them. That leaves a switch every few weeks |
| Restore to the last generation | The same bug, once that cluster gets a standby |
| Every `restore` asks | It breaks the scripts of all who never have a standby |
| `start` asks only if a backup was reported | Reports can be lost, and old releases made none |
| **The first `start` asks, and marks the backups** | The question comes once, and not during an outage |

**Fix.** `start` refuses a primary that was never paired, unless it gets `--old-backups` or `--no-old-backups`. The mark is eight bytes at the end of the file, so that copies keep it. A backup that was under way marks itself.
`restore` refuses a marked backup, or a paired site's, without `--epoch-above`. `fence` refuses a cluster that was never paired, since its promotion would raise the generation too.

`recover` has the same check. A first try had looked only at the tables, which are behind a stopped node's log. It now reads the unsettled commits and the log as well, before it changes anything.
A link also fences a primary whose disks are from before the pairing.

**Cost.** One more flag, once. As with `--force`, the operator's word is trusted: no command can find a copy that it is not told of.

**Tests.** `SitePairingTest`, and `OddSwitchesTest`.
