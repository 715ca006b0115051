# On RabbitMQ, the answer about a shorter name was late or old

**Found by** an independent test of RabbitMQ.

**How it showed.** In an outage, a connected device of `j.doe` waited 10 s to publish, and was closed. And `a.b` could subscribe to the topics of `a` ten seconds after `a` was added.

**Cause.** A cache held whether a user had the part before each dot. Any attempt to log in emptied it, and only a question renewed it, after it had been answered. The list of tenants was also first read, and renewed, only by a question.

**Fix.** The shorter names follow the watch on the users, as the user itself does. A login waits until all that its later questions need has been read. The tenants are renewed by a timer.

**Cost.** A user's first login on an agent makes one more read.

**Test.** "the first question after …" and "a device whose user and tenant have dots …" in `rabbitmq.test.js`.
