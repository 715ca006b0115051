# A second `onlyWhile` dropped the first

**Found by** an independent test of the clients.

**How it showed.** `db.onlyWhile(lease::isHeld).onlyWhile(other)` committed a write after the lease had ended.

**Cause.** The view replaced its condition.

**Fix.** It joins the two.

**Test.** `CallersMistakesTest.aSecondConditionDoesNotReplaceTheFirst`.

**Cost.** Nothing.
