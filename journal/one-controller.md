# One controller for the log's flow

> **Overturned in part.** Across racks a commit now [reaches its majority directly](direct-delivery.md).

**Result.** `FlowControl` sets the window, the pacing and the delivery from one measurement, the time from an entry's proposal to its commit. The Raft core only carries that out.
[The last section](#the-leaders-link) has the rules. The flow and sickness logic went from 1,816 lines and 22 numeric constants in 18 files to 1,640 and 21 in 13.

## The problem

Each controller read a delay that another had caused. The pace of the only spare held commits below an open load, so one slow follower gave a p99 of 12 s, and the queue watch took that
for a narrow link. On full links the followers took queueing for failed relays, the leader resent directly, and its checkup took the result for sickness.

## How it was measured

Nine virtual machines of six cores with `--workers 2`, and one for the driver. Their network is tunnelled, with a round trip of 2 ms or more, and a cap covers a node's clients too.
The wave ran on 100,000 devices, or two million for a restart. Old and new alternated, but most rows have one run of each.

| | 0.3.0 | new |
| --- | --- | --- |
| 70,000 a second, then every link capped at 150 Mbit/s | About 13,000 with three hand-overs; 13,000 with one; 70,000 with none | 63,000 to 70,000 once settled, in three runs with no hand-over. Two took 6 to 8 s to settle, at 37,000 to 65,000 |
| More than 500 Mbit/s carries | 247,000 | 215,000 at first; about 255,000 after the change below |
| 60,000 a second, one follower capped at 80% of the log | No change in rate or latency | The same, and with four slow followers, but for one second with a p99 of 228 ms |
| A restarted node is ready, at 60,000 a second | 9.1 s | 6.1 s, so **the aim of 5 s is missed**. The copy took 4.5 s, and its limit was not found |
| The same at 250,000 | 17.9 s | 9.3 s |
| The leader's link gets 100 ms of delay, 5% loss, or a cap of 60 Mbit/s | | The lead moved once each time, in about 4 s |

The old p99 of 12 s needs a follower that is the only spare, which one of nine is not. `FlowTest` has the case of four.

## The window

Each commit shows a rate: the bytes that were in flight when it was proposed, over the time that it took. The window is what the best recent rate carries in twice the quickest commit plus 16 ms.
It always applies, where the old one began only after a queue had stood for 100 ms.

| guess | what happened |
| --- | --- |
| The best rate may fade once for each commit | On a link that had just narrowed, commits were so rare that the window stayed open for seconds. It now fades by time |
| The rate and the quickest commit can be kept apart | An old rate times a new, longer commit gave a window of 13 MB on a link of 1.5 MB/s. Each commit now gives a whole window |
| The window is enough | It knows nothing while nothing commits. So it is also shut while an entry is 100 ms overdue |
| Relays need a window of a few large entries | In the simulator, full links then carried 79 to 91% instead of 90 to 94% |
| A larger window fills a link better | At 500 Mbit/s, twice the window carried about 42 MB/s against 45 to 49. Three quarters of it carried the same 49 |

## Relays

The leader now decides when a relay is late, since only it knows whether commits still go on. The follower has no timers, and answers when it is asked. A late entry that the majority already has waits 100 ms more.

A relay that sends slowly would set the pace of the whole cluster, because everybody waits for its entries. So it is charged for those that wait behind its own, and gets fewer turns.
Charged in full, that made the turns uneven when all links were full. Within one run at 500 Mbit/s, changing every few seconds:

| charge for waiting entries | MB/s of log |
| --- | --- |
| In full (fb07b2e, "Run the memory log's flow from one controller") | 44 to 46 |
| None | 46 to 50 |
| **An eighth** (4b0e2c7) | 49 to 50 |

**A loop that we had built ourselves.** The wait for a relay is three times the usual commit, and a commit that waited raises that. With the followers cut apart under load, a wait of over 400 ms also passed for
a follower that had been away, so no relay was ever avoided, and the pauses grew to 16 s. The wait now has a limit, and being away is counted from the question.

## Batches for followers that are not needed

[An earlier trial](fan-out.md) saved 4%, because cheaper rounds were then run more often. Pacing has since ended that. Nine nodes on 32 quiet cores at 60,000 a second, three alternating runs:
`bench measure wave --devices 200000 --users 20000 --seconds 8 --warmup-seconds 15`. The options were settings in one uncommitted build.

| followers that get each entry at once | CPU-s for 100,000 | p50, ms | p99, ms | p99 of disk commits, ms |
| --- | --- | --- | --- | --- |
| 0.3.0 | 12.5 to 14.3 | 1.27 to 1.28 | 3.2 to 5.5 | 5.8 to 8.9 |
| All eight | 11.4 to 12.0 | 1.20 to 1.28 | 2.9 to 3.9 | 5.0 to 6.9 |
| Four (6938736, "Feed the disk log's spare followers in batches too") | 8.6 to 9.2 | 1.38 to 1.54 | 3.3 to 3.9 | 6.8 to 8.1 |
| **Five** | 9.2 to 9.8 | 1.28 to 1.41 | 2.9 to 3.6 | 5.3 to 6.5 |

With four, each commit waits for the slowest of them. Five cost up to 0.1 ms of median. **The aim of 6.5 s is missed.** A pause of 500 µs between entries took a fifth off the lock manager in one run,
but added 0.4 ms to the median. A follower that is fed at once spends about 60% of a core, and one that gets batches 30%. The disk log's batches are half of that difference.
Flat out, each entry is still sent eight times on loopback.

## Saturation or sickness

An idle follower's probes cannot show that its link is as narrow as the leader's. Release 0.3 let a hand-over be the experiment.

| option | verdict |
| --- | --- |
| Pad every probe to the leader's load | It would take much of a link that is already full |
| Judge the followers by their relaying | They send seven eighths of what the leader does, so on equal links they never queue |
| **One burst from each follower, just before a hand-over** | Chosen. It costs 200 ms of the links in 30 s at most |

The burst matches only what the leader sends to nodes. A link that clients fill still costs one hand-over, after which the successor bears the trouble.

## Copies in stripes

Letting a joiner take entries through Raft would have spread them for nothing. But a voter that acknowledges entries without whole tables can block every election. So the pull is divided instead, by key hash and by entry index,
and one stripe is the old protocol. Each source still scans every row, which dividing the tables by ranges would avoid.

A stripe that has all its rows still brings its entries. One simulator seed left such a stripe with a source that had lost its seat and answered for ever that it had nothing new, so the copy never ended.
An empty answer now sends a seat to another source. Seeds 920000002000760 and 920000006001437 both pass with that change alone. The scripted test in `FlowTest` needs stripes that are larger
than what a source sends ahead, or the slow ones are read before any entry is missed.

## The rules as built in 0.4.0

### The leader's link

One controller runs the memory log's flow (`FlowControl`). It times each entry from its proposal to its commit, and sets everything below from that.
A commit needs only the quickest majority, so a slow minority never shows in those times, and is never waited for.

| it sets | to |
| --- | --- |
| The window of uncommitted bytes | What the links have lately carried in twice the quickest commit plus 16 ms, and at least 64 KiB. It is shut while an entry is 100 ms overdue. Calls beyond it wait before the workers, where a deadline can still drop them |
| When a small entry is proposed | Once fewer than two are in flight, and the last one's pause is over: 40 µs for each answer that it held, and at most 250 µs. A lone caller never meets that pause |
| The delivery | Direct or rotating |

| delivery | how | copies that the leader of nine sends | when |
| --- | --- | --- | --- |
| direct | To every follower | 8 | While the copies fit 1 Gbit/s: up to 75,000 wave transactions a second. Always on loopback, and in the disk log |
| rotating | Each entry goes to one follower, which passes it to the rest. They take turns, so every node sends about one copy | 1 | Above that, and for 400 ms after |

Every follower acknowledges to the leader itself, so relays change only the path of the bytes. Relayed entries are kept to 16 KiB or a quarter of a millisecond's load,
since a relay sends each many times before the last follower has it. Entries over 512 KiB go directly.

**A narrower link** shows as a queue: for 100 ms even the quickest commit is 8 ms slower than usual. For a minute, the leader then sends directly only half of what it saw the link carry.

**Batches** (`Dispatcher`). Waking a follower costs more than the bytes do. So in direct delivery only the quickest majority, one spare, and the next in line for the lead, get each entry at once.
From 1 MB a second on, the others get a batch every 4 ms, and their current reads and watches are that much later. In the disk log they get one every 25 ms.
If a commit takes twice as long as usual, all get everything at once.

**Racks** (`Routes`). When nodes name their racks, an entry enters each rack once, from about 9,000 transactions a second. A copy, a tutor and a read replica's
source are taken from the same rack if there is a fit one.

| what goes wrong | what follows |
| --- | --- |
| Entries from different relays arrive out of order | The follower holds the early ones |
| A relay is slow | It is charged for the entries that waited behind its own, and gets fewer turns. One that is slow to acknowledge gets none |
| A relay dies, or cannot reach a follower | After three times the usual commit, from 4 to 400 ms, the leader asks the follower what it misses. It then sends directly whatever went to it through that relay (`Feed`) |
| Only a minority misses an entry | The leader waits 100 ms longer, since their own links are the likely cause, and a resend would load them more |
| The same relay fails a follower again | That path is avoided for four times the wait, and then twice as long each time, up to 6.4 s |
| A follower is more than 8 MiB behind | All the other followers take turns as its **tutors**, and send it the committed entries |
| Only a bare majority keeps up | Commits go on at full speed. `mayLoseOne` turns false in the status, since the next failure would stop them until another voter had caught up |

A relayed entry carries its leader's name and term, so it is as safe as one that was delayed on the wire. It is no sign that the leader lives.

### Catching up

| | memory log | disk log |
| --- | --- | --- |
| kept for nodes that are away | A window of bytes off the heap (`ByteRing`) | 512 MiB behind the table store's last flush; while a running node is behind, up to 32 times that, within a quarter of the free room |
| beyond that | A copy of the tables | A RocksDB checkpoint, at up to 200 MiB/s |
| from | Up to four followers that are caught up. Failing that the lock manager, which gives one copy at a time | One such follower |
| if the source dies | It goes on from another | It starts again from another |
| if the source's files are damaged | | Each table file is checked as it arrives, and the next attempt turns to another node |

There are no snapshots of the memory tables. A copy comes in parts of 256 KiB, and each part brings the entries that were applied
since the last (`PullStream`, `MemoryFetch`). The joiner is thus always level with its source, in the rows that it has. It serves
nothing until it is whole and caught up.

One connection may carry less than the log. So from feature level 3 a seat's copy divides into **stripes**, by the hash of a row's key and by an entry's index. Each stripe has
its own source, and can change it (`StripeFetch`). The joiner merges them, and installs each part just after the entry that it shows.

A **read replica** pulls in the same way and never stops. Each follower feeds one replica and each replica three; the rest are sent
down the tree. The leader feeds a replica only when it has no follower.
