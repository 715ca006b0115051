# Queries and watches by topic

## The problem

To find the 150 rows that match `acme/+/alarm`, an application downloaded the 150,000 under `acme/`, with their payloads. The reverse, the stored filters that match one topic, had no better way than the whole table.
The target was 2 ms for up to 150 results among a million rows.

## Skipping

| option | verdict |
| --- | --- |
| A trie of levels, as a new kind of index | Not built. It needs its own storage, copies, checksums and locks, and the sorted keys are a trie already |
| A series of plain scans, made by the step | Not built. On disk each jump would be a fetch and a new run of the program, and each would lock a range, of which a transaction may have 1,000 |
| For the reverse, look up every filter that could match | Not built. A topic of n levels has about 3 × 2ⁿ |
| A sieve below the locks, which lets a source leave out rows | Chosen |

`TopicMatcher` is an automaton over bytes, in two kinds: the topics of a filter, and the filters of a topic. From a key that does not match, `Sieve` keeps the longest start that a further match can share, and adds the bytes that must follow. So one piece of code skips for both conditions, in both directions, and at any column of the order.
Working on bytes avoids a trap of working on levels: `a!` and `a.` sort between `a` and `a/`, so the keys under one level's name are not together with it.

The sieve decides no result. Every row that a source gives is still tested by the whole condition. A source also gives each row that it lands on, which bounds a page's work and gives it a position to go on from.
Locks did not change: a scan locks from its start to the last row that it saw. The filter's literal start narrows that range. For disk tables the sieve travels with the fetch, to RocksDB's iterator, a helper or a replica's seat.

**A wrong guess.** Recent disk writes lie over the store's rows, and were at first not sifted, since they seemed few and short-lived. In the simulator, 30 s after a load of 15,000 rows, a page found 3 of its 50 matches before it had tested its quota. They are now sifted too.
Each layer then has a landing of its own in a gap, and the layers differ between nodes. The merged rows are therefore sifted once more, so that an interactive transaction's check sees the same end of a page. A recent delete of a landing can still move that end, which costs a retry.

## What it measures

`TopicTimings` checks each answer's size. Both runs had three nodes and the client on eight cores of a 32-core host with a load average of 56 to 77, and none was made on a quiet machine. Cells are p50 / p99 in ms.

| among a million rows | memory, run 1 | run 2 | disk, run 1 | run 2 |
| --- | --- | --- | --- | --- |
| A plain scan of 150 | | 0.58 / 5.9 | | 0.89 / 7.4 |
| 150 topics, one for each name at a `+` | 2.66 / 11.8 | 2.22 / 14.5 | 5.01 / 9.1 | 6.35 / 15.6 |
| Descending | 2.19 / 6.6 | 1.35 / 9.7 | 5.47 / 12.0 | 8.99 / 23.6 |
| By an index | 2.02 / 6.8 | 1.73 / 14.4 | 6.05 / 13.2 | 4.98 / 13.6 |
| The 2 filters of a topic | 0.46 / 2.1 | 0.38 / 4.4 | | 0.74 / 7.0 |
| By an index | 0.65 / 2.3 | 0.34 / 3.9 | | 0.68 / 5.1 |

The reverse meets the target with 2 results, and was not timed with 150. Memory is near it: the quickest tenth took 0.95 to 1.28 ms. **Disk misses it**, and its quickest tenth took 3.4 to 5.8 ms.
Each result there takes two seeks, one to learn the next name and one to reach its match. If those are the cost, each takes 13 µs or more. Smaller blocks, or a cache of landings, are untried.
One `perf` profile of 6 s, on a shared host at a median of 4.9 ms, had 60% of the node's CPU in the thread that reads the store, and 23% in the loop. RocksDB's library had 37%, and is stripped of its symbols.
Repeating only seven filters was no quicker. That does not rule out misses, since their 2,100 blocks of 16 KiB are about as large as the block cache.
Between the runs a sifted fetch's first read grew from 32 rows to 512, which saves a second read. The noise hides any gain.
The time is RocksDB's, which the simulator lacks, so no test is expected to fail. `java -cp 'lib/*:tools/*' io.twinlog.measure.TopicTimings SEAT_ADDRESS` shows it.

## On real nodes

Three nodes took 22,795 writes while the lock manager was killed, and then all of them. 2,325 skipping scans each equalled a plain scan in the same transaction. Eight copies made by `listAndWatch` ended exact, with no change that did not follow from the row held.
A watch of two memory tables got 12,592 transactions, each whole and in order, and one reset. Against a node of 0.7.0, the four new requests were refused at once, by name.

## Beside the brokers' rules

The brokers' `TopicFilter` stays. It says whether one filter covers or overlaps another, which the store never asks. The two share the rules for wildcards, in `Topics`.

## Chosen columns

The columns that are left out travel as nulls, and the page names the chosen slots. So rows keep one layout, and redaction and the records of keyed requests needed nothing new. The list of slots lets a `Row` refuse a column that was not read, where a null would be a wrong answer.

## Watches

- **A beginning** is matched on the node, in a sorted map of the watched starts. A write costs a look-up for each start that is near its key, and not one for each watch.
- **Wildcards** are matched in the client. On the node, each write would be tested against each filter, which is the product of two sizes. The cost is that `+/alarm` brings a Java client the whole table's changes.
- **Several memory tables** are merged in the client, from one subscription for each. That reuses all that a subscription knows of drops, gaps and moving between nodes. Its cost is the wait for a quiet table's progress, up to 100 ms. One stream from the node would remove that wait, and was not built.
- **The present rows** are listed in pages, and the watch then starts at the first page's version. A change is dropped if its row's page had it. That holds one key for each page. Building a copy first, as a mirror does, would hold every row in the heap of a node that serves HTTP.
  It needs an order to find a key's page, so a whole unordered table is refused. The rows have a listener of their own, since a new kind of `WatchEvent` would break users' exhaustive switches.

## Old nodes

A node of 0.7 would take the new tags for a malformed message. The client looks for them only on a connection below version 6, and refuses the call itself.
