# A forced promotion passed beside a distant primary

**Fixed.** **Found by** an independent test of the standby.

**How it showed.** With 0.6 s to the primary, `promote --force` succeeded while the link was copying, and acknowledged rows were lost.

**Cause.** A lag under a second stood for "the link hears the primary". A distant or busy link never has that.

**Fix.** Each node of the standby times the link's writes by its steady clock. A forced promotion needs a silence of a second and two usual pauses. The usual pause is the second longest of the last 16, so one outage does not count. The silence begins no sooner than the lock manager's lead.

**Cost.** On loopback it comes 1.4 s after the link's last write, where it came after 1 s. A node that has seen no link waits 3 s. A link that suddenly slows by more than that still passes for a lost one: no timeout can tell them apart, and `--force` is the operator's word.

**Test.** `SiteClocksTest`.
