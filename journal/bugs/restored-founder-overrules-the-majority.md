# A restored founder overrules the intact majority

**Open.**

**Found by** an independent test of consensus.

**How it shows.** A cluster grows from one seat to three, and commits a row. The first machine boots from a snapshot of its folder and settings from before the growth, with `--disk-restored`. The other two run on intact disks, and are out of its reach for 10 s.
When the cut heals, they reset their memory tables, call themselves forked, and lose their seats. A balance of 250 reads 100. On real processes the log says that the files are set aside. In the simulator, neither node kept a copy of its log, and why is not known.
This was seen again after [the fix for histories that meet](h10-two-histories-meet.md). Without the flag, [the founder gives way](h10-folder-from-before-the-cluster-grew.md).

**Cause, from reading the code.** The founder's roster has nobody to ask, so `DiskTrust.reviewBarred` resumes at once, and begins an era. The others take that era for the operator's word against them (`Crossing.review`).

**A possible fix, not tried.** An era should count only against seats that its roster lists. Towards any other seat, the rule of `Rivals` should hold: the cluster that grew prevails. The others must then also ignore the founder's roster, whose epoch is higher.

**Test.** `OldMachinesTest.aFounderThatIsDeclaredRestoredGivesWayToTheIntactMajority` is expected to fail.
