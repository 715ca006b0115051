# A lost session kept its ID from other users if its broker did not say that it was gone

**How it showed.** Other users were refused the ID until its own user, or an entitled one, made a clean start. That took an adapter that sent no `auditAll`, or no `stored` at all.

**Cause.** The audit did not ask such adapters about most sessions, for the sake of those of release 0.6. And nothing could take a broker out of the rows.

**Fix.** The audit asks every adapter that has sent `stored` about every session. For a broker that says nothing, `twinlog sessions forget BROKER` frees its IDs.

**What no fix can do.** The agent hears the same from a silent broker whether it has the session or has lost it, so that takes the operator's word.

**Test.** `SessionsTest.anOperatorFreesTheIdsOfABrokerThatIsGone`, `ClientCommandsTest.ownerlessSessionsAreAssignedAndBrokersForgotten`.
