# A leftover stamp gave its user another's client ID

**Found by** `FleetSeedsTest`.

**How it showed.** Two users raced for a free ID on two brokers. The loser had stamped its session before it was refused. From its broker's next audit on, it could connect with the ID whenever the winner was away, which outdated the winner's session. After a restore, a former owner could do the same to the user with a pattern that had taken its ID over. Nobody got another's session.

**Cause.** An audit took any older stamp of another user for an owner that the row had forgotten.

**Fix.** Only a restore makes a row forget. So `Holders.isForgotten` needs a stamp of an earlier cluster, which either began after all that the row knows, or has not been seen since the row went on.

**Cost.** If a broker of release 0.6 erased a row's user, and another user then took the ID, the first one is now refused until that session ends.

**Tests.** `SessionRuleTest.theStampOfAClientThatLostTheRaceForAnIdGivesItsUserNoClaim` and `aRestoreGivesAFormerOwnerNoClaimToAnIdThatHasMovedToAnEntitledUser`.
