# One run of the upgrade test had 11 failed calls

**Open,** and not traced.

**Found by** `scripts/test-upgrade`, on a crowded machine.

**Cause.** Not known.

**Test.** None can be expected to fail, since it showed once and no trigger is known. The script goes on checking for failed calls.
