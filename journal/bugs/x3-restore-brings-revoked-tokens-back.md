# A restore brought revoked tokens back, with no word

**Found by** an independent test of rights.

**How it showed.** A token that was revoked after the backup read rows from the restored cluster.

**Cause.** Credentials are a disk table like any other.

**Fix.** `restore` adds a row to that table, the same on every seat, and nodes take only root while it is there. `twinlog credentials confirm` deletes it. Other tokens get `unavailable` meanwhile, so their clients keep trying. A mark in the cluster's identity would have locked out clusters that an earlier release had restored.

**Test.** `RevocationTest.restoredCredentialsWorkOnlyOnceTheyAreConfirmed`.

**Cost.** One more step in a restore.
