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
| A restored mark of 0.6 ends nothing | Falls in the same way. To count the mark as a clean start would destroy a later session on Artemis, so the session counts as outdated | [Fixed](bugs/a-restored-mark-of-0-6-ends-nothing.md) |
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

## Two fixes that were weighed again, and not built

**An inherited receipt that stays in the row.** It would cover a broker that dies between a device's CONNACK and its PUBREL, which is about two round trips, just after an orderly move. Every other open message of that broker would still be doubled.
Leaving the receipt there with no wait for its erasure is [the bug that dropped new messages](bugs/a-receipt-outlives-its-message.md). With the wait, each such PUBCOMP needs a disk commit, and stalls in an outage. Adapters and Java brokers that follow the manual hold no packet, so they would need a second protocol beside the present one.

**A takeover in two commits.** Takeovers are the main job, and each would cost twice as much. In return, a device that was closed for a CONNECT that then failed would be spared one reconnection. That CONNECT is nearly always its own.

## Refusals that stand

| refusal | why nothing else is right |
| --- | --- |
| An ID's first user, after a broker of 0.6 erased it from the row and another took the ID | Its stamp looks like [that of a client which lost a race](bugs/a-leftover-stamp-gives-its-user-the-id.md). A pattern for the ID ends the refusal |
| A lasting session that is new or moves, while the disk tables cannot be written | Without the record, a reset would let its old session be resumed |
| RabbitMQ's connections after a gap in the change log, or after one loss of their user | RabbitMQ keeps its answers, and does not say which connection has which |
