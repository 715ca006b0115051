# A lane of credit for disk writes

## The problem

A session's calls are taken in order. While many waited for the disk, `DiskBacklog` took no more, so [a hung disk held up the client's memory calls](bugs/memory-calls-wait-behind-a-hung-disks-backlog.md). It also kept the disk log's room at 1,024 commits: with 4,096, the commits on a hung disk filled the client's whole window, and its memory call was never sent.

## The design

- The client knows from a program and the schema whether a call may write a disk table. Such calls take at most three quarters of its window, and wait in a queue that others pass.
- The node grants bytes of them *beyond a call's number*. So the two sides need not agree on which calls are in the lane, and an answer frees its call's credit without a word.
- The grant is the client's share, less the size of its writes that wait for the disk. Calls that wait for a lock do not count, so one locked row stops no other write.
- All clients together get half of the room for waiting calls. One gets at least 64 KiB, and at most an eighth of the room, or a quarter of that while waits are long.

## What was tried

| Option | Result in the simulator |
| --- | --- |
| The client's three quarters alone | The node still held calls back, and the memory call timed out |
| That, and a node that never holds back for writes | 16,000 writes to a slow disk met refusals |
| Credit by the calls' own size, and no holding back | Calls of 1,000 rows hold many times their size, and met refusals on a slow disk |
| Credit by all that they hold, with their locks | A miss behind 2,000 small writes on a hung disk was no longer refused at once |
| Credit by their own size, and holding back as the last resort | Calls of 1,000 new rows hold up to 25 times their size while they wait, and some ran out of time on a slow disk |
| **The same, but a call that holds over 8 KiB counts for that too** | Chosen |

So `DiskBacklog` is not deleted. It still holds back calls that miss the cache, which no client can foresee, and a burst of wide writes.

## What it gains by itself

Room for 4,096 commits took puts from between 28,000 and 31,300 a second to between 37,800 and 40,700, in the runs of [the batches](disk-batches.md#the-result).
