# A seat that read the credentials slowly took no token while they kept changing

- **Found by** a review of [an earlier fix](a-stream-of-credentials-keeps-a-node-barred.md).
- **How it showed.** In the simulator, a seat whose reads took over 3 s refused all tokens for as long as others were being revoked.
- **Cause.** A late read may lack a revocation, so it took effect only if nothing had changed meanwhile.
- **Fix.** After a late read, the seat withholds each credential that changes, as a replica does. The next read then counts however long it takes, unless the table as a whole has changed.
- **Cost.** The seat takes only root for its first two slow reads.
- **Test.** `RevokedTokensTest.aSeatWhoseEveryReadIsLateWithholdsOnlyWhatChanges`
