# A refused start marked the backups

**Fixed.** **Found by** an independent test.

**How it showed.** `standby start --old-backups` was refused, but `restore` then asked for `--epoch-above`.

**Cause.** The marks come before the pairing, so that none can be without them. They also came before the checks.

**Fix.** The checks come first, and every path is searched before any file is marked. A backup that cannot ask at its end whether a standby has come now marks itself.

**Test.** `SitePairingTest`, for the refusal.
