# Disk commits by the batch

> **Overturned in part.** Under a heavy memory load, small batches [keep a beat again](disk-beat.md).

## The problem

Three nodes made 19,000 to 32,000 disk commits a second. Each had an entry of Raft, and eight writes of the table store on every node: its outbox row twice, its outcome three times, two rows of the change log, and the row itself. A beat of 20 ms was most of a light commit's time.

## The design

- **One entry holds up to 64 KiB of commits**, from feature level 7. A lone or larger one keeps the old form.
- **Disk indexes count commits.** An entry's first has the entry's index, plus the commits that earlier batches had beyond one each. So versions, cursors, watches, the change log and continuous backups are unchanged.
  Two places still need the entry's own index: where a resumed copy goes back to, and what a full backup must reach.
- **The outbox has one row for a batch**, which goes with its last commit. A batch may be settled in part.
- **Outcomes share pages of 8 KiB.** A page is written again when some of it is confirmed. Otherwise a restart would bring those back on one node alone.
- **A batch is published in one stop of the workers, but with a record for each commit.** Each needs its own position.
- **The beat** is one rule: a commit is proposed at once, unless an entry is still being flushed. It then waits at most 1 ms. `CommitChains` and the disk's `Pacer` are gone.
- **A commit of disk rows alone waits only for the last publish** to commit, and not for other memory writes. That can save a round trip.

A count in the low bits of the entry's index would need no stored state. It was not built, since clients compare indexes from before and after an upgrade.

## The result

Three nodes with two workers each and their client shared ten cores. The old and the new took turns, three times. **The three new clusters ran side by side on one disk, and the old one ran alone**, which favours the old. Puts had 400 bytes and 500,000 keys. No answer was wrong, and no call failed.

| Commits a second | Puts, 4,096 open | One row, 1,000 open | Puts, one open |
| --- | --- | --- | --- |
| 44efec17 | 30,800, 31,500, 32,400 | 906, 921, 1,075 | 886, 667, 862 |
| [Chains](busy-disk-rows.md) and the beat, with an entry for each commit | 26,900, 25,300, 24,800 | 61,300, 56,200, 54,700 | 428, 422, 535 |
| And batches | 30,800, 31,300, 28,000 | 70,100, 62,200, 71,900 | 559, 393, 611 |
| And room for 4,096 commits in the disk log, not 1,024 | 39,300, 40,700, 37,800 | 68,400, 63,100, 67,600 | 476, 319, 534 |

The last three rows are one trial build with two switches, which also had a lane of credit for disk writes. Batches alone gain 13 to 24% for puts. They take the lock manager from 99 to 111 µs for a put down to 78 to 88, and from about 50 µs for a write of the busy row down to 31.

**The target of 100,000 puts a second is missed.** The guess that the entries were the limit was wrong: they fell from 25,000 a second to 600, and the rate rose by a fifth. The loop still takes about 17 µs for each put, and RocksDB's flushes and merges take more. In a profile on crowded cores no function of the loop had over 5% of it.

**A lone writer was slower in these runs.** The other two clusters were flushing and merging on the same disk, so that is the likely cause, but it was not run alone.

## The beat

In the simulator, with flushes of up to 1 ms and 300 commits a second, the slowest commit takes under 8 ms, where the test used to allow 40. It was not timed on real nodes, or across zones.

Nearly every such commit now has a flush of its own: about 280 a second, against 60. With an urgent entry for each publish, a follower in `WakeUpsTest` woke 1,318 times a second. So a publish keeps to the memory log's beat, and it wakes up to 961 times, against under 950 before. A beat of 2 ms did not bring that under 950.

## What the open calls waited for

With 4,096 calls open, each waited about 100 ms, and no thread seemed full. There were three causes. The tables' writer [stood still for each flush](writing-once.md). The disk log had room for only about 2,700 such puts, so the others ran twice, and it now has room for 8,192 small commits. And the loop was in fact the limit, once collections are counted.

These runs had a quiet machine of 32 cores, three nodes with two workers each, and one disk. The new build also had the second column family and [the tape](recent-writes.md). The three were not timed apart.

| Puts of 400 B, 4,096 open | A second | The lock manager, µs | Its loop, µs | Bytes written |
| --- | --- | --- | --- | --- |
| 44efec17 | 34,800, 39,200, 37,300 | 101, 86, 84 | 24, 21, 21 | 5,300 to 5,500 |
| New | 65,600, 69,200, 64,300 | 49, 50 | 12.5, 11.7 | 3,500 to 3,900 |

**The target of 100,000 is still missed.** The loop runs for 82% of the time, and collections stop it for 12% more: about 11 young ones of 9 ms in a second, and a full one of 60 ms in three.

A trial build that also wrote [the log once](writing-once.md), loaded the rows of small commits ahead and copied a batch less often made 71,700, 80,700 and 75,900 a second. The last two changes are not in the product yet.

**A lone writer is slower than on 44efec17.** Alone on a new cluster it made 396, 555 and 449 commits a second, against 521, 614 and 602. The cause is not known.
It has shown only on real disks, so no test is expected to fail. `twinlog bench features --nodes 3 --storage disk` times one write after another, on either build.

## What is left

- The loop needs 8 µs a put. It spends 38% on publishing, 21% on applying the disk log, 10% on proposing and 8% on answers. All of that is for each commit, and most of it is waiting for memory.
  The next steps are one row of the change log for a batch, and letting each worker release its own locks and answer its own calls.
- A commit is still copied several times on its way, and the copies outlive a young collection.
