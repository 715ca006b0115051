# `seats lost` fails if every running disk is old

**Open.** No fix was tried, and it has no test yet.

**Found by** an independent test of consensus, on real processes at 5181495a.

**How it shows.** Two of three folders, whose tables were never flushed, are put back with `--disk-restored`, and the third is gone. The advised `seats lost` exits with 4 after a minute.

**Likely cause.** A barred disk never applies its log, so the node reports no cluster id, and the command takes it for unfounded.
