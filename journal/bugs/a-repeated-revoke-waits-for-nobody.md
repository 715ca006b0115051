# A repeated `revoke` waited for no node

- **Found by** a review, and then shown on real processes.
- **How it showed.** `revoke` exited with 1, since a node had not confirmed. A repeat said at once that there was no such credential, so the operator could not learn whether that node had obeyed since.
- **Cause.** The command looked for the credential first, and the first attempt had removed it.
- **Fix.** It tells every node and waits, whether or not the credential is there, and exits with 1 while any has not confirmed. Once all have, it says so.
- **What lost.** Exiting with 0 then, since a mistyped name would pass for a revocation. So that exit is still 2. Telling the two apart would need a stored row for each revoked name.
- **Cost.** A mistyped name is reported at once, but the command ends only after the wait, which takes about 10 s if a node is away.
- **Test.** `RevocationTest.aRepeatedRevocationWaitsForTheConfirmationsAgain`
