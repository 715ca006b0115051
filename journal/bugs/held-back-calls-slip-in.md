# Writes to a slow disk were refused where they should have been held back

- **How it showed.** 16,000 writes to disks with flushes of up to 600 ms met "too many calls are waiting on this node" in six of eight seeds. The test's own seed happened to pass.
- **Cause.** `DiskBacklog` was asked only at the start of a turn. A turn that began with a woken call went on to take up to 63 new ones. Also, a second without progress passed for a stopped disk, though a commit can need several flushes.
- **Fix.** It is asked before each new call, and waits a fixed 3 s. The first alone left one seed of eight failing, and the second alone six. With both, ten of ten pass.
- **Cost.** If a disk hangs just as a client sends it megabytes of calls, that client's memory calls wait up to 3 s, where it was usually 1.
- **Test.** `CollapseTest.writesThatQueueForASlowDiskAreHeldBackAndNotRefused`
