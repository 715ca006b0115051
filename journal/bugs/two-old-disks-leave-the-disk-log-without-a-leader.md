# Two old disks left the disk log without a leader

- **How it showed.** `./twinlog simulate --replay 555660000000090` at commit 45f4e373, with five seats. The operator asks to declare n4 lost. Later n2 gets an old copy of its disk in secret, and n5 gets one twice, the second time in secret. Every node restarts.
- **What follows.** For 60 s after the faults end, all nodes run and the disk log has no leader. n5 still checks its disk with the other seats. No node logs what would end the wait.
- **Cause.** Not known, nor whether release 0.5.0 does the same. The wait may be needed for safety, but then the nodes should say what ends it.
- **Test.** Only that seed so far.
