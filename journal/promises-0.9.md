# The promises that 0.8.0 had narrowed

A review of 0.8.0's manual listed 64 places where it promised less than before, or less than a user would expect, and 19 where two pages disagreed.
Most of the 64 state the price of a design, such as that a forced switch gives up the last commits, or that one row's writers share a flush. Those stand. This file has the ones that had given way to a bug.

## Restored

| 0.8.0 said | now |
| --- | --- |
| A planned switch on slow disks can leave no primary, and an era at the primary needs a new copy | Neither happens |
| A refused `standby start` marks backups | It marks none |
| A watch of several tables can repeat a commit from before its start, and a cursor serves only its own rows | No watch repeats one, and any cursor serves any watch |
| An HTTP stream looks for a node for a minute | For 5 s, as in 0.7.0 |
| On overfull links commits can stop for as long as that lasts | They go on, with [pauses of seconds](bugs/overfull-links-keep-no-lock-manager.md#what-is-left) |
| On three seats, a bad block during a refill leaves no majority | The seat keeps its vote, unless [the third restarts too](bugs/a-restart-beside-lost-tables-leaves-no-majority.md) |
| Aedes loses the messages that it sets aside unless the program listens | It keeps them |
| After a restore, a former user keeps a claim to a client ID | Its broker is asked first |
| A repeat of QoS 2 is doubled if its first broker is slow or stopped | Only if that broker is dead or has lost its lease |
| An agent that restarts after a switch, or past the change log, closes all its devices | It closes [those of changed users](row-stamps.md) |
| RabbitMQ keeps a banned device | It closes it |
| A managed change can lack its entry, an order or refusal ends with its node, and a failover records one twice | The entry is in the commit, the others outlast a seat's process, and none comes twice |
| A tenant's credential can set an administrator's password | It cannot |
| `brokers init` after a drop allows every topic | It needs a flag |
| A cut-off node serves a revoked token for ever | For ten minutes |

## Not restored

Each is in the [known issues](../docs/known-issues.md), or in the manual as a limit.

| what | why |
| --- | --- |
| Versions do not go on rising from a snapshot or an unmarked backup, after a switch | [Nothing in those files shows the switch](bugs/an-unmarked-copy-restores-below-a-switch.md) |
| `version()` is no fencing token | [A bound must be late, and a token early](bugs/a-moved-commit-outranks-later-writes.md) |
| A plain version gets a gap at a reset, and hung disks give a memory watch one | The first needs other positions. Neither was built |
| A `seats lost` that timed out may take effect | [No fix is possible](no-fix-arguments-store.md#an-order-that-timed-out) |
| RabbitMQ closes all of a user's connections at any loss, and everybody's at an era or a restore | It does not say which connection has which answers |
| A client whose answers were late waits 3 s longer before it goes round, and an ended lease's rows get a sixteenth of the time under overload | Not attempted |
| A device that fails after taking its ID has closed the owner | [Weighed, and not built](no-fix-arguments-agent.md#two-fixes-that-were-weighed-again-and-not-built) |
| Nothing enforces the bound on memory on the process | It held for [65 minutes of churn](the-users-case.md), and no longer run was made |

## Narrowed by this release

- A lock manager that computes without a pause is replaced after 5.2 s, and not 0.4 s.
- After a failover under a crowd, a dead holder's lease can last three more TTLs, and at most 30 s more.
- After a reset, a primary that has a standby waits for its link.

## The contradictions

A few went with their bugs. Most were ended by narrowing the stronger sentence, which mends the manual and not the product.
