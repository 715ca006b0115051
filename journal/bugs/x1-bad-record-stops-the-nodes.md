# A writer could stop nodes with a bad record of its own key

**Found by** a review of the fix.

**How it showed.** It wrote results in which a value claimed 1.5 GB, and read them back.

**Cause.** `Redaction` trusted that length, and made room for it before it copied.

**Fix.** A value that passes the end of its row makes the results withheld.

**Test.** `KeptResultsTest`.

**Cost.** None.
