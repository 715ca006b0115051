# What a version means

## The problem

A disk commit gets its position when it is published, after its flush. The disks learn that position with the next flush. A reset between the two erases it, and moves the commit to the end of its epoch, though its writer and its watchers may have had the first version. Two bugs came of that.

- [A new watch got a gap](bugs/a-new-watch-repeats-a-moved-commit.md), 33 times in 71 resets under load. It had only a version, say 3.17, and two runs leave the same disks: in one the commit was published at 17, and in the other a memory write took 17 and the commit never was.
- [A moved commit outranked later writes](bugs/a-moved-commit-outranks-later-writes.md), though the manual offered every version for fencing.

## The decision

A version stays a place in the memory log, and only the epoch and the position take part in comparisons. Wherever it is known, it also carries the same place in the other log, its *counterpart*.

| Version | Its position | Its counterpart | Use |
| --- | --- | --- | --- |
| Exact | Its place in the serial order | The last disk commit that was published by then | A watch knows which moved commits came before its start |
| A bound | The end of the epoch, plus its disk index | The earliest position that it can have had | That is its fencing token |

- **The counterpart is part of `Version`**, and not a type of its own. So a Java program that hands a result's or an event's version to a new watch is mended with no change. As text it is a third number, in a field of its own, since programs split `version` at its one dot.
- **Every answer has it**, from protocol version 6. A batch of answers lies between two publishes, so one number serves all of it. It adds one to five bytes to an answer.
- **A watch's cursors are made in the client**, from the disk indexes that changes and the start of a watch already had. So they work at feature level 6 too. The price is that they are exact only for the rows that were watched.
- **The earliest position** is one above the memory log's committed position when the commit entered the disk log. The commit held all its locks by then, so earlier writes of its rows are below that, and it was published no sooner, so later writes are above it. Moved commits get rising ones in the order of the disk log.

Release 0.9 changed two of these. [A bound has no token](bugs/a-moved-commit-outranks-later-writes.md#no-number-is-right), and [nodes give watches their cursors](bugs/a-watch-repeats-a-commit-from-before-its-start.md).

## Why a bound has two numbers

No one number is right for both uses of a lost position. A mirror, a watch or a restore that has reached a write's version must have the write, which needs a number that is not too low. A fence needs one that is not too high. `version()` stays the upper one, because every record of 0.7.0 has that.

## When commits go by the batch

Nothing here depends on one entry for each commit. It needs only a number that grows with each disk commit, in the order of their publishes. Today that is the disk index, and the manual calls it opaque. With batches it becomes a count of commits that starts above the last disk index.
Writers of one row within a batch get rising earliest positions by the rule above, so their tokens keep their order.

## Options that were not built

These were judged on paper.

| Option | Why not |
| --- | --- |
| Answer the writer only once the commit is settled | Every disk write waits for a second flush. Watchers and readers still see the first position |
| Also hold changes back from watches until then | A hung disk would keep an acknowledged revocation from the brokers. And a listing's version is still in doubt, so the gap must stay for any version in that window |
| Hold the publish back too | The position would be taken before a flush, and every memory write would wait for it |
| Reserve a position far ahead, and jump there at the publish | This does give one version with no wait. But memory writes must never reach a reserved position, and they go on while disks hang. Room for 2<sup>24</sup> of them lasts under a minute at 300,000 a second, and room for 2<sup>32</sup> uses up an epoch in 41 days at 300 disk writes a second. Every lease's id and every answer would grow too |
| Let the low bits of every position count the publishes | It places a version exactly, but the commit still has two. It has the same cost in bytes |
| Reserve once for each batch, with room that follows the rate of writes | It uses the positions up more slowly, but a hung disk still lets memory writes overrun the room. They must then stop, or take versions above a commit that they do not see |
| Take the position before the flush, and make readers of those rows wait | It gives one true version. But admitting a device would wait for the flush of a change to its user, and for as long as the disks hang |
| Answer a moved commit with its earliest position alone | A mirror that stopped just above that would claim a write that it lacks |
| Give a new watch every moved commit, with no gap | It repeats changes in silence |

## What was measured

| Run | Without cursors | With them |
| --- | --- | --- |
| `RecordedWatchesTest`, once its checker excused nothing | 25 of 60 seeds failed | 0 of 300 |
| Three processes, killed together eight times under six HTTP writers. Watches began at the last three answers of each epoch | 5 gaps in 24, from `version` | 24 of 24 exact, from `cursor` |
| `twinlog faults` on five nodes, in two runs with 27 resets | not run | 681 starts and 95,705 changes, with no gap |
| Three seats and a replica under 96 random faults, with 12 resets | 1 gap in 61 starts from plain versions | No gap in 713 starts, of which 27 lay among moved commits |

Tokens were tried with 16 HTTP writers of 12 rows, through a replica that outlived 13 resets. Of 10,998 answers, 69 were bounds. Each had a token, and the tokens of every row rose.

The whole of 0.8 was compared with 0.7.0 on three nodes of a busy machine, in four alternating rounds after two for warming up. The rounds differ by more than the releases do.

| Transaction | All nodes' CPU, 0.7.0 | Now | Bytes to the client, 0.7.0 | Now |
| --- | --- | --- | --- | --- |
| One memory put | 5.9 to 13.2 µs | 6.0 to 16.2 µs | 9 | 10 |
| Four memory puts, watched | 14.9 to 19.3 µs | 16.8 to 19.1 µs | 99 | 100 |
| One disk put | 107 to 162 µs | 102 to 142 µs | 9 | 12 |

An HTTP answer's `cursor` added 28 bytes to 59.

One fault run on a crowded machine failed three calls of the wave as `overloaded`, behind 58 to 103 waiters for one lock. Each call's 30 s had spanned two outages of 8 to 12 s. That was read from the run's log, and not repeated.

## What is left

A *plain* version from the last moment of an epoch still gets the gap. The two runs above leave the same disks and send the same request, and one needs the commit while the other must not get it. Only more bits in the request can tell them apart, which is what a cursor is.
That argument holds for every version that 0.7.0 gave out, and for as long as positions count writes one by one. It does not show that no fix exists, since the position itself could carry those bits, as in the fifth option above.
Up to 50,000 commits can be unsettled, so that takes 16 bits of each position. A lease's id is a position, and an epoch would hold 65,536 times fewer writes. The gap therefore stays as [an open bug](bugs/a-plain-version-gets-a-gap-at-a-reset.md).
A restore to such a version is refused for the same reason, with the two points that it can give.

A read of the change log [could stop between the two versions](bugs/a-backup-passes-a-moved-commit.md), and no longer does. A mirror lists again at a reset, so it has the write before it passes either.
