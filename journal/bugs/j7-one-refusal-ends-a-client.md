# One node's refusal ended watches and mirrors for good

**Found by** independent tests of the clients and of brokers.

**How it showed.** A node refused a rotated token that it had not heard of, or belonged to another cluster, while the others were out of reach. A broker dropped every device.

**Cause.** `Nodes.finalRejection` took any one refusal as final once no other node answered.

**Fix.** A refusal is final if a majority of the seats gives it. Another cluster's nodes count only if every seat refuses. Addresses that are no seat's do not count once the seats are known.

**Test.** `RefusalTest`. `FailoverTest.anotherClusterAtASeatsAddressGetsNoCall` expected the final error while a seat was merely down, and now expects a refusal that names the stranger.

**Cost.** With a wrong token and no majority in reach, a call waits for its deadline. Its message still names the cause.
