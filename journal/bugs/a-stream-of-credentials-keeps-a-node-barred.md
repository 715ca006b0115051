# A stream of new credentials kept a node from taking tokens

- **Found by** an independent test of the operator's tools.
- **How it showed.** With 200,000 credentials and five new ones a second, a restarted node was not ready after 45 s, and refused tokens that had never changed.
- **Cause.** A node that [takes only root](x2-node-that-cannot-read-the-credentials.md) threw away each read during which the credentials had changed.
- **Fix.** Any read that takes under 3 s counts, as it does on a node that keeps up. While such a read is under way, the node confirms a revocation by withholding that credential, since the read may lack it.
- **Test.** `RevokedTokensTest.aBarEndsThoughEachReadMeetsAChangeAndNoConfirmedRevocationIsUndone`
- **Cost.** None. [Slower reads](a-slow-seat-stays-barred.md) were mended later.
