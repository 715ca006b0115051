# A planned switch trusted a fence that had been taken back

**Found by** an independent test of the standby.

**How it showed.** The primary was fenced, the link brought its last commit and died, and the primary was forced back and took a commit. A `switch` within 5 s then promoted the standby without that commit, said "which is all of them", and gave it a lower epoch than the old site's.
A plain `promote` did the same within 10 s. A standby whose clocks had gone back showed no lag, and refused `--force` until they caught up.

**Cause.** The standby kept the link's news of the fence for 10 s by its wall clock, and took a time in the future for the present.

**Fix.** The order carries the standby's time at which it was given, and only news from after that counts. The limit of 10 s is gone. The lag is the distance between the two times, in either direction.

**Cost.** A switch takes one more look at the standby, and up to one more round of the link, which is 200 ms when idle. With no link, only `--force` promotes.

**Tests.** `OddSwitchesTest`.
