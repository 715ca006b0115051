# A replaced user's password had the later user's roles for a moment

**How it showed.** A check of release 0.5.0 had been lost in the rewrite of the logins, and failed when it was put back. A row was replaced by one with another password and more roles. Until the old password had been tried against the new hash, up to a second, Artemis's login module gave it those roles.

**Cause.** `rolesInUse` asked whether some connection had the password, and then took the roles from the newest row.

**Fix.** It remembers which hash accepted the password. A row without that hash can only take roles away.

**Cost.** One small object for each password in use.

**Test.** `LoginsTest.aPasswordGetsNoRoleOfARowThatHasYetToAcceptIt`.

## The ten cases of 0.5.0's `LoginsTest` that went

| case | now checked by |
| --- | --- |
| `aDeletedUsersLoginGetsNoRolesFromALaterUserWithAnotherKey` | `ClusteredBrokersTest.anIdleConnectionOfADeletedUserGetsNothingOfALaterUsers`. Its second half kept a connection through a new key, which now closes it |
| `aDeleteBetweenTwoLookUpsIsNoChangeOfKey` | `aUserThatOneTransactionReplacedHasNoRoles`, since a read cannot tell the two apart |
| `aRowWithAnotherKeyAddsRolesOnlyIfTheKeyWasSeenToChange` | It was lost. The test above |
| `aChangeOfKeyThatTheWatchMissedClosesTheConnections` | `afterMissedChangesEveryUserIsReadAgain`, which only deleted users, and now replaces half |
| `rolesThatALaterUserSharesEndWithoutTheWatch` | `aChangeOfWhichNoNewsComesIsFoundAllTheSame`, likewise |
| `beforeTheWatchCatchesUpALoginHasNoRoleThatOnlyOneOfTwoUsersHas`, `aLoginOutlastsLateNewsOfTheUsersBeforeIt` | `aNewRoleReachesAConnectionAndItsLossEndsIt` |
| `aLookUpAfterAGapClosesTheConnectionsAtOnce` | It was lost. `aLaterUsersLoginEndsTheFormersConnectionsBeforeAnyNews` |
| `aChangeOfKeyThatTheWatchTellsLateClosesNothing` | The promise has changed. `UserRulesTest.aPasswordIsRotatedWithoutDroppingADevice` |
| `aLateLookUpDoesNotUndoADelete` | It was lost, and is back under its name |
