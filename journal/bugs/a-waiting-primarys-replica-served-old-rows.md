# A waiting primary's replica served old rows as current

**Fixed.** **Found by** an independent test of the standby's fixes.

**How it showed.** A replaced primary restarted, and its seats [waited](a-restarted-old-site-took-writes.md). Its read replica still answered local reads and began watches, with rows that the new site had changed.

**Cause.** Each node took the wait from its own disk, and a replica has none.

**Fix.** The lock manager adds the wait to its answer when a node asks whether it is current. That node then refuses as a seat does, and asks again until the wait is over. A seat whose disk has not reached the epoch asks in the same way, and not through the memory log.
Leaving the question unanswered was the other choice. Calls would have timed out without a reason, and the replica's check of its credentials needs the answer.

**Cost.** A replica serves up to 0.2 s later than the seats when the wait ends.

**Test.** `ReplacedPrimaryTest`. The seat with a lagging disk has none.
