# Without link stealing, a broker's pause lets a second client evict the first (open)

- **Found by** an independent test with real brokers.
- **How it showed.** With `allowLinkStealing=false` and a broker paused for 5 s, 20 of 20 first connections were evicted. With a pause of 1 s, none was.
- **Cause.** From reading the code: once the lease has run out the ID looks free, and `Programs.Restoration` lets the later admission win, whatever the acceptor says.
- **Fix.** None.
- **Test.** None was written.
