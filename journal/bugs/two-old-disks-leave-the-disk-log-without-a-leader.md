# Two old disks left the disk log without a leader

- **How it showed.** `./twinlog simulate --replay 555660000000090` at commit 45f4e373, with five seats. The operator asks to declare n4 lost. Later n2 gets an old copy of its disk in secret, and n5 gets one twice, the second time in secret. Every node restarts.
- **What follows.** For 60 s after the faults end, all nodes run and the disk log has no leader. n5 still checks its disk with the other seats. No node logs what would end the wait.
- **Cause.** n5's old copy alone held the first entry of a new era. So n5 ignored what the others, whose logs were of the earlier era, had seen of its starts. They in turn refused to record the start of a disk that they knew to be old.
  n5 could neither pass its check nor be exposed, and its log set a floor that no other seat could reach.
- **Fix.** A disk that has yet to pass counts as old once so many witnesses refuse it that it never can. It sets its files aside, and is rebuilt. Letting witnesses record such a start would have erased the evidence.
- **Cost.** The first form of the rule took an era that most voters lack for uncommitted. That [lost commits](old-disks-outvote-the-commits-of-an-era.md), so it now applies only to an era that the log does not show to be established.
- **Test.** `SeedsTest.anOldDiskThatAloneHoldsTheStartOfAnEraIsRebuilt` runs that seed, which failed without the fix. `ErasTest` has a scripted case of the same name, which fails without it too.
