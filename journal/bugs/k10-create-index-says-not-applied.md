# `createIndex` said "not applied" of an index that existed

**Found by** an independent test of the clients.

**How it showed.** The nodes were frozen for longer than the timeout while it waited for the build.

**Cause.** It passed on the error of a poll, which spoke only of that poll. A client that was tied to an epoch did the same after a reset.

**Fix.** Once the build has begun, a failed poll gives `unknown_outcome`, and polls are tied to no epoch.

**Test.** `TrueRefusalsTest.anIndexWhoseBuildHasBegunIsNeverSaidNotToBeApplied`.

**Cost.** None.
