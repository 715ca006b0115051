# On Aedes, a permission for `+/#` did not cover the filter `#`

**Found by** an independent test of Aedes, in the code.

**How it showed.** Aedes refused a subscription that `permissions check` and Artemis allowed.

**Cause.** The adapter compared the filters level by level, and lacked Java's rule that every topic has a first level.

**Fix.** It has that rule. It costs nothing.

**Test.** `adapters/test/topics.test.js`, which no longer excuses this pair.
