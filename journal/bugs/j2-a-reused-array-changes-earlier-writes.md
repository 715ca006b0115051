# A reused array changed earlier writes

**Found by** an independent test of the clients.

**How it showed.** Three puts with `Value.of(array)`, the array filled anew for each, committed as one row.

**Cause.** `Value.Bytes` kept the caller's array, and steps are encoded only when they are sent.

**Fix.** Its constructor copies the array. `mirrorAsync` copies its prefix at once too.

**Test.** `HandlesTest.aValueKeepsTheBytesThatItWasGiven`.

**Cost.** One more copy of each byte string that becomes a `Value`.
