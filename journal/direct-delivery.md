# Direct delivery across zones

**Result.** With round trips of 3.4 ms, the median memory commit at 60,000 a second fell from 16.0 to 16.6 ms to 10.6 to 11.5. **The aim of 8.5 is missed**, and so is that of 11 ms for p99.

## The problem

The network needs 6.8 ms there. Bytes between racks counted eightfold, so the followers took turns as relays from about 10,000 a second.
An entry then went to a relay near the leader, on to one other rack, from there to the third, and on within each.

## The design

The leader sends directly to its own rack and to one follower of each other rack, and to more only if a majority needs them (`RackRoutes`). With nine nodes in three zones
that is four copies, exactly a majority, and two of them cross between zones, as before. Each of those two passes the entry on at once, within its zone.

- **The spares are the relayed followers.** A late follower costs one hop within a zone, since the other zone's three then make up the majority. A fifth direct copy adds half to the bytes between zones.
- **Places do not rotate.** A follower acknowledges in order, so one that was sent an entry directly would still wait for the relay of the entry before.
- **The tail chooses.** A rack's way in is its follower with the least [round trip and recent stalls](link-health.md). Probes measure that, since they treat all alike. Acknowledgements would make whoever is sent the most look the worst.
- **So does a queue.** Probes alone left a follower with a narrow link in its place, and commits in `DeliveryTest` waited for up to 524 ms. Adding each follower's present wait changed nothing, because those behind it wait as long. A wait that is a follower's own now counts twice.
- **More entries are in flight.** A small entry waited while two were on their way, which on a long path is most of the time. It now waits 0.5 ms, or a sixteenth of a commit. On full links the limit of two stays.
  It stays in rotation too. There each entry tries another relay, and when all relays failed, the waits for each added up. Lifting it gained 0.2 ms of median at a round trip of 1 ms, and nothing on loopback.
- **Rotation**, which still [takes over under overload](latency-at-high-rates.md), no longer leads from one other rack to the next.
- It uses only messages that 0.7.0 has, so it needs no feature level.

## What each change gains

Nine nodes of three cores, TLS, 200,000 devices, 60,000 a second and 200 look-ups, with 3.4 ms on every link, inside a zone too. The old build is 72ec2854, and ran three times in turns with a trial build of 604f0323 that changed its setting every 4 s.
A cell has the median second of each run, in ms. No call failed, and no answer was wrong.

| setting | p50 | p99 |
| --- | --- | --- |
| Before | 16.6, 16.1, 16.1 | 25, 23, 22 |
| By rack, two entries in flight | 11.6, 11.0, 10.8 | 16, 14, 14 |
| **By rack, more in flight** | 11.3, 10.8, 10.5 | 17, 15, 13 |
| Also a fifth direct copy | 10.8, 10.6, 10.5 | 16, 15, 13 |
| By rack, more in flight, beats of 1 ms | 11.2, 10.9, 10.2 | 19, 20, 17 |
| The same with beats of 0.5 ms | 10.9, 10.8, 10.0 | 16, 17, 15 |
| Rotation without the second crossing, more in flight | 13.9, 13.8, 13.2 | 22, 19, 17 |

So the routes gain about 5 ms by themselves, and more entries in flight 0.3. The fifth copy gains 0 to 0.5 ms, in a model whose hop within a zone is as long as any, so it was left out.
Shorter beats gain up to 0.5 ms of median and nothing at p99, so [the beat stays](one-beat.md). The heirs were warming up for most of each run, so the runs say nothing of processor time.

Over whole runs, with all those settings mixed, a disk commit's median went from 32 or 33 ms to 21 to 23, and a [look-up's](current-reads.md) from 25 to 29 ms to 9.6 to 10.8.
A look-up waits for no beat and no entry, and is still 3 ms over the floor. So most of what is left lies in the clients, the delaying relays and the threads' wake-ups. It was not broken down.

## The bytes between zones

`--delivery compressed` sends each message of 1 KiB or more to another rack as one block of LZ4. One run each of `bench measure zones --nodes 3 --rate 30000`, on a busy machine, gave 543 bytes a transaction without it and 427 with it.
Those include the brokers' own bytes, which are not compressed. The nodes' processor time was 9.1 and 14.0 s for 100,000, of which some is probably noise. So it is off by default, and **the aim of 200 bytes is missed**.
The leader compresses once for each rack, in Java and on its loop. Leaving out what repeats within a transaction was not tried.

## The first trial gained nothing

A trial build changed its settings every 2 s within one run. Nine nodes of three cores, TLS, 500,000 devices, 60,000 a second, and 3.4 ms on every link. Cells are p50 / p99 in ms.

| setting | memory | disk |
| --- | --- | --- |
| Rotation, two entries in flight | 15.9 / 20.9 | 41 / 55 |
| By rack, two in flight | 15.8 / 20.7 | 41 / 55 |
| By rack, more in flight | 14.0 / 18.6 | 37 / 51 |
| Also beats of 1 ms: by rack; all direct; rotation | 14.1 / 22.7; 14.1 / 23.0; 14.5 / 28.4 | 28 / 43; 28 / 44; 29 / 58 |

The three deliveries cannot truly tie, so the leader must have rotated throughout. Only one rule could make it: any queue of 100 ms counted as proof of a narrow link, for a minute,
and loading the tables on cold code makes such a queue. So the weight of racks was not the only cause, as we had guessed. `NarrowLink` now keeps the finding for 2 s after the overload,
and twice as long each time that the queue comes back. A link that is truly narrow pays with five more short queues in its first minute.

So the table shows what more entries in flight gain by themselves, 1.8 ms, and nothing about routes.

