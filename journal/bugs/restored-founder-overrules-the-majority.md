# A restored founder overruled the intact majority

**Found by** an independent test of consensus.

**How it showed.** A cluster grew from one seat to three, and committed a row. The first machine booted from a snapshot of its folder and settings from before the growth, with `--disk-restored`. The other two ran on intact disks, and were out of its reach for 10 s.
When the cut healed, they reset their memory tables, called themselves forked, and lost their seats. A balance of 250 read 100.
Any majority of former seats could do the same, also after a replacement or a removal, and with `seats lost`.

**Cause.** An era outranked everything before it, whichever seats had begun it. The founder also began its era at once, before any beacon could arrive.

**Fix.** A `Lineage` now has the mark of its last change of seats, so two nodes can tell which of them has the former seats. For a change from before level 4, the charter's seats tell.

- An era that lacks a node's last change of seats is another history to that node, so its terms, entries and roster are ignored. It counts only once a majority of the node's own seats is heard in it.
- The era's side gives way when it hears a node that has the later seats and keeps up with a leader. It keeps its files. Without such a leader neither side gives way.
- A restored disk listens for 1.6 s before it begins an era.

**Tests.** In `OldMachinesTest`: `aFounderThatIsDeclaredRestoredGivesWayToTheIntactMajority`, `aRestoredFounderListensForOtherSeatsBeforeItBeginsAnEra` and `anEraOfFormerSeatsGivesWayToThePresentOnes`.
All 10 seeds of the last failed before, and 300 passed once with the fix. The first was also run on real processes.

**Cost.** The wait of 1.6 s, and about 6 bytes in a lineage.

**Rejected.** "An era counts only against seats that its roster lists" leaves out a seat that it lists and has declared lost. "The side with more seats prevails" is wrong after a removal, and when a lost seat returns to a cluster that has since shrunk.

**A limit.** The former seats [serve alone](h10-folder-from-before-the-cluster-grew.md) until they hear of a working cluster. A client that has used them has seen a higher epoch, and must be restarted.
[Two sides that have both changed their seats](both-sides-of-a-fork-serve.md) and [long lineages](a-long-lineage-forgets-its-seats.md) were fixed later.
