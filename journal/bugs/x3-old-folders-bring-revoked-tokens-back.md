# Folders that were put back brought revoked tokens back

- **Found by** a review, and an independent test of repairs.
- **How it showed.** All folders were put back from before a `revoke`, and started with `--disk-restored`. The token read rows again. So it did after `twinlog recover` on a disk that had missed the revocation.
- **Cause.** Only [`restore`](x3-restore-brings-revoked-tokens-back.md) held the credentials.
- **Fix.** The entry that begins an era adds the same row (`CredentialHold`). It counts as a commit, so a node whose disk lags cannot read the table without it. A recovered node adds it once it has applied its log.
- **Tests.** In `RevokedTokensTest`: `foldersThatArePutBackReviveNoTokenUnconfirmed` and `aRecoveredFolderRevivesNoTokenUnconfirmed`.
- **Cost.** After any era only root works until `twinlog credentials confirm`. That includes a `seats lost` after a majority has rebooted, since nobody can tell whether those disks are old.
- **Its limit.** No era begins while a seat that answers runs 0.4.0, so nothing is held then.
