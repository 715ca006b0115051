# `recover` from the tables alone revived a token

- **Found by** an independent test of the backups.
- **How it showed.** The survivor's damaged log was moved away, as the command says. A revoked token then worked without `credentials confirm`, and a resumed watch got no gap.
- **Cause.** A log store with no identity was taken for that of a restored backup, whose tables come prepared.
- **Fix.** The restore mark tells the two apart. Every survivor holds its credentials and erases its change log.
- **Test.** `RevokedTokensTest.norDoesOneThatHasLostItsLog`
