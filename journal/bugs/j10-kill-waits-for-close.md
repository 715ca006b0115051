# An embedded kill() waited for an earlier close()

- **Found by** an independent test of the clients.
- **How it showed.** With one of three nodes away, `kill()` hung for as long as `close()` waited.
- **Cause.** The first word to end a node was final.
- **Fix.** A sudden end overrules a planned one that waits for its turn.
- **Test.** `TwinlogServerTest.aKillEndsTheWaitOfAnEarlierClose`
- **Cost.** Nothing.
