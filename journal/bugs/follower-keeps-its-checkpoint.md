# `backup --follow` kept a node's checkpoint for as long as it ran

- **Found by** an independent test of continuous backups, on real processes.
- **How it showed.** The node that had served the follower's full backup answered every later one with "already serving a backup". A cluster of one node could give none.
- **Cause.** A node ends a backup, and frees its checkpoint's files, when the connection closes. The follower went on using that connection.
- **Fix.** Each full backup has a client of its own, which must reach the same cluster.
- **Test.** `ContinuousBackupTest.aDroppedTableComesBackInTheLiveClusterUnderAnotherName`
- **Cost.** Nothing.
