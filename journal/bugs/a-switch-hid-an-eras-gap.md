# A planned switch hid an era's gap

**Fixed**, and never released. **Found by** an independent test of the standby's fixes.

**How it showed.** A watcher saw a commit that the primary then lost with its disks. The standby [followed through the era](an-era-cut-off-the-standby.md) and took over as planned. The watcher resumed there with no gap, and kept the lost row.

**Cause.** The standby notes when each table last changed, and an era's commit names no table.

**Fix.** That commit counts as a change of every table. The link notes it. One of 0.8.0 would not, and [gets a gap](an-old-link-followed-through-an-era.md).
The first try knew that commit by its position of zero, and gave a gap at every planned switch: a fence also begins its epoch with a commit. So an era's now raises the schema's revision to one above the epoch.

**Cost.** After a switch, a watch from before an era gets a gap even if nothing was lost, as it would at the old site.

**Test.** `LostSeatsTest`.
