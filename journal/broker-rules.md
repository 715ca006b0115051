# A broker's rules: permissions, limits, kicks and sessions

> **Overturned in part.** Its rule for sessions gave way to [one live session for each client ID](one-live-session.md).

Release 0.5.0 shared only users and client IDs, and only among Artemis brokers. The module `broker` now holds every rule once. The options below were compared on paper, unless they have a figure.

## Where permissions are kept

| option | verdict |
| --- | --- |
| A row for each rule, mirrored by each broker | Two million users may each have rules of their own |
| A row for each rule, scanned at each login | A scan for every admission, and most find nothing |
| Columns of the user's row | A `put` of the user would erase its denials |
| **A row for each subject** | One more get in the read of the user. The nodes' filters answer for absent keys |

A user's rights come from several rows, and ending a subscription cannot be undone, so those rows must be of one moment.
The times are from a change of a role until the last of its connections on one broker had heard, three changes in each of two runs, on eight cores of a crowded machine.

| how a broker learns a shared row | 20,000 users, s | 200,000 users, s | verdict |
| --- | --- | --- | --- |
| It reads it apart from the users, and keeps it (2f26361a) | | | Wrong. A permission that one transaction moved from a user to its role seemed to be in neither (`BrokerTest.aPermissionThatMovesBetweenSubjectsIsNeverMissed`) |
| In each user's read. A change has all its users read again (c829ea4c) | 0.37 to 0.86 | 2.7 to 4.6 | Right, and slow |
| **The same, but a change is applied from the watch, once both tables' watches have passed it** | 0.13 to 0.45 | 1.0 to 1.8 | Only users that have changed too, or were read since, are read again |

What is left is computing each connection's rights, on the one thread of the logins. New logins wait behind that.

What should a user with no rule be allowed? Everything, at first, or the brokers of 0.5.0 would stop. If that held for each user, losing a role could gain it every topic. If it held for an empty table, so could removing the last rule.
So an empty list differs from a null, and the first `allow` gives `all` empty lists.

Mosquitto accepts a wide subscription and filters each message. We refuse a filter that is not wholly allowed, since a broker's HTTP hooks cannot filter messages.

## Limits

| option | verdict |
| --- | --- |
| One counter, raised by admissions and lowered by releases | A dead broker's lease deletes rows, and lowers no counter |
| Counting the subject's connections at each admission | A tenant may have a million |
| A leased row for each place | Finding the last free place takes a scan |
| **A leased row for each subject and broker, with that broker's whole number** | It reads a row for each broker, for up to 256 admissions at once |

A program cannot sum a scan, and an interactive transaction over 50 brokers' rows would conflict all the time. So a broker raises its number and reads the others in one call, and decides afterwards.
The first in the serial order sees the room, so two never take the last place. The price is that a refused claim stands for a round trip, and can hide a place that was freed meanwhile.

200,000 admissions ran at 24,000 and 20,000 a second under one tenant's limit, and at 21,000 and 16,000 with none, so its cost is below that machine's noise.

A device with a limit of one must be able to replace its own dead connection, so the same call reads the ID's owner. A place is given back only after the ID's row has gone. Otherwise a third device could take the place, and the first could still return as a takeover.

## Kicks

A notice in memory is lost in a reset. A disk row that names the connection misses a device whose row is absent, as when its broker is restarting. So a kick names a client ID and a version.

## Sessions

Writing each clean start to disk would put a flush in every admission. The row is written when a session is stored instead, and a clean start writes only if it finds one.
A list of valid sessions alone would have discarded every session of 0.5.0, so the row lists the stale ones too. Only the ID's owner writes it, so a write that is held up cannot mark a later session stale.

Discarding a stale session at once would have every broker watch every first connection of a fleet. It waits for the device's return or its own expiry.

## Artemis's hooks

| hook | why it does not keep the promise |
| --- | --- |
| A security manager | Its verdicts are cached by the user's name, so they cannot depend on the client ID |
| `beforeSend` | It comes after the address was made, and before the message gets the address that its link names |
| `beforeMessageRoute` | It comes after diverts |
| `beforeCreateConsumer`, `beforeCreateQueue` | They do not say who asks |
| `afterCreateConsumer` | The consumer can already receive |

Every session asks its own `SecurityStore` before each of these, so the plugin wrapped that field. It now [replaces the broker's own store](bugs/openwire-and-mirrors-pass-by-permissions.md). Ending subscriptions and discarding sessions use public methods.

## Users that Twinlog does not know

They are left to other login modules only with `otherUsers`. Release 0.5.0 refused them, so a guest module that is meant for other protocols would have begun to admit any MQTT client.
Artemis may remember a deleted user for ten seconds, and that must not pass for another module's word.

## A fleet that reconnects to Artemis

`ConnectBenchmark` connects 10,000 devices with new users at once, to stock Artemis with its properties files and to the plugin in turn. This is one run of six rounds for each kind of password, on eight cores of a crowded machine, which also ran three nodes and the driver.

| seconds | first round | later rounds |
| --- | --- | --- |
| Artemis's default hash, stock | 6.3 | 2.6, 3.1, 3.6, 3.7, 3.3 |
| The same, with the plugin | 10.8 | 2.4, 3.3, 2.5, 1.9, 3.3 |
| Plain text, stock | 3.0 | 1.5, 1.4, 1.3, 1.3, 1.3 |
| Unsalted SHA-256, with the plugin | 4.3 | 2.1, 1.9, 1.8, 2.3, 1.6 |

The aim of 1.15 times is met only by a warm broker with the default hash. There the plugin gains by checking one of the hash's four blocks, as an import keeps it.
In a profile with the unsalted hash, the compiler took 45% of the broker's processor time, and stacks with any Twinlog code 18%. Sweeping Artemis's cache of logins was the largest single part, at 2%. Nothing was changed for it.

12,000 devices that give up after 5 s got into two new brokers in 9 s, in each of three runs. In a fourth, with two other clusters and their brokers on the same cores, they took 34 s and a connected device's publish waited 5.1 s.
That run's cause was not found. [An earlier run](broker-users.md#one-rule) on shared cores collapsed too.
