# Reading a continued count in a keyed write's repeat said "not applied"

**Found by** an independent test of the clients.

**How it showed.** A keyed put beside a continued count committed, and a column of the key was renamed. The repeat's `result.count(step)` threw `no_such_column`.

**Cause.** A `Result` checks a read's pages when they are taken, and knew a write only by its program. One that was made from a record has no program, so it was checked against the present schema.

**Fix.** A kept result is marked as a write's, whose pages were checked in its transaction.

**Test.** `KeyedCallTest.theContinuedCountOfARepeatCanBeReadAfterItsOrderHasChanged`.

**Cost.** None.
