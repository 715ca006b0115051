# A busy row that was read among others had no line in the client

**Found by** a profile of the interactive wave, in which `LockTable.acquire` took a ninth of the lock manager.

**How it showed.** Flat out, the slowest admissions took 13 s, and hundreds of parts waited on each worker. A client should let only four of its transactions queue for one row.

**Cause.** `HotRows` knew a read by a hash of all its arguments. The wave reads a user, a permission and the client ID in one prepared program, and the user differs each time. So no two admissions of one ID were taken for the same row.
They all queued on the lock manager, where each newcomer looked at the whole line.

**Fix.** A read of up to sixteen steps has a hash for each, of its table and key. A conflict marks only the steps that the transaction's writes may change.

**What it gains.** One node of three crowded cores ran `bench wave --admissions interactive --peak` for 14 s, with TLS and 200,000 devices. The clients took turns, and no answer was wrong.

| | before | after |
| --- | --- | --- |
| Thousands a second | 182, 173 | 293, 245 |
| µs on the node for a transaction | 12.9, 13.4 | 8.8, 9.0 |
| p99.9, s | 3.8, 3.9 | 2.4, 2.7 |
| The slowest call, s | 13.7, 12.7 | 3.7, 3.6 |

The busiest ID still falls behind. At that rate it is asked for about once a millisecond, and each holder needs [a round of the log and a trip to its client](../blocking-code.md#the-roofline).

**Cost.** A read of several rows looks at a mark for each.

**Test.** `HotRowTest.transactionsThatReadTheRowAmongOthersQueueForItInTheirClient`. Without the fix, 394 of its 400 transactions wait on the lock manager at once.
