# A second restore was drawn into the cluster that it replaced

**Found by** an independent test of repairs.

**How it showed.** A cluster that had begun with a backup was restored from it again, and one seat first started on its old folder. The restored folders took that seat's charter, and waited for ever.

**Cause.** A restored folder joined any cluster that had begun with the same backup.

**Fix.** It joins only a cluster whose charter names its own disk as a founder.

**Test.** `DisksTest.aSecondRestoreFromOneBackupIsNotDrawnIntoTheClusterThatItReplaces`.

**Cost.** A seat can no longer rejoin a running cluster from that backup. It starts on an empty folder, as its status says.
