# A backup from before a standby restores below its epochs

**Open**, for backups from before `standby start`. **Found by** an independent test of the standby.

**How it shows.** A backup from before a switch restored to epoch 1.8 × 10^12 with no warning, although clients had seen 4 × 10^13. So versions and fencing tokens fell.

**Cause.** A restored cluster takes its epoch from the clock, within the generation of its backup. The backup cannot know of later switches, and 900 generations are too few to take from a clock.

**What is fixed.** `restore` refuses the backup of a paired site without `--epoch-above`. The same check in `recover` was tried and dropped, since a stopped node's tables are behind its log.

**What is left.** An older backup shows no sign of the standby. Give `--epoch-above`, or take a full backup after `standby start`.

**Tests.** `SitePairingTest`.
