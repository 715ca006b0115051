# Ending a right on every broker

## The problem

A right that is taken away should end at once. It did not if its broker's agent was down and the change was undone, or if the broker was RabbitMQ. Nor could old programs, which have such faults, be kept away.

## Changes that nobody saw

Users' own programs write the table of users with plain puts, and a row has no version.

| option | verdict |
| --- | --- |
| A counter in the row, raised by the commands | Not built. It misses every plain write, as the kick of `users enable` did |
| A hidden version in every row | Not built. It changes the format of all tables, and would close a whole fleet after an import that changed nothing |
| A checkpoint for each agent | Not built for adapters. One that is away while its agent runs would be passed by it |
| A version in the ticket, and the change log | Chosen. It needs no write, and judges each change by what it took away |

A ticket can be a month old, and the log lasts a day at most. So the agent renews all tickets in rounds of ten minutes, by the `rights` event that adapters already know.

A first draft read the log once, from the oldest ticket. But a gap jumps to the present, and does not say where the log begins, so one stale ticket would have closed every device. After a gap, `UserHistory` now halves the waiting versions.
When the log cannot tell, the device is closed: that costs it a login, and the other answer could be wrong. Tickets of 0.7.0 are the exception, since they were never renewed, and an upgrade would close nearly all. [That exception ended](bugs/an-old-ticket-passes-unchecked.md) in 0.9.0.

A resumption waits for the next poll of the log, which comes ten times a second. With a thousand open at a time, a new agent resumed 50,000 devices in 6.8, 6.9 and 6.7 s, and that of 0.7.0 in 3.0, 4.2 and 4.6 s. They ran alternately, at a load of 70 on 32 cores. The devices stay connected meanwhile.
That was because each asked the log about all changes up to its own read of the user. But the broker's watch tells of every loss since the last one that it brought, so the log is now needed only up to there, and a wave waits for one poll. In three alternating runs on eight busy cores, 50,000 then took 5.0, 6.5 and 4.4 s, against 8.9, 7.4 and 7.0 s before, and 6.2, 7.2 and 5.9 s with 0.7.0.

A broker that runs all the time goes by its watch. After a gap in it, it asks the log the same question, and closes its connections if that cannot tell.

## RabbitMQ

These were tried on 3.10.8 and 4.2.5:

| call | what it does |
| --- | --- |
| `GET /api/connections` | Lacks a connection until its first statistics, up to 5 s later |
| The same with `disable_stats=true` | Has it at once, but with no client ID |
| `DELETE /api/connections/NAME` | 404 for a new connection on 3.10.8 |
| `DELETE /api/connections/username/USER` | Closes new MQTT connections at once, on both |
| `GET /api/queues/…/bindings` | Gives the default binding even of a queue that does not exist, on both |
| `DELETE /api/bindings/…` | Is refused for a clean session on 4.2.5, whose queue is exclusive. The first build tried it for ever, and so held up every publish to a `$` topic. Its connection is now closed instead |
| Any call | Asks the agent about its user, so the agent needs no account in RabbitMQ |

The plan was to close single connections, and only those with the lost password or topic. The first three rows ended that. Removing a binding alone is not enough either, since a connection may bind or publish again on an answer that RabbitMQ has kept.

Closing by user would also close a device that logs in just after the change. So such a login waits until the closing is done. The closing itself waits 250 ms, for logins that were allowed just before it.

`--management` has no default, and `--http` is refused without it. A default address could send the agent's password to another program, and an optional one would leave the faults in place.

| for a `$` topic that no permission names | verdict |
| --- | --- |
| Remove each first wildcard that matches, and allow the publish | Not built. Any publisher that is not confined could end a fleet's rightful subscriptions |
| Move the binding behind an exchange that drops `$` topics | Not built. An UNSUBSCRIBE would no longer find it |
| Refuse the publish | Chosen. Nothing is lost in silence, and one permission ends the refusal |

### Whose session it is

One row for each ID could not say who owns a session: a restore takes it back, and a second RabbitMQ moves it on.

| option | verdict |
| --- | --- |
| A row for each RabbitMQ | Not built. It leaves the restore |
| Distrust every row after a restore | Not built. A whole fleet would wait for `sessions assign` |
| A stamp in RabbitMQ, with a copy in the agent's memory | Not built. Another node's agent makes the copy stale |
| A stamp in RabbitMQ, read at each login | Chosen. The same call gives the subscriptions, so the login also removes the forbidden ones |

The stamp is a binding from `amq.match`, so it ends with its queue. It is written when RabbitMQ asks whether a connection may bind that queue, since there is no queue yet at the login. The sweep stamps older sessions by their records.

On 3.10.8, with 1,500 sessions, RabbitMQ spent 18 ms of CPU on a device's first connection and 9.7 ms on a later one. Reading a queue's bindings took 1.2 ms, and a stamp 2.4 ms.
2,000 devices connected and subscribed in 14.2 s with stamps and 13.0 s without, and again in 7.0 and 5.6 s. Each is one run on a busy machine. Closing them all took 3.5 and 5.0 s, and closing one of them a quarter of a second.

## Locking old programs out

A broker of 0.7.0 sends no version and reads none, and Java clients of 0.7.0 must go on working.

| option | verdict |
| --- | --- |
| Refuse the old protocol | It would refuse every old client |
| Redefine a table that brokers make at their start | A running broker would go on |
| Drop a column that each old admission writes | A broker that may change tables adds it again at its start |
| Give that column another type | Chosen. New brokers write their time to another column |

An agent that serves RabbitMQ writes no such row, so its column `user` is renamed. Later releases need neither trick, since they watch `mqtt_versions`.
