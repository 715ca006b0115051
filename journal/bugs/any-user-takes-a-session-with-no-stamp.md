# Any user could take a session from before Twinlog

**How it showed.** An Aedes had a stored session before it got the adapter. Another user connected with that client ID and got its messages, and the owner was then refused.

**Cause.** A missing stamp passed every user, and the first to come became the owner.

**Fix.** A broker stamps each session when it joins, with its owner if the row can mean no other session, and otherwise with none. A session with no owner or no stamp goes only to a user with a pattern for the ID, or to the one that `twinlog sessions assign` names. The other brokers refuse its ID too.

**Cost.** One command when a broker with sessions first joins. Until then those devices are refused, and the broker's log says why.

**Test.** `SessionsTest.aSessionFromBeforeTwinlogGoesOnlyToWhomTheOperatorNames`, `SessionRuleTest.aSessionThatTheRowKnowsNoOwnerOfGoesByItsStampOrToNobody`; `SessionOwnersTest` on Artemis; `adapters/test/older-sessions.test.js`.
