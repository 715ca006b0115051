# Stamps in the rows of users

## The problem

A connection ends if its user has lost something, even if that was undone. A broker that was away learns of such losses from the change log, and after a switch of sites the log [cannot tell](bugs/a-switch-can-close-devices.md). It then closed everybody.

The fault run shows how little history can be counted on. Switches come 5 to 13 s apart, and agents are down or frozen for up to 8 s, at times both at once. So a ticket can be two switches old, or older than the standby's last copy, which erases that site's log.

## The design

The evidence is in the row. At each change the store writes a new 64-bit number, its **stamp**, into a hidden column of `mqtt_users`. A row that has the same stamp at two times was not changed in between.
It is part of the row, so first copies, the link, forced switches and eras carry it, and none of them knows of it.

- **The log is still asked first**, since it can tell a gain from a loss. The stamp decides only where it cannot.
- **A write that changes nothing keeps the stamp**, or a job that rewrites every user would undo the gain.
- **A stamp is no counter.** A row that is deleted and made again would count from the start, and so would two histories that part. It is mixed from the epoch, the position and a count in the process.
- **Rows from before the column share its default**, which is a fresh stamp. So nothing is rewritten.
- **A login vouches for a stamp late.** A read can show a user that was disabled and enabled again before the watch has told of it. So `StampProofs` waits until the watch has passed the read, and each loss has been acted on.
- **A ticket has the stamp at its end**, where an agent of 0.8.0 reads past it.

### A site of release 0.8.0

The first plan was a visible column with a reserved name. But an `update` at an older site keeps the columns that it does not name, so a user could be disabled and enabled there under one stamp.
A mark in the site's record, which the link would pass on, could have told brokers of such a time. An older link would drop it.

Instead the column is stored under the name of a dropped one. Release 0.8.0 empties those at every write, and an empty stamp proves nothing. This release knows it by a default of another type than the column's, which no caller can make. So there is no new format or message.

One run by hand had a real site and link of 0.8.0. Tickets were taken at the newer site, and resumed after a switch there and back. Those of two unchanged users held. Those of three that had been disabled and enabled, two of them at the older site, did not.
While the older site was the primary it showed no stamps, so none held.

## Options that lost

All were weighed on paper, and none was built.

| design | what it leaves |
| --- | --- |
| The agent gives its adapter a signed mark of how far it has enforced, at each change of a user | An agent that is down or frozen across the switch |
| The standby marks the rows that it merged, and the broker judges a ticket by the new rows of the standby's own log | A ticket from before the first copy. It also needs a watch from a standby's version |
| The broker asks the old site for its log | A forced switch, and an old site that has been copied again |
| Running brokers write each loss to a table, which the link copies | A switch during which no broker ran. Every loss costs a commit for each broker |
| The link copies the change log itself | Least: it would also tell gains from losses, and serve RabbitMQ. But it doubles the bytes between sites for every table, a first copy must bring the old log too, and a node must serve another site's versions, former columns and moved commits |
| The row holds the version of its last write, so that tickets need no new field | A transaction does not know its version, and any bound that it does know is too early |
| The row holds its last few values | Old hashes would stay for good |

Agents still renew all tickets soon after a switch. A pair with a site of 0.8.0 needs that, and so does a table that has no stamps yet.

What stamps leave is [an open bug](bugs/an-absent-agent-cannot-judge-a-switch.md).
