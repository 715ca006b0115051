# The registry

## The problem

A broker's author had to copy 73 lines of recipes, and they raced. With an embedded node that closed, 2,452 client IDs stayed live twice.
They also had a flaw that no care could mend: after a reset the first connection to come back kept an ID, even if it had already been displaced.

## Who keeps an ID after its row is lost

| option | verdict |
| --- | --- |
| The first to come back, as the recipes had it | It drops the rightful device whenever a loser had not yet been told |
| Wall-clock time of admission | Brokers' clocks differ |
| The admission's version | Chosen |

A transaction cannot know its own version, so an admission writes none. That turns out to be enough. An admission overwrites whatever row is there, so a row
without a version is later than any connection that has lost its row. Only a row that is put back says when it was admitted, and by then its broker knows.

## How the loser's broker hears

The recipes kept a second row for each connection, and each broker watched its own. That is two more writes and two watch events for every connection,
takeover or not. Now a takeover puts one notice, and nothing else is watched. Notices overwrite each other in 256 slots for each broker, so nobody has
to delete them. One slot would do for the watch, but every takeover at a broker would then meet on one row.

A missed notice needs no second mechanism. Putting a row back is also a check that it is still ours, so a gap, a reset, an expired lease and a dropped table
all do the same thing: they begin a new *term*, and each connection from an older term is put back.

At first every new term wrote every row again. In seed 7212007133 those writes overran the nodes' short history of changes, which caused the next gap, and so on for ever. So while the lease is the same,
a connection that still has its row writes nothing, and its listener is not asked to write either.

## Races that the design removes

- A connection has one call in flight at a time. So a release is never overtaken by the write that it undoes, which the recipes had to release twice for.
- An admission that a reset erased is tried again as a new connection. With the same ID, a notice about the first try would close the second.
- An admission with an unknown outcome is not tried again, since its time is up. It is released. That is safe because no call begins after its deadline.

## An admission that is held up

Seed 920000005000221 found it. A broker that was cut off had admissions in its socket when it closed or died. The cut healed before their deadline,
so they committed, and displaced devices that had connected elsewhere in between.

| option | verdict |
| --- | --- |
| Say so in the manual | Done first. It cured nothing |
| Discard the socket's unsent bytes | Those in a proxy or in the node's socket still arrive |
| Fail a closed client's admission only at its deadline | Built in 7da3b861, and removed. It does nothing for a broker that dies |
| Displace only an owner that an earlier call has read | It adds a round trip to every takeover |
| Compare the times of the two calls on the lock manager's clock | The clock's error decides close cases, and it changes with each lock manager |
| Displace only an owner that began before a position which the broker has seen | Chosen |

A new expression gives a transaction the log's position, and each row keeps it. An admission carries the version of its broker's last admission. A busy broker has
therefore seen almost every owner, and a takeover still takes one round trip. Otherwise the try aborts, and the broker reads the position and tries again. Only a living broker can do that, and it does so only within
a second of the call, since a device that has waited for longer may have gone elsewhere. The price is that a slow takeover at an idle broker can be refused.

A later try writes the position of its first read into the row. So rivals for one ID are not new to each other for ever, and `RegistryTest` admits 2,000 of them at once.

A late admission can also find the ID free, because the rightful owner's lease has just ended. That owner would lose when it put its row back. So if the row's admission had not seen it,
it asks the row's broker to vouch, and tries again. A living broker writes the admission's version into the row, which decides. A dead broker's row goes with its lease.

The simulator's check used to accept any rival that was never answered. Now the rival's broker must have been alive when the loser asked, and a rival that displaces must have asked at most a second before the loser.

## Speed

`WaveBenchmark` runs the wave's mix flat out, by hand-written programs and through the registry in turn: nine nodes and the driver on 32 cores, a million client IDs, runs of 3 s.
A quarter of its transactions are takeovers. The hand-written programs tell no loser, so the benchmark also runs them with a notice and a watch that only counts. That is the floor of this design.

| | thousand tx/s, three runs | share |
| --- | --- | --- |
| By hand, telling no broker of a takeover | 1,326, 1,393, 1,444 | |
| By hand, with notices | 1,070, 1,076, 1,132 | 79% |
| The registry | 915, 948, 880 | 66% |

**The aim of 80% is missed, and it lies above the floor.** An earlier build gave 70% by the same method. The floor was taken apart with one run of each variant, beside 1,377 and 1,347 by hand:

| variant | thousand tx/s |
| --- | --- |
| The watch, with no notice written | 1,267 |
| The notice, with no watch | 1,155 |
| Both | 1,019 |
| Both, with 32 slots; with 4,096; in a table hashed by broker | 985; 1,061; 1,057 |

So the notice costs 15%, because every node writes one more row, and into a tree. The watch costs 7% even when it is silent: the node's loop reads each entry a second time, and stops gathering entries.

The rest is mostly in the broker. On three nodes, a profile gave these µs of CPU for a transaction, by hand and through the registry:

| the broker's event threads | its collector | its listeners | the lock manager | a follower |
| --- | --- | --- | --- | --- |
| 2.6, 4.5 | 1.8, 3.4 | 0, 1.0 | 2.6, 3.6 | 0.95, 1.3 |

The collector's share comes from keeping each connection's arguments, without which its rows could not be put back after a reset.

| tried | gain |
| --- | --- |
| An array of connections in place of a map (ab46a003), and decoding a change only for a watch that wants it (1baa297b) | The map was a sixth of the broker's CPU time. The share did not rise |
| Waking the listeners' thread once for each batch of notices. Built in 4cf80389, and removed | None: 881, 887 and 857 against 1,364, 1,314 and 1,319 |

### A takeover with no notice

From feature level 5, a broker watches the table of clients for writes that replace a row of its own (`ReplacedRows`). A trial of that watch with hand-written programs came first. The set-up is as above, on a quiet machine.

| | thousand tx/s, three runs | share | lock manager, µs | brokers, µs |
| --- | --- | --- | --- | --- |
| By hand, telling nobody | 1,191, 1,194, 1,245 | | 5.6 to 5.7 | 3.4 to 3.9 |
| By hand, with notices | 889, 900, 917 | 75% | 6.8 to 7.1 | 4.0 to 4.8 |
| By hand, watching replaced rows | 1,013, 1,028, 1,034 | 85% | 5.8 to 5.9 | 4.0 to 5.1 |
| The registry, with notices | 732, 772, 807 | 64% | 7.7 | 6.6 to 9.5 |
| The registry as it is now (52216ae9), in a later run beside 1,133, 1,193 and 1,212 by hand | 792, 861, 884 | 72% | 6.7 to 6.9 | 7.1 to 9.5 |

**The aim of 85% is missed.** That is the share of the watch alone. The registry's brokers still take twice the CPU time of hand-written ones, and its wider rows may explain the lock manager's last microsecond.

A later profile, with one node on eight crowded cores, gave the brokers 7.1 to 8.3 µs for a transaction, against 4.2 to 6.4 by hand. The collector had 18% (12% by hand), the listeners' threads 10%, the text of connections' IDs 4%, and the write of the latest version with its readers about 10%.
Giving that version a cache line of its own, and comparing a loser's ID outside the lock (44b85433), gave 9.1, 8.1 and 7.9 µs against 9.5, 7.7 and 8.7, side by side. It was removed.

A notice costs the lock manager about 5 µs, as much as a whole transaction. Our guess is that all workers write to the same small trees. With three nodes on eight crowded cores, the watch's gain was lost in the noise.
Either kind of watch costs its follower about 0.3 µs for each transaction, since it reads every entry again.

Registries of 0.5.0, and those opened below level 5, hear only notices. So the winner must know that the loser watches, and the loser that no notice will follow, since a notice may say that the clean-up was left out.

| how each knows | verdict |
| --- | --- |
| An added column | A broker that may not change the table would wait for an operator |
| The loser treats every replaced row as a hint, and reads | One more call for each takeover, which costs more than the notice |
| **A mark on the connection's ID** | Both rows already have that column. Only an admission with the mark, over a row with the mark, leaves no notice |

Notices therefore stay, for rows that are put back, for questions, for large clean-ups and for older registries. A registry resumes a marked connection only once it has the watch.

The watch travels as a prefix that no key can have, so an older node refuses it and keeps the connection. With real processes, a broker of 0.5.0 and two new ones displaced each other 20 times in each of the nine pairings,
on a cluster of 0.5.0 and on a new one. Every loser was told, and every winner stayed.

### What is left in the broker

A profile of the brokers, with three nodes on eight crowded cores, gave 11 µs for a transaction against 5 to 6 by hand. The young collections had 37% of that, against 23%. Probably each copies the live connections, and a registry both allocates more and keeps more for each.

56167a340 finds a connection by the digits of its ID, where it used to build the ID again and compare. A damaged ID in a notice had also thrown in the listener. With one node, the brokers then took 2.0, 2.5 and 1.6 times the hand-written CPU time in three rounds, against 2.3, 2.4 and 1.9 before with three nodes.
**That is no gain that can be told from the noise, and the aim of 90% is missed.** The watch alone leaves 85%, so no work in the broker can reach it.

A node with any watch applies each entry at once, and gathers none. We guessed that this was most of a silent watch's cost. Five nodes ran the wave at 150,000 a second, and each had a silent watch in every other period of 2 s.

| | CPU time of three plain followers, with a watch against without |
| --- | --- |
| As it is | 1.06, 1.04, 1.11 |
| Entries are gathered unless a watch by key of a memory table has just had changes, and a record is searched for rewrites only if it touches a watched table | 1.02, 1.09, 1.06 |

That showed no gain, on a crowded machine where entries gather anyway. It was a few lines, and has no commit.

## Putting connections back in bulk

Ten million devices had taken 41 s to come back after a reset, so we planned to put many back in each transaction. 89fe21ee7 did: up to 32 copies of the steps in one program, each of which wrote only if its ID was free. A contested ID, and each member of a transaction that failed, went on alone under the usual rule.

`scripts/bench-reset 10000000 rows` ran on a quiet machine, with three nodes on 24 cores and nine registries on eight. The time runs from the first news of the new epoch until every listener has heard, and every row was then checked.

| seconds | | | |
| --- | --- | --- | --- |
| 0.7.0, a transaction for each | 9.9 | 11.6 | 11.7 |
| In bulk | 11.8 | 15.1 | 12.7 |

**It lost, and was removed.** On a crowded machine, with one node and two million connections, the node's workers and loop used 9.7 s one by one, 14.8 s in eights and 10.7 s in 32s, in one run each.
So the cost is in the rows, and not in the calls. The node loads the keys of a batch of calls ahead, but hardly any within a long program: waiting for a hash bucket became its largest cost.

**The wrong guess** was that the 41 s were the registry's. They are those of the wave's own backlog, whose devices are admitted anew and have their users read from a cold disk. The registry checks no user when it puts a row back, and was already near the aim of 10 s.
Bulk is worth another try only once a program's own keys are loaded ahead.

What stays is in the broker. After a reset each connection with a session reads its row of `mqtt_sessions`. Those reads were one program each and had no bound. They now go 64 to a prepared call, eight calls at a time (`SessionReads`). That was not timed.

## Artemis

Artemis has two hooks that could admit a client, and both block a thread of its one pool, which also delivers messages. During a failover that pool would fill.
The plugin therefore puts a Netty handler before Artemis's own and holds the CONNECT back. The price is that it must check the user itself, before
Artemis does, or a stranger could displace a device.

Artemis also closes an older local connection with the same ID, in the order in which its threads get to them. If that differs from Twinlog's order, each
closes a different one and both are gone. So a CONNECT is passed on only when the earlier local connections have ended.

Artemis ships Netty 4.1 and a node needs 4.2. The published server jar now has its own Netty under another name. The tarball's own nodes keep the plain one, so that
their flags and profiles stay as they were.

`ConnectBenchmark` keeps 256 devices connecting and leaving at one broker, with the plugin and with no security at all, in turns of 5 s on 32 cores:

| connects a second | | | |
| --- | --- | --- | --- |
| Without the plugin | 4,344 | 2,836 | 2,441 |
| With it | 4,621 | 3,054 | 2,573 |

The plugin's cost does not show. Both brokers slow down from turn to turn, for a reason that was not looked into.
