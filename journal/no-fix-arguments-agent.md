# The arguments that the brokers' limits have no fix

Earlier releases filed these as limits. A second reader tried to refute each, with a refusal or a wait counting as a fix. "Stands" means that two histories give the broker the same input and need different answers.

| limit | verdict | now |
| --- | --- | --- |
| After a restore, a new message of QoS 2 that equals an open one is dropped if its first try was lost | Stands. To publish it would double the true repeat. No wait helps, since the broker of the forgotten clean start may be gone | [Open](bugs/a-restore-revives-an-open-number.md) |
| A repeat is doubled if its first broker is slow, or was stopped | Falls to a refusal, and to a wait at the stop | [Fixed](bugs/a-slow-or-stopped-broker-doubles-qos-2.md) |
| The same, if that broker is dead | Stands for one that never returns, or keeps its sessions in memory. For one with a journal, a wait for its return would do. But the next broker cannot know that it will return, and moving devices off a dead broker is what the product is for | [Open](bugs/a-dead-broker-leaves-no-receipts.md) |
| The same, if the broker that inherited the receipt dies | Falls. The receipt could stay in the row, if the answer to its release or to a new use of its number waited for a commit. Both brokers would have to hold those packets, in an outage too. It was not built | Open, in the same file |
| A session without a stamp is destroyed, though it may have replaced the ended one | Falls. The doubt forbids resuming it, and does not need its messages destroyed | [Fixed](bugs/an-unstamped-successor-counts-as-ended.md) |
| After a restore, a broker without stamps ends a session that began after the backup | Stands, and loses nothing: the device is told of no session, and the messages are set aside | Unchanged |
| A restored mark of 0.6 ends nothing | Falls in the same way. To count the mark as a clean start would destroy a later session on Artemis, and a row cannot yet say "outdated" without naming another broker. It was not built | [Open](bugs/a-restored-mark-of-0-6-ends-nothing.md) |
| A clean start from before a broker joined ends nothing there | Stands, unless every clean start waits for a disk, or no older session is ever resumed. The ID is refused until the operator assigns it | [Open](bugs/a-clean-start-before-a-join-ends-nothing.md) |
| `sessions forget` gives a stampless broker's sessions away | Falls. A mark frees the ID and ends the session | [Fixed](bugs/a-forgotten-broker-gives-its-sessions-away.md) |
| `sessions stop-waiting` lets a stranger take an ID | Stands. It is the one command that ends a wait which is otherwise the default | [Open](bugs/an-unlisted-session-loses-its-id-once-the-wait-is-ended.md) |
| A broker's token reads every hash, and displaces any device | Falls for the hashes, if nodes checked the passwords. That is a new design, which moves slow hashes onto the cluster. A broker that may admit a device can always displace it | [Open](bugs/a-brokers-token-covers-whole-tables.md) |
| `finish-upgrade` misses an old adapter | Falls. The agent knows its version | [Fixed](bugs/an-upgrade-misses-an-old-adapter.md) |
| It misses an old agent for RabbitMQ | Stands for the tables, where that agent leaves no name. The result is a refusal with an error in its log | [Open](bugs/an-upgrade-misses-an-old-agent-for-rabbitmq.md) |
| A ticket of 0.7.0 resumes unchecked | Falls to a refusal | [Fixed](bugs/an-old-ticket-passes-unchecked.md) |
| RabbitMQ keeps a banned device | Falls. Its statistics have the client IDs | [Fixed](bugs/rabbitmq-keeps-what-it-has-yet-to-list.md) |
| A client that fails after taking its ID has closed the owner | Stands for a device that leaves while its CONNACK is on its way. Falls for a late refusal, to a takeover in two commits. That would not help a lasting session, which needs the owner closed before it has the receipts. It was not built | [Open](bugs/a-client-that-fails-after-taking-its-id-has-displaced.md) |
| A cut-off broker keeps a revoked user's devices, and its places go to others | Stands while an outage must drop nobody. Keeping a silent broker's places would instead lock a dead one's devices out | [Open](bugs/a-cut-off-broker-keeps-its-devices.md) |
