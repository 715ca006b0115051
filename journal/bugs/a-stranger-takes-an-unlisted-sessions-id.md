# After a restore, a stranger could take the ID of a session that was not listed yet

**How it showed.** A session began after the backup. Between the restore and its broker's next list, another user connected elsewhere with its ID, and the owner was refused.

**Cause.** An ID with no row was free. A broker announced that it had unlisted sessions only once it had reached the restored cluster, and no admission looked at that.

**Fix.** `mqtt_stores` has each broker that stores sessions, with the cluster in which it last listed them. A restore makes another cluster, so they are all awaited from its first moment, even those that are down. Meanwhile an ID with no known owner is refused as unavailable, unless the asker has its stamp on that broker.

**Cost.** After a restore, devices that keep no session wait too, for each such broker that [cannot be asked](an-awaited-list-blocks-new-client-ids.md).

**Test.** `SessionsTest.afterARestoreNoStrangerTakesTheIdOfASessionThatIsNotListedYet`, `anOperatorFreesTheIdsOfABrokerThatIsGone`; `adapters/test/older-sessions.test.js`.
