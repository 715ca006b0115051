# On RabbitMQ, one odd topic locked its device out, and two others could not be taken away

**Found by** an independent test of RabbitMQ.

**How it showed.** After an MQTT 5 subscription with a `~`, its device was refused, and nobody's forbidden subscriptions were removed. The forbidden topics `null` and `undefined` went on delivering, though the log said that they had ended.

**Cause.** RabbitMQ answers 500 to any list with a binding that has both arguments and a `~` before its end. Of all ASCII characters and six others, none else did that on 4.2.5. It takes those two words in a binding's path for no key, and the agent took its 404 for done.

**Fix.** If a list fails, sessions are listed one by one. One that cannot be listed is resumed if its ID's recorded topics are all still allowed. The first letter of a key is escaped, and a removal that is not confirmed is checked. One session's failure stops no other.

**Cost.** Two calls for each stored session in each sweep, while such a binding exists. [Its own session can still be stuck](an-unlistable-session-is-stuck-after-a-loss.md).

**Test.** "a binding that RabbitMQ cannot list locks nobody out" and "so does one whose topics RabbitMQ takes for no key" in `rabbitmq.test.js`.
