# A disk watch got a gap for changes that the change log had

- **Found by** an independent test of the clients and watches.
- **How it showed.** A watch that was catching up got a gap when its node was stopped, and missed 145,000 of 150,000 changes. So did one whose nodes were away for 30 s, and one whose table had lost an index before many other tables were dropped.
- **Cause.** `GapFiller` turned every end into a gap, and gave up after 30 s. `FormerTables` took every table's past for unknown once it had forgotten any definition.
- **Fix.** A watch that ends passes on nothing beyond what it has delivered. A retryable error is retried for as long as it lasts, while `isFollowing` is false. A refusal of the caller ends the watch with that error. `FormerTables` notes for each table the last change of its columns that it has forgotten.
- **Cost.** A client that reaches only a replica waits for a seat, where it got a gap after 30 s. The head of the former tables has more fields, which 0.6.0 passes over.
- **Test.** In `ChangeLogTest`: `aWatchThatEndsWhileItCatchesUpGetsNoGap`, `aWatchWaitsForTheChangeLogAsLongAsThatTakes` and `aForgottenDefinitionCostsAGapOnlyIfItsColumnsDiffered`.
