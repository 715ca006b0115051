# Both sides of a fork served if both had changed their seats

- **Found by** a review of [the fix for a restored founder](restored-founder-overrules-the-majority.md).
- **How it showed.** A cluster grew from one seat. That machine was put back out of reach, and grew another way. When the cut healed, both sides went on serving. After a first fix, the intact side could be the one that stopped.
- **Cause.** `ForkResolver` let only a side give way whose seats the other had moved on from. Where each lacked a change of the other's, it passed the rival over.
- **Fix.** A side gives way only to a verdict (`RivalHistories`). A node gives one if it saw a disk of the other side hold an entry, or record a start, that the disk has since forgotten. Verdicts travel in the nodes' reports, to both sides.
  With no verdict, or one each way, both sides drop their lock managers and say why. `twinlog seats prevail` gives a verdict that outranks all before it.
- **Why no rule can do without the command.** Let the founder's disk be replaced on the side that went back, and let the snapshot be from just before a restart. Each side then has a log that begins with a reset at the same place, and disks that have forgotten nothing.
  Swap the order in which the two sides were made, and every disk holds the same, but for readings of clocks. So any rule that picks a side is wrong in one of the two cases.
- **What that uncovered.**
  - The founder was a seat of both. Once its disk was set aside it had no lineage, so the losing side filled it again, about once a second. A process now remembers the history that it gave way to until its new disk has that.
  - The loser's other seats hear only the founder, and served on until it was started again. Now they stop as soon as the verdict reaches them, and the founder waits for that before it exits.
  - An operator may undo the restore, and put the founder's later folder back. The side that it leaves then has proof too. So proof is void against a side that ran on for longer without a reset after the fork.
- **Two wrong guesses**, both an order that each side could work out from the two logs alone.
  - *The lower era, then the lower epoch.* A machine that goes back without notice adds only one to its old epoch. On real processes, three intact seats that had been reset twice gave way, and a balance of 250 read 100.
  - *The side that was first reset later.* A disk that goes back is reset right at the end of its log, but so is the intact side if the snapshot was taken just before a restart. And a beacon has only 32 marks.
- **Rejected.** "The side with more seats prevails" lets an operator's mistake outgrow the intact cluster.
- **Cost.** About 15 bytes for each verdict in every report, until all nodes have been down at once. The loser serves until the sides have heard each other.
  Undecided sides at first served for 1.6 s more, in case a verdict came. Now both stop at once, so the intact side may have a short failover until its verdict has spread.
- **Test.** `RivalSeatsTest`. `orStraightAfterTheSnapshot` failed under both orders.
