# Folders that were put back brought revoked tokens back

- **Found by** a review, and then shown on real processes.
- **How it showed.** All folders were put back from before a `revoke`, and started with `--disk-restored`. The token read rows again.
- **Cause.** Only [`restore`](x3-restore-brings-revoked-tokens-back.md) held the credentials.
- **Fix.** The entry that begins an era adds the same row (`CredentialHold`). It counts as a commit, so a node whose disk lags cannot read the table without it.
- **Test.** `RevokedTokensTest.foldersThatArePutBackReviveNoTokenUnconfirmed`
- **Cost.** After any era only root works until `twinlog credentials confirm`. That includes a `seats lost` after a majority has rebooted, since nobody can tell whether those disks are old.
- **Its limit.** No era begins while a seat that answers runs 0.4.0, so nothing is held then.
