# A start that was cut short left a standby below its primary

**Fixed**, and never released. **Found by** a review, and shown by an independent test.

**How it showed.** A primary was forced back and gave its standby up. `start --discard` paired it again, and was interrupted before it had enlisted the standby. A forced promotion then gave epoch 2 × 10^13 after 4 × 10^13.

**Cause.** Only a `start` without `--discard` [raised the standby first](a-standby-that-was-taken-back-could-be-promoted-below.md).

**Fix.** Both do, and hold its credentials. Enlisting before the pairing was the other choice, but it would drop the tables for a primary that may then refuse.

**Cost.** One more reset of that standby. The hold would lock out the command's own credential, as an independent test found, so such a `start` now refuses any token but root's before it changes anything.

**Test.** `OddSwitchesTest`.
