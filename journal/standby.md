# A standby site

## The problem

After a lost site, every seat restored from a backup during the outage. The restored cluster had another ID, so every client had to be replaced and every device was dropped.

## The design

A **site** is a whole cluster. Two sites are paired, and a stateless process, the **link**, copies the primary's change log into the standby. It reads the pages that a continuous backup reads, and checks the same chain of checksums.

**An epoch says what its site is.** Epochs are counted in **generations** of 10^13. An even generation is a primary's, and an odd one a standby's. So the role needs no message of its own: every node, replica and client that knows the epoch knows the role.

### Invariants

1. **A role lasts for a whole epoch.** A change of role is a reset, so it inherits all that is proved about resets: the old epoch's majority is gone before the new one serves, commits in flight are settled, and leases and memory tables end.
2. **No caller writes in an odd generation**, and no read there claims to be current. The store's own sweeps and index builds rest too. Only the link changes tables.
3. **No reset, era or restore leaves its generation by itself.** Clocks and `--epoch-above` reach 5 × 10^12 at most, and a bound from a later generation [fences](bugs/an-operators-epoch-made-two-primaries.md). So the next generation outranks any epoch that the old site can reach.
4. **A standby's generation is above its primary's**, before it takes a row from it. Its promotion therefore outranks the old site without asking it. A fenced site that is forced back skips a generation, since its standby may have been promoted meanwhile.
5. **The standby's tables are the primary's as of one commit**, and its record names that commit. Rows, the schema and the record change in one commit, on condition that the record is the one that the link saw. So any number of links may run, die and repeat themselves.
6. **While it takes its first copy, it serves nothing and cannot be promoted.**
7. **An unforced promotion loses nothing.** It needs the link to have read the old site's log to its end, in an epoch in which that site was fenced and named this one as its standby. It must have done so after the order was given, since [a fence can be taken back](bugs/a-switch-trusted-an-old-fence.md).
8. **Nothing is merged, and nothing is dropped unasked.** The old site follows the new one only if its log shows no change after the last commit that the new one has. Otherwise it waits, and keeps its log, until an operator discards it.
9. **A client moves only to a primary of a higher generation than any primary that it has met.** It never counts a standby's epochs.
10. **A call is never run at both sites.** Outcomes are not copied, so the new site answers *unknown* to a write that was first sent in an earlier primary's generation.
11. **A revocation succeeds only when no site can take the token.** The link [confirms it](bugs/a-revocation-does-not-wait-for-the-standby.md) for the standby's nodes, and a primary loses sight of a standby only on the operator's word.

### How the parts follow from that

- **One row holds all state**, the site's record. It is written by ordinary transactions, so routing, failover and exactly-once come free. The disk state keeps a copy of it, from which the disk leader learns that a reset is due.
- **The first copy is fuzzy**, like that of the memory tables. Each round reads the log and then a page of rows, so no row is older than the commits before it. The copy is whole at the first round after the last page that reaches the log's end.
- **Tables keep their IDs**, and index entries are copied as rows. The standby runs no transaction again and reads nothing to write a row. A site that is enlisted resets after dropping its tables, since no cache expects an ID to be used twice.
- **Both sites tell clients one cluster ID.** The brokers' tables and tickets are bound to that ID, and a new one means a restore to them. The welcome names the site beside it.
- **The link is outside the nodes**, so no cluster stores a credential of the other.

## Proofs without clocks

Release 0.8.0 had three seeds and no jumps of the clock, and an independent test found eighteen bugs. Most trusted a wall clock, checked in one call and acted in another, or compared two sites' versions.

A promotion needs news of the fence that is later than its order.

| option | |
| --- | --- |
| The order stores a numbered question, which the link answers | It is the plainest. But a link of 0.8.0 would never answer, and each try would be a disk commit |
| The link stamps each round with the last serial that it had seen | The same trouble with an older link |
| **The node counts rounds from the serial at which it first saw the order** | A link reads at most one round ahead of its writes, so the third is late enough. It needs no new format, and holds for any link and command |

The first guess for the largest commit was that only the frame was too small. With a larger one the test still failed, on the limits of a transaction, and that showed the same fault for 50,000 small rows.

What feature level 8 adds to the record stands at its end, where 0.8.0 reads past it. An older link drops it from each record that it writes, so the node puts its own back.

Two invariants are new:

12. **A primary that was reset serves only after word that it was [not replaced](bugs/a-restarted-old-site-took-writes.md).**
13. **A site that was forced back serves only once its standby [would outrank it](bugs/a-forced-return-outranked-its-standby.md)**, or is given up.

## Options that were not built

| Option | Why not |
| --- | --- |
| Seed the standby by a restore | It reuses the most code, and is faster for 40 GB. But every new copy would need each seat stopped, and a restored cluster has another ID and an epoch from the clock |
| A new epoch from the wall clock, as an era takes | The old site reaches a later one by its own next era. That breaks invariant 3 |
| A role stored beside the epoch | Replicas and clients would need it sent to them, in step with the epoch. And a fence would need its own proof that the last commit is the last |
| Map the primary's table IDs to the standby's own | It needs no reset at the start. But the records of keyed requests hold table IDs |
| Undo the old site's extra commits from the old rows in its log | It would spare a copy after a forced switch. Drops and edits of the schema cannot be undone so |
| Copy again unasked after a gap | The standby may then hold the only copy of commits that the primary has lost |
| Tell clients the standby's addresses | Every tool and gateway would then need an option to stay at its site |
| Copy the change log itself, with its versions and old rows | Every watch could then resume across a switch. It doubles the bytes between sites. [Stamps in the users' rows](row-stamps.md) have since ended most cases in which brokers closed their devices |

## What went wrong

**The first switch under a real broker closed all 200 devices.** The simulator's registry had kept its own, and the watches' gaps had looked harmless, since a mirror just lists its table again. But a broker that cannot tell what its users lost during a gap closes everybody.
So the standby now notes the last change of each table (`LastWrites`). A watcher that has got past that has missed nothing. After a planned switch it goes on with no gap. After a forced one it gets a gap that ends at the new epoch's start, and brokers then check only the present rows.

That needed two more things. A fenced site ends its watches without a reset, so that they keep a version of the old primary. And it refuses disk commits before its reset, until [all are settled](bugs/a-slow-disk-gave-a-gap-at-a-planned-switch.md) and 250 ms more, or a busy table's last change would reach the standby but not its watchers.

**The agent's restart after a switch closed its devices too**, when their tickets were older than the standby. Agents now renew all tickets in half a minute after a switch.

## Beside FoundationDB

From the page "Backup, Restore, and Replication for Disaster Recovery" of its manual. It was not run.

| | `fdbdr` | Twinlog |
| --- | --- | --- |
| Who copies | `dr_agent`, any number, in one direction each | The link. One works at a time, in either direction |
| Lag | "As little as a few seconds" | See below |
| The destination | Consistent as of a past point, and locked | The same, and it serves stale reads |
| Part of the data | By key ranges | No |
| Planned switch | `switch` locks both for a few seconds, and reverses the flow | The same |
| Forced switch | `abort`, which loses recent commits | `promote --force`, which names the last commit |
| The old site, and clients | The page says nothing of either | It is fenced, its extra commits can be exported, and clients move |

Several agents share the work there, which one link cannot. Its first copy and its stream are bound by one process and one page at a time.

## Figures

Every run had both sites of three nodes, the link and the driver on eight cores of a machine that was far overloaded. So they are upper bounds, and **the aim of a second at 20,000 commits a second has not been shown**. Repeat `twinlog bench measure standby` on a quiet machine.

| At 100 ms of round trip, with 20,000 disk writes a second offered | Committed | Lag p50 | Lag p99 |
| --- | --- | --- | --- |
| Beside a wave of 20,000 a second | 8,500 a second | 1.1 s | 1.9 s |
| Beside a wave of 1,000 a second | 15,600 a second | 1.9 s | 4.9 s |

The primary itself could not keep up in either run, and failed over in both. A round takes two round trips and brings up to 4 MiB or 16,384 commits, so the design should lag by about half a second.

On loopback, beside a wave of 3,000 a second and 300 disk writes, three runs each:

| | |
| --- | --- |
| `promote --force`, with the command's start | 0.8, 1.2 and 1.2 s |
| `switch`, the same | 1.9, 4.3 and 5.8 s. The first had no pause before the reset |
| The wave's longest gap in that switch | 0.7, 1.4 and 1.5 s, with no wrong answer |

## With Artemis and RabbitMQ

One run by hand, on loopback: two sites of three nodes, two Artemis brokers with the plugin, and RabbitMQ with an agent. Each broker had 200 subscribed devices of one user. There were two planned switches and then a forced one.

| after each switch | |
| --- | --- |
| Devices that stayed connected, and got a message | 600 of 600 |
| One new login at each broker in turn, once the command had returned | 85, 76 and 123 ms for all three |
| A user was disabled | Its devices were closed at all three brokers when looked at 3 s later |
| A client ID moved between the Artemis brokers | The older connection was closed |

The forced switch undid the making of a user. All nine of its devices were closed. Shared queues, stored sessions and TLS were not part of the run.
