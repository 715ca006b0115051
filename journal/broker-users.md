# A broker's users: when a connection ends, and who may take its ID

Release 0.5.0 promised that a new key leaves connections alone, while a deleted user has no roles. So it had to tell a new key from a new user of the same name, which
took a state machine over look-ups and the watch, and [could not be done in every case](bugs/a-user-replaced-in-one-transaction.md). It also [closed nothing](bugs/a-deleted-user-keeps-receiving.md).
The options below that have no figure were rejected on paper.

## One rule

A connection lives only while its user's row accepts its password and has its roles. That needs no history, only the present row. Rotation comes from listing several passwords.

| how a broker learns the row | verdict |
| --- | --- |
| A mirror of the table | Millions of users in every broker's heap |
| The watch's rows, and a look-up for each new connection | Two sources that must be ordered by version, even across a restore. That caused [an earlier bug](bugs/late-news-fails-a-login.md) |
| **Only reads, one at a time for each user. The watch says whom to read** | Answers come in order, and an outage gives none, so it drops nobody. New connections share batches of 64 |

A round of 256 users a second covers a watch that is behind, and a change of columns. A user that is disabled and enabled again between two reads keeps its connections.

Artemis caches what it has allowed by the user's name, so any connection can use any role that its user has had meanwhile. The loss of a role therefore closes all of that user's connections.

The admission's transaction no longer checks the user, since it cannot hash. A change that overlaps a CONNECT counts as having come just after it.

With a real broker and one node, MQTT, STOMP and AMQP connections closed 29 to 41 ms after the write was sent. When 2,000 users were deleted, the last of their connections closed after 0.22 to 0.45 s.
12,000 devices with a user each got into two brokers in 6, 8 and 11 s, against 28, 20 and 25 s before this change, in alternate runs on eight shared cores. Which part gives that was not looked into.
In one more run, with three other clusters and their brokers on those cores, only 1,947 were in after 45 s.

## What a cut-off broker cannot do

Take two runs in which a broker loses every link to the cluster at the same moment. In one a user is then deleted, and in the other nothing changes. The broker has the same inputs in both, so it acts alike.
An outage must drop nobody, so it keeps the connection in the second run, and therefore in the first. A time limit would only drop every device in any longer outage.
When it is back, the watch gives the change or a gap, and either has it read again (`LoginsTest.anOutageEndsNothingAndAChangeInItCountsAfterwards`).

## Hashes

Devices with a user each came at once to one broker, on eight cores that other work shared. Each figure is one run, in seconds until the last CONNACK. The first 4,000 connections warmed the broker, and are left out.

| hash | devices | first time | again |
| --- | --- | --- | --- |
| Unsalted | 2,000 | 0.51, 0.33 | 0.44, 0.42 |
| **1,000 rounds** | 2,000 | 0.66, 0.63 | 0.39, 0.60 |
| 10,000 rounds | 2,000 | 2.62, 2.06 | 0.40, 0.39 |
| 600,000 rounds | 40 | 3.68 | 0.01 |

Remembered outcomes do not help the storm that matters most, in which a dead broker's devices move to others. So the default is 1,000 rounds, the most of these that leaves such a storm near its speed. It guards a weak password poorly, and the manual says to use more for those.
While the 40 slow hashes waited, another user's device got in within 30 ms.

PBKDF2 needs no new jar in the broker. The JDK's own takes only text, and MQTT passwords are bytes, so `PasswordHash` has the loop, and a test compares the two.
Knowing a hash's right password does not let a broker refuse all others unchecked: HMAC pads its key with zeros, so several passwords match.

## Client IDs

A row of the registry now has `user` and `userRank`. Checking `user` at the admission is not enough: after a reset the row is missing, a stranger finds the ID free, and as the later connection it would keep it.

The registry already had a rank for connections that want only a free ID, by which the earlier wins. Between two users, a connection with no matching pattern now ranks that way, and within a user the later still wins. That takes a second rank and no new message.
A table of IDs' owners on disk would also guard IDs that are offline, but costs a disk write for each new device. Patterns guard them with none.

The columns are added to the table, so brokers of 0.5.0 can still use it, and only by a registry that asks with `byUser()`, so other programs need no new right.
On the owner's own broker the stranger is refused from memory, since Artemis would close the older connection before its row is back.
