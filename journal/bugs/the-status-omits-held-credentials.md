# The status did not say that the credentials were held

- **Found by** an independent test of the operator's tools.
- **How it showed.** After `seats lost` or `--disk-restored`, every node was ready and refused each token but root's, and `twinlog status` showed nothing amiss.
- **Cause.** The status reported what a node waits for to be ready, and [the hold](x3-old-folders-bring-revoked-tokens-back.md) is no part of that.
- **Fix.** `waitingFor` names it, with the command that ends it, and so does the answer of `seats lost`. The node stays ready, since root must reach it.
- **Test.** `RevocationTest.restoredCredentialsWorkOnlyOnceTheyAreConfirmed`
- **Cost.** `waitingFor` can have a text while `ready` is true.
