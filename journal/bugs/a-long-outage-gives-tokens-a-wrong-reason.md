# Ten minutes into an outage, tokens were refused with a wrong reason

- **Found by** an independent test of the day's fixes, before their release.
- **How it showed.** `status` said that the node had yet to read the credentials, and suggested TLS. Nothing said that the root token still worked.
- **Cause.** [The bar after ten minutes](a-cut-off-node-honours-a-token-for-ever.md) borrowed another bar's text.
- **Fix.** It has its own, which names the root token. The command gives no hint of TLS when a node has spoken of itself.
- **Cost.** None.
- **Test.** `RevokedTokensTest.nodesThatNeverHearOfARevocationEndEveryTokenInTime`, for the node's text.
