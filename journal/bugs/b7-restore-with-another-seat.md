# After a restore that changed a seat, a broker refused everyone

**Found by** an independent test of the clients.

**How it showed.** A backup of n1, n2 and n3 was restored to n1, n2 and n4. 45 s later a running broker still gave CONNACK 3, its old device was live beside the same ID on a restarted broker, and it had logged no warning. With the same three seats it recovered.

**Cause.** `Nodes.finalRejection` gave up on a cluster only if every old seat answered as a stranger, which is [the fix of another bug](j7-one-refusal-ends-a-client.md). With one address dead no watch ended, so the registry never ended and the broker never connected anew.

**Fix.** A client also gives up once it has had no lock manager for 20 s, while a majority of its seats belonged to another cluster. A real broker then admitted devices 22 s after the restore, both with n3 dead and with n3 running on alone.

**Test.** `RefusalTest`: `aWatchHearsOfARestoreThatLeftASeatBehind` and `aSeatThatRunsOnAloneAfterTheRestoreDoesNotKeepTheClient`.

**Cost.** If strangers hold most seats' addresses for 20 s and the old cluster then returns, watches have ended that would have gone on.

## Why a broker cannot decide the rest

Take a restore that keeps only n1's address, and an outage in which n2 and n3 are out of the broker's reach while n1's machine runs a trial restore of the same backup. The broker gets the same bytes in both, for any length of time, even if restored nodes named the cluster of their backup. In the first it should move. In the second it must not: it would drop its devices, and give out IDs in a cluster that the other brokers do not use. With no address kept it hears nothing at all.

So it waits, and now says for what. A real broker logged, with its first refusal, that n1 belongs to another cluster and that the other two refuse connections. The missing fact is what the operator meant, who gives it by restarting the broker with the new addresses. So this is an [assumption](../../docs/guarantees.md#assumptions).
`aWatchOutlastsAnyOutageWhileStrangersAreAMinority` tests the second case. A test of the first had the same steps and the opposite assertion, so it could never pass, and was deleted.
