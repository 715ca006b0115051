# A read replica applied one history's entries on top of another's

**Found by** independent tests of consensus and of repairs.

**How it showed.** Seats went back without `--disk-restored`, so an epoch's number was used again. A replica that had kept running exited with an internal error, or answered a read from both histories. If the new epoch was lower, it stayed unready for good.

**Cause.** A pull named its epoch only by number.

**Fix.** A replica's pull also has a fingerprint of the epoch. A source with another feeds it nothing, and sends its roster if it knows a lock manager.
The replica then stops following. If no source feeds it for 3.2 s and it is told so again, it exits with a message that names the cause, as a seat with the other side's memory tables does.

**Test.** `RestoredFoldersTest.aReplicaStopsAndSaysWhyIfEveryFolderGoesBackInSecret`.

**Cost.** Nine bytes in a replica's pull, and the restart.

**Rejected.** The replica could empty its tables and go on. But what it keeps beside them, such as the schema that it tells clients, goes by revisions that the other history uses too.

**What is left.** Replicas and sources of 0.4.0 do not compare fingerprints. The reuse of epochs has [its own entry](epochs-after-secret-snapshots.md).
