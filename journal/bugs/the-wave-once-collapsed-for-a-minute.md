# The wave once collapsed for a minute, with no fault

**Open,** and not traced.

**Found by** `twinlog faults all --tls` at full size, with seed 266230517828572. The 25 scenarios before `old-disk-unseen` passed. The run ended there, so the later ones did not run.

**How it showed.** The cluster recovered from that scenario, and carried 60,000 a second again. Half a minute after the reset the rate fell to between 1,000 and 20,000 for about a minute, and over a million calls missed their deadlines. It then rose to 150,000 by itself. There was no election, no log paused, and no answer was wrong.

**Likely cause.** The machine was short of processors. Work outside the cluster's calls was slow in the same minute: a follower's warm-up took 61 s where it takes 12 to 20. Another virtual machine was being timed then, perhaps on the same host. The run kept no figures that could prove it.

**Tried.** With five nodes at 2,000 a second on crowded cores, the scenario's load caught up. It still failed there, with 2,182 late calls after an outage of 20 s, and so did `reboot-all`, with 2. Repeated at full size, all six scenarios of old disks passed with no failed call, while the host took up to 34% of the processors. The runner now says when the host takes a fifth of the processors' time.

**Test.** None, since it showed once.
