# A node that had just become ready refused good tokens

- **Found by** an independent test of restarts. Release 0.4.0 has it too.
- **How it showed.** After a restart `/v1/ready` gave 200, and for about 0.1 s a good token got 503. The message said that the credentials had changed, though none had.
- **Cause.** A node reads the credentials only once it has caught up, at its next look, and readiness did not wait for that.
- **Fix.** A node that joins or returns is ready only once it has read them. The refusal says that it has yet to.
- **Test.** `RevokedTokensTest.nodesTakeGoodTokensFromTheMomentThatTheyAreReadyAgain`. It also shows that a plain reboot of every node holds no credentials.
- **Cost.** With credentials, a node is ready up to a quarter of a second later.
- **An option that lost.** A node could be unready whenever it refuses tokens. But one change of a credential, just after a reset, would then take every node out of a load balancer at once.
