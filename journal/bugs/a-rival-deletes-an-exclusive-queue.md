# Another connection could delete an exclusive queue that was not durable

**Cause.** A deletion asked for the owner only if the queue's definition was shared.

**Fix.** Deleting and consuming make the same check. So deleting such a queue while it has no owner waits for Twinlog.

**Test.** `FleetRulesTest.onlyItsOwnerDeletesAnExclusiveQueueThatIsNotShared`.
