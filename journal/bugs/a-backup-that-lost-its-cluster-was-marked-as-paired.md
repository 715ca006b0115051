# A backup that lost its cluster was marked as paired

**Fixed.** **Found by** an independent test of the operator's tools.

**How it showed.** The cluster ended just after a backup's last part. The command succeeded, and `restore` then asked for `--epoch-above`, although there had never been a standby.

**Cause.** The command asked after the file had appeared whether a standby had been started meanwhile, and took no answer for yes.

**Fix.** It asks while the file is a whole draft, as the last step of the copy. Without an answer the copy has failed, and the next node is tried. A `standby start` after that answer finds the draft and marks it.

**Cost.** One more call. A cluster that ends during the draft's last flush leaves no backup, like one that ends a moment sooner.

**Test.** `BackupTest`.
