# After a restore that changes a seat, a broker refuses everyone (open)

**Found by** an independent test of the clients.

**How it showed.** A backup of n1, n2 and n3 was restored to n1, n2 and n4. 45 s later a running broker still gave CONNACK 3, its old device was live beside the same ID on a restarted broker, and it had logged no warning. With the same three seats it recovered.

**Cause,** from reading the code. `Nodes.finalRejection` gives up on a cluster only if every old seat answers as a stranger, which is [the fix of another bug](j7-one-refusal-ends-a-client.md). With one address dead no watch ends, so the registry never ends and the broker never connects anew.

**Fix.** None was tried. Restart the brokers after such a restore. A client could give up once a majority of its seats have been strangers for some time.

**Test.** `RefusalTest.aWatchHearsOfARestoreThatLeftASeatBehind`, which is expected to fail. It shows the client's part: after two minutes the watch has had no event. It runs no broker.
