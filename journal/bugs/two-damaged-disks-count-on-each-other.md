# Two disks that met damage at once both gave up their votes

**Found by** a review.

**How it showed.** In the simulator, two of three seats met a bad block in the same instant. Both set their files aside, and the cluster stopped for good.

**Cause.** Each judged by the other's last report, which was from before its damage.

**Fix.** A damaged voter first reports its damage, and counts only on seats that have answered since. Of two, the first by name goes first, unless the other cannot write.

**Cost.** A rebuild begins a round trip later.

**Test.** `FailingDisksTest.ofTwoDisksThatMeetDamageAtOnceOneKeepsItsVote` and `ofTwoDamagedDisksOneThatCannotWriteGoesFirst`
