# The upgrade of Artemis's plugin undid updates of shared queues

Found by a review of [an earlier fix](a-redeclared-queue-keeps-dropping-messages.md), before any release.

**How it showed.** A queue was declared with a ring of 10, and an operator had widened it to 1,000. The new plugin set it back to 10, at which it drops messages.

**Cause.** A broker gives a queue all the settings of a definition that its journal does not know. 0.6.0 recorded none.

**Fix.** A queue without a record keeps its settings, unless they lose or repeat messages that the definition's would not.

**Cost.** An update of that kind is undone once. No fix can keep it: under 0.6.0 it leaves the same queue and the same row as a missed declaration does.

**Test.** `SharedQueuesTest.anUpgradeKeepsAnUpdateUnlessThatDropsMessages`.
