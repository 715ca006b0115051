# Without link stealing, another broker refuses a device that has just disconnected (open)

- **Found by** an independent test with real brokers.
- **How it showed.** With `allowLinkStealing=false`, a device sent DISCONNECT, closed, and connected to the other broker. It was told "identifier rejected" in 119 of 200 and 153 of 300 tries, and in 1 of 300 if it first waited for the broker to close the socket. The same broker refused none of 500.
- **Cause.** From reading the code: the release follows the close by a 5 ms poll and a change of thread. The same broker waits for it, but `Store.check` on another aborts at once.
- **Fix.** None.
- **Test.** None. It is a race, so a plain test would fail only by chance.
