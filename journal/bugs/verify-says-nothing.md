# `verify` said nothing for minutes

- **Found by** an independent test with 3.8 GB of disk tables, which gave up after 300 s.
- **Cause.** The command printed only its result. That comes when the slowest node has read all its tables, which on a busy lock manager [takes long](../the-users-case.md#large-disk-tables).
- **Fix.** It reports on standard error every two seconds, as the other long commands do. It cannot say how far the nodes are.
- **Cost.** None.
- **Test.** `VerifyFailoverTest.theCommandSaysThatItIsAtWork`.
