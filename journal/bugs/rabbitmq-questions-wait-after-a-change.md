# On RabbitMQ, a question waited in an outage after its user had changed

**Found by** an independent test of [the fix for shorter names](rabbitmq-questions-wait-for-shorter-names.md).

**How it showed.** A user lost a role, or was allowed `+/%c/cmd`. In a later outage its connected device was closed.

**Cause.** The agent stopped following a user that lost a role or was disabled, until the next question. And it overlooked rules with `%c` when it chose what to read ahead.

**Fix.** No change ends the following of a user, and those rules count.

**Cost.** None.

**Test.** "… in an outage" in `rabbitmq.test.js`.
