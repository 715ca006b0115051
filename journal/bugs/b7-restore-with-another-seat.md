# After a restore that changed a seat, a broker refused everyone

**Found by** an independent test of the clients.

**How it showed.** A backup of n1, n2 and n3 was restored to n1, n2 and n4. 45 s later a running broker still gave CONNACK 3, its old device was live beside the same ID on a restarted broker, and it had logged no warning. With the same three seats it recovered.

**Cause.** `Nodes.finalRejection` gave up on a cluster only if every old seat answered as a stranger, which is [the fix of another bug](j7-one-refusal-ends-a-client.md). With one address dead no watch ended, so the registry never ended and the broker never connected anew.

**Fix.** A client also gives up once it has had no lock manager for 20 s, while a majority of its seats belonged to another cluster. A real broker then admitted devices 22 s after the restore, both with n3 dead and with n3 running on alone.

**Test.** `RefusalTest`: `aWatchHearsOfARestoreThatLeftASeatBehind` and `aSeatThatRunsOnAloneAfterTheRestoreDoesNotKeepTheClient`.

**Cost.** If strangers hold most seats' addresses for 20 s and the old cluster then returns, watches have ended that would have gone on.

**Still open.** A restore that keeps half of the addresses or fewer looks exactly like an outage in which a stranger has taken those. There a broker must keep its devices, as `aWatchOutlastsAnyOutageWhileStrangersAreAMinority` demands. To tell them apart, restored nodes would have to store and name the cluster of their backup, which was not tried. `aWatchHearsOfARestoreThatKeptOneSeat` is expected to fail.
