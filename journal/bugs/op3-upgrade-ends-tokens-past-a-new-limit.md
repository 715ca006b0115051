# An upgrade ended the tokens past a new limit

- **Found by** an independent test of upgrades.
- **How it showed.** Release 0.4.0 served 105,000 credentials. After the upgrade the last by name were called revoked.
- **Cause.** The [limit on credentials](op7-many-credentials-fill-the-heap.md) was below what 0.4.0 could hold.
- **Fix.** A node takes 96 MiB, which is about 280,000 small credentials. By an estimate of its objects, the heap of 0.4.0 held no more. Three nodes served 260,000, and stayed up with 330,000. Past the limit a token gets `unavailable` with the reason.
- **Test.** `CredentialRowsTest`. One case fails with the former limit, and the other without the reason.
- **Cost.** Rows that are written directly can take that much of the heap from calls. `credentials add` still stops at 31 MiB.
