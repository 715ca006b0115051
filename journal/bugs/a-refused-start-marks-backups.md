# A refused start marks the backups

**Open.** **Found by** an independent test.

**How it shows.** `standby start --old-backups` is refused, as for a site that has tables, but the backups have their mark. `restore` then asks for `--epoch-above`, for which 1 will do. No data is lost.

**Cause.** The marks come first, so that no pairing can be without them. The checks of `Sites.start` come after that.

**What is fixed.** Below feature level 7 nothing is marked, so an upgrade keeps its way back. That was checked by hand.

**Test.** None.
