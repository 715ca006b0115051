# A listing went on from a lost answer in the order of another index

**Found by** a review of the fix for [lost answers](s9-a-lost-answer-is-unreadable.md).

**How it showed.** An index was dropped and made again on other columns while an answer was lost. A scan that continued after its row was served in the new order.

**Cause.** `PastTables` kept a definition only when a name changed.

**Fix.** It also keeps one when an index is dropped.

**Test.** `ChangeTableTest.aPageThatWasLostWhileItsIndexWasReplacedHasTheOrderOfItsTime`.

**Cost.** None.
