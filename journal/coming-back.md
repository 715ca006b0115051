# Coming back: restarts, copies and lost zones

> **Overturned in part.** An heir no longer waits out a surge before its warm-up: [background work yields](background-work.md) instead.

[Where a recovery's seconds go](recovery-timelines.md) continues this entry.

## Five of nine are killed

Nine nodes had three cores each and TLS, on one quiet machine, under a wave of 60,000 a second over two million devices. The lock manager and four others were killed, and started 2 s later.
0.5.0 and a build just before b7382395 ran in turn, three times each. Times are seconds after the kill.

| | 0.5.0 | Now | Aim |
| --- | --- | --- | --- |
| The last node listens | 4.9, 4.5, 4.6 | 3.7, 3.6, 3.6 | |
| There is a lock manager | 6.1, 7.0, 6.5 | 5.0, 4.9, 4.7 | |
| Time with no commit | 7.0, 7.8, 7.4 | 5.5, 5.5, 5.3 | 4 |
| 98% of the devices are back | 26.6, 27.8, 27.3 | 17.9, 18.4, 17.9 | 10 |

**Both aims are missed.** No timer is to blame, and opening RocksDB takes a tenth of a second. The time goes to code that is not yet compiled.

- 1.5 s until a node listens. The largest part is setting up TLS.
- 1.2 s until every seat has vouched for the disks. A node makes dozens of handshakes with the JDK's TLS, on two threads, while its compilers take more than a core.
- 0.6 s from the registration to the first commit of the wave. That was not taken apart.
- 12.5 s to admit the devices. The lock manager used 28 s of processor time in them, so this follows the highest rate. Most of that row's gain comes from other work on that rate.

| Change | What it gains by itself | How that was seen |
| --- | --- | --- |
| An ahead-of-time cache of a node's classes | The main thread used 1.4 to 1.7 s before listening, and not 2.1 to 2.6 | Three starts each, in turn, on a crowded machine |
| TLS is set up without Bouncy Castle, whose signed jars no cache can hold. RocksDB is unpacked meanwhile | They were 12% and 6% of that thread's samples | A profile; not timed alone |
| The rehearsal waits until the node is ready | It was 1.2 s of processor time beside the handshakes | The same |
| A restarted node that wins the election hands the lead to a survivor before the reset | It takes 20 to 70 ms. On 0.5.0 the one run with a restarted lock manager was the slowest, by 0.5 s | The runs above; `PowerCutTest` |
| No copy begins until the memory log is known to have a leader | On 0.5.0 the restarted nodes began a copy that the reset threw away | Logs; not timed alone |

Parsing the key with the JDK was not enough to keep Bouncy Castle out. Netty's server context loads it in a self-test, so the peers' context is now made directly.
BoringSSL would make the handshakes cheaper, but it [refuses some nodes' keys](bugs/boringssl-refuses-a-nodes-certificate.md).

A checkout makes the cache with each build. An installation needs `scripts/make-start-cache`, and the container image has none.
Making it at a node's first start was not built: a container would then pay ten seconds at every start, or run a second JVM inside the node's memory limit.

### The second attempt

Profiles on a crowded machine gave these costs for each restarted node. They are processor time, which that machine inflates.

| Change | What it gains by itself | How that was seen |
| --- | --- | --- |
| Peers speak TLS through BoringSSL | The two handshake threads used 0.41 and 0.45 s until ready, with four peers. Before, they used 0.71 to 0.90 s with only two peers, and 2.2 s with eight | Thread times. The earlier runs lasted longer, so they include later handshakes |
| The clients' TLS context is given the cluster's authority | Netty read all of the JDK's authorities otherwise: 73 ms of a start | A profile; not timed alone |
| The first survivor warms up while the majority is away, and gets the lead (1806036f). **Taken out again**, since it changes hand-overs and has had too little testing | See below | `PowerCutTest`; on three real nodes it made 126,000 calls before it took over |

BoringSSL had been ruled out for peers, since it refuses Ed25519, Ed448 and P-521 keys. Now a caller says by ALPN that it uses BoringSSL, and only such a caller is answered with it.
A caller cannot know the other end's key beforehand, so it turns to the JDK after a failed handshake, and back after one of the JDK's has failed. Staying with the JDK would have lost the gain just when it counts, because a dying process often accepts one last connection.
We had guessed that a node's own key decides. But Netty's engine also refuses a chain that an Ed25519 authority has signed, which `KeyTypesTest` showed. Three real nodes with P-256, Ed25519 and P-521 keys formed a cluster, as did one new node beside two of 0.5.0.

A power cut usually takes the heirs too, so the lock manager of the new epoch met the highest load with cold code, after seconds of doing nothing. Letting every survivor warm up would have needed no agreement on who leads.
That was not built, because it would take the cores of the restarting nodes wherever they share a machine.

`bench measure power-cut --cores-per-node 3` then ran once on each build, on a quiet machine. Times are seconds after the kill.

| | 4ba22eee | With the survivor's warm-up, b3ed8fce | Aim |
| --- | --- | --- | --- |
| The last node listens | 3.8 | 3.9 | |
| Clients hear of the new epoch | 5.0 | 5.0 | |
| Time with no commit | 5.6 | 5.3 | 4 |
| Every device is back | 16.5 | 14.3 | 10 |

**Both aims are still missed, and the cheaper handshakes did not shorten the gap.** So the guess that they fill the 1.2 s after listening was wrong, or something else has taken their place. That needs a trace on a quiet machine.
The warm-up seems to gain 0.3 s and 2.3 s, but that is one pair of runs.

### The third attempt

**The nodes of `bench measure` and of the fault runner had no start cache.** Their class path also held the test tools, from another folder, so the JVM refused the cache, and its complaint was switched off. A log of class loading showed it: none of 8,000 classes came from the cache.
They now get the product's class path (c3b32f8c). On a crowded machine a restarted node's main thread then used 1.0 s and not 2.6, in one profile each. Users' nodes were never affected. Which earlier timings were is not known.

With that, and with the survivor's warm-up put back, `power-cut` ran twice on a host that stalled. Times are seconds after the kill.

| | New heirs drill at once | They wait for the flood to pass |
| --- | --- | --- |
| The last node listens | 4.1 | 3.8 |
| The first commit | 6.4 | 5.5 |
| Every device is back | 22.7 | 15.9 |
| Returning calls a second, once under way | 119,000 to 279,000 | 311,000 to 526,000 |
| Cores that each of the two heirs used | 2.4 | 1.0 |
| Time that all cores together waited for the host | 190 | 40 |

The two new heirs began their drills 2 s after the reset, in the middle of the highest load, and an overloaded lock manager waits for followers that fall behind. So an heir now waits while the rate is half as high again as before the failover, for up to a minute (`SurgeDetector`).
The cores that this frees are certain, but the host explains some of the difference in time. The cost is that a second failover within that minute may meet cold code. A plain delay would have had that cost after every failover.

**Both aims are still missed**, and the cache did not show in the time to listen. For the first five seconds of the new epoch only 2,000 to 31,000 returning calls got through in each, while the wave's own backlog ran and the lock manager read users from its disk.
It was no heir, so it had none of them cached. Filling that cache by a scan is the next step, and is not built.

The survivor's warm-up stays out. It did not shorten the gap, and it has now met the fault runner, with five nodes on eight very crowded cores. Two scenarios of power loss passed. The third failed, since nodes took up to 10 s to listen and calls passed their deadlines.
There was no run without it to compare with, but it does take cores from restarting nodes that share its machine.

## The drill stays

JDK 25 can also cache method profiles, which might have replaced the [drill](warm-successor.md). We tried the best case, a cache that was trained on the wave itself.
A new node then admitted 500,000 devices with 6.6 and 5.5 s of its loop and workers, against 7.9 and 6.5 s with the profiles switched off. The cache holds no compiled code, so the compilers still have all their work to do.
The drill gains [a factor of ten](after-a-failover.md#why-small-machines-were-slow). So it stays, and the cache holds no profiles.

A drill that is overtaken by a takeover now notices within 10 ms, and abandons its open calls. A cluster of seven seats or more has two heirs in line, because a drill takes longer than the ten seconds between two kills. Neither change was timed.

## Copying the memory tables

A profile of a copy of four million devices showed three kinds of waste, all because rows arrive in the order of their hashes.

| Waste | Change | Evidence |
| --- | --- | --- |
| A segment of the hash index fills from its start, and was counted at nearly every insert | It is judged by the buckets just filled, and split early | Growth fell from 37% of the writers' samples to 13% |
| The loop took rounds of rows for itself once they were 20 ms old, and received nothing meanwhile | A round of copied rows starts at once, and the loop waits only when three are queued | That was 28% of the loop's samples, and is gone from its profile |
| A run of hashes belongs to one applier. Each source scanned every row, and kept those of its stripe | From level 5 a copy takes a slice of each part in turn (`SlicedScan`), and a stripe is a set of parts | Not timed alone |

With the first two, the copy took 10.1 s and not 16.7, in one run each on a crowded machine. The second run also met cheaper page faults.

Later profiles, of three million devices under TLS, found more.

| Waste | Change | Evidence |
| --- | --- | --- |
| When a read ended inside a TLS record, Netty grew its buffer with new memory from the system, and soon gave that back | Reads are joined in the node's kept buffers. BoringSSL needs no joining | It was 2.6 of the joiner's loop's 11.5 s, and is gone from its profile |
| The source's scan loaded only a bucket's first line ahead, and not its overflow lines or small leaves | It follows both, in windows of up to 128 rows | Three tables took 146 to 280 ns a row, and not 211 to 358. Three passes each, together with the next row |
| A table that outgrew the stock of huge pages got small pages, for good | It gets a huge page, and takes the fault itself | 95% of the process lay in huge pages, and not 73% |
| The source sent one part in each pass, so a busy loop gave the copy a quarter of its time | Up to four parts in a pass | Not timed alone |
| A part was copied once more on each side than it need be | The joiner reads into one array, and the source makes one copy less | Not timed alone |

### Ten million devices

On a quiet machine, with nine nodes of three cores, TLS and 60,000 transactions a second, a killed follower was ready 10.5 s after its start. The aim is 8 s. That is one run of `bench measure rejoin` on 4ba22eee.
It listened after about 2 s, began to copy 1 s later, and copied for 7.4 s. Over the whole time its loop was 52% busy, and each applier 34%. The wave's p99 was 10.4 ms.

One run with the start cache, on a host that stalled, took 13.6 s, of which the copy was 10.4. The joiner used 32 s of processor time: 8 on its loop, 10 on its appliers, and at least 5 in its compilers. So on three cores **its own work is the limit**.

### Fifty million devices

Three seats with `--memory 16g` held them in 13.7 GiB of tables, against a limit of 14.2. The largest process reached 15,411 MiB. A follower was killed under 20,000 transactions a second.
It was ready 217 s after its start, where the aim is 40. No call failed, and `verify` found the nodes the same. That is one run, with a profiler attached, on eight crowded cores.

On a quiet machine cfc82b9d took **33.1 s** under 60,000 a second, in one run, and the largest process reached 16,183 MiB.

Most of the 217 s was the machine's. It gives free memory back to its host, and a plain program touched new huge pages there at 190 MB a second. The joiner's faults seem to have run one at a time, since mapping a chunk waits for them.
The copy's own work was 41 s on the source's loop, 52 s on the joiner's two appliers together, and about 25 s on its loop. So with three seats **the source's one thread is the next limit**, and 38% of its time goes to loading rows ahead.
Scanning on the source's idle helpers is the next step, and is not built. Copying the tables' memory as it lies would need a record of every store to it, and would copy damage along.

### Reading a part on several threads

A part is now up to four runs of consecutive slices (`CopyRun`), which the loop and its helpers read side by side. The last run goes on until it is full, so a part always makes progress. A run that fills early ends the part, and the later ones are dropped.
The cursor and the content have their old form, so a joiner of any release can take them. A follower only lends its tables for reading, and its workers serve reads meanwhile. Before, they stood still for every part.

At first the loop slept until the helpers were done (bf11db52f). On crowded cores three million devices then took 23.6 s, of which the reading was 1.6 s of processor time, probably because each part waited for two wake-ups.
The loop now ends its pass, and then takes the runs that no helper has begun.

**It has shown no gain.** Three nodes with TLS and their driver shared eight cores with other work, under 30,000 a second over three million devices. Each build restarted a follower three times, and the builds ran one after the other.

| | 0.7.0 | Now |
| --- | --- | --- |
| Ready, s | 5.8, 6.4, 4.3 | 6.8, 6.6, 6.3 |
| The copy, s | 3.9, 4.4, 2.3 | 5.1, 5.0, 4.4 |
| The joiner's processor time, s | 15.4, 16.8, 12.7 | 15.3, 16.6, 16.6 |
| The wave's p99 in the worst second, ms | 26, 18, 26 | 19, 14, 17 |

The source's loop was under a third busy in five of the six, so its scan was not the limit there. Whether the joiner, the pacing or one part for each pass held the copy back is not known.
Beside the source's own warm-up, three more restarts took 6.7, 6.3 and 11.3 s. Reads during a copy, and larger tables, were not timed.

A profile of the joiner in the run of 23.6 s gave its appliers 3.4 s. Growing the hash index was a tenth of that, which sending each table's size first would save. Its compilers took 7.5 s, and its start 1.5 s.
In another run, reviewing its memory in every pass was 7% of its loop. That is now done every 20 ms, and when a copy begins or ends.

## Losing a zone

`bench measure zone-loss` ran once, with three nodes and three million indexed connections at 30,000 a second, on eight crowded cores. The devices were back after 16.1 s and seen after 17.5 s, with no gap and no wrong answer.
With ten million at 20,000 a second, on such cores again, they were back after 70.6 s and seen after 71.7 s, with no gap and no wrong answer. The aim is 25 s.

We had expected the sweep of the dead brokers' leases to be the limit, but it was under 2% of the lock manager's profile, since a device that returns replaces its own rows.
The index was the largest part. Its entries share a long prefix, so a search of an inner node compares whole separators, each a cache miss of its own (`TreeNode.settleChild`, 8%).
Loading the tied separators of a whole batch together (e2b7c954) was tried, and taken out. An insert into such a tree took 1.19 to 1.72 µs with it, and 1.07 to 1.70 without, in three alternating runs of six million.

### The second attempt at a lost zone

On a quiet machine, with nine nodes of three cores, TLS and 60,000 a second, cfc82b9d had ten million devices back after 32.4 s and seen after 33.3 s, in one run.

**The floor.** A third of the devices make 4.2 million calls, and the wave adds 1.4 million in the 23.5 s that the failover and the watches leave. That is 240,000 a second, or 12.5 µs of the lock manager's three cores for each. It managed 192,000.
At its best rate with no index, about 450,000, they would be seen after 12 s.

The lock manager is the bottleneck: it used 2.8 cores, a follower 1.3 to 1.4, and the driver 1.8. In a profile of its workers, searching the index ahead was 19%, more than half of it for tied separators, and changing the index 10%.

The index's changes were timed on one thread that replaces rows in batches of 32, in a table of eight million rows (five million in the second figure) with 100,000 skewed values. All variants ran in turn in one process, on a crowded machine. Each figure is the median of 40 rounds.

| Change, each on top of the last | µs for a delete and a put |
| --- | --- |
| None | 5.28, 4.95 |
| All searches of a batch halve their tied separators in step (4519127b) | 4.14, 4.04 |
| An entry that is leaving is found by its row's address, and the real write starts from the range that the prefetch had reached (6f0baad3) | 3.90, 3.89. In a third run it gained only 1% |
| A node's later entries are loaded before the ties are counted (e5b630f2). Taken out | 3.94 at five million |
| Instead, ties in a leaf are halved down to one row and not six. Not kept | 4.20 against 4.22, with a profiler attached |

The first try had loaded only the first six tied separators, whereas a search begins in the middle. Its benchmark also had no skew, and so no long runs of ties.

Each large lease that ended walked the whole heap by itself, with the workers stopped. With 250 brokers a lost zone would have cost 83 walks. Leases that end together now share one (`LeaseWalk`). In `LeaseRowIndexTest`, forty leases are emptied in 746 steps, and not 2,800.
Listing rows still stops the workers for roughly a sixth of the time while a sweep lasts, by a profile on crowded cores. Slowing the sweep under overload was tried only by a switch, since rows of ended leases could then pile up.

These are single runs at ten million on nine nodes. Those of the new code had probes added, and ended before the tables were audited. An audited run with 1.5 million devices and 45 brokers found nothing wrong.

| Build | Returning calls that the driver keeps open | Back, s | Seen, s | Cores' wait for the host, s |
| --- | --- | --- | --- | --- |
| cfc82b9d, in another benchmark | 4,096 | 32.4 | 33.3 | 17 |
| a77e5e96 | 4,096, the default | 26.0 | **26.7** | 1 |
| a77e5e96 | 16,384 | 23.0 | 23.8 | 1 |
| The same changes, with the sweep slowed to a step in 20 ms | 16,384 | 31.1 | 32.1 | 91 |

Three more runs were cut off by time limits, two of them on a host that stalled badly.

**The aim is missed by 1.7 s at the default settings.** The third row meets it, but its gain is the driver's. The product's changes were not timed apart here.
About 200,000 returning calls pass in a second until the dead brokers' leases end. The rate then falls to 70,000 for a moment, and stays at 150,000 to 190,000. So the sweep now costs two to four seconds, and is the next limit.
The dip is probably code being compiled again, since the drill ends no lease. That was not checked.

### Where the other two stand

On a77e5e96, in one run each, the first commit after a power cut came 5.1 s after the kill, and every device was back after 16.5 s. The cores waited 17 s for the host.
A restarted node with ten million devices was ready after 10.4 s, and had used 24.6 s of processor time. On three cores that alone takes 8.2 s, so the aim of 8 needs less work, and not only more overlap.
