# A busy disk row

## The problem

A disk commit held its locks through a flush and a publish, and the next writer then waited for that publish to commit. So one row took 460 to 890 commits a second, and at most 50 with flushes of 20 ms. Its callers [ran out of time](bugs/a-busy-disk-row-makes-calls-late.md).

## The design

A commit takes its last lock and its *turn* in the disk log in one step. From then on nothing can abort it but the end of its registration, which ends every later turn too. So it *passes on* its locks: it keeps them, and a later one-shot writer may take them as well. The literature calls this controlled lock violation.

- **A first run sees only published rows.** If it would write a row that was passed on, it runs again and looks through the locks, which carry their owners' writes (`ChainView`). So a call that meets no chain pays nothing, and one that writes nothing never waits for a flush.
- **A run sees whole commits.** It sees all those with a turn when it began. If it meets a newer one it runs again. If it meets one that it cannot see into, it gives up its locks and waits as before. That is a scan over written rows, a commit of over 256 locks, a keyed request's record, or the store's own work.
- **A run that then writes nothing still takes a turn**, with no entry. It is answered at the position of the publish before it. That covers a failed condition.
- **A row has one exclusive lock in the tree.** Each successor's replaces its predecessor's, so a chain of thousands costs no search.
- **A chain ends where a memory write waits**, since that takes no place in the line.
- **The loop puts the turns in order**, since workers hand them over at different times.

## Versions

A reset moves an unsettled commit to the end of its epoch. Before, a row's next writer always followed its predecessor's settlement in the disk log, so [no moved commit outranked a later write](mixed-commits.md#the-version-of-a-commit-that-a-reset-overtakes). In a chain it cannot.
So a commit that has shared a lock is answered only once it is settled. Without that wait, 6 of the 32 cases of `ChainedCommitsTest.theOrderAndTheTokensOutlast` fail. It costs one more flush of latency, and no rate while enough calls are open.

Watchers [must wait too](bugs/a-moved-chain-and-its-watcher-disagree.md), which was missed at first.

A new lock manager cannot tell which commits were chained. It has a resent call wait for its settlement unless the outbox holds no other. Release 0.7 would not, so chains begin at feature level 7.

## The result

On three nodes one row takes 55,000 to 61,000 commits a second with chains and the short beat, and 62,000 to 72,000 with [batches](disk-batches.md#the-result) too. 44efec17 took 906 to 1,075. With flushes of up to 20 ms it takes over 10,000 in the simulator, which was not tried on real nodes.

## A line that never went

One keyed or interactive writer in each 200 ms cut a chain of 900 callers from over 41,000 a second to 11,000. Such a writer waits with a place in the row's line, so later calls line up behind it.
Each was woken only when the one before it had its turn, which took a pass of the worker, and each looked at the whole line. New calls joined as fast as it moved, so the line stayed for good.

Now a commit that passes on its locks wakes all of its worker's one-shot calls in that line, in their order, and they run before any new call. The same load then made 57,000 to 71,000 a second beside keyed calls, 58,000 to 73,000 beside interactive ones, and 66,000 to 87,000 alone, in one run on shared cores.
A line whose calls alternate between workers still moves one call at a time. That was not timed.

## Options that were not built

These were judged on paper.

| Option | Why not |
| --- | --- |
| Chains only within one batch | A row would stand still during each flush. The log's order already makes a later entry depend on an earlier one |
| Merge the writes of a chain into one | Watchers and backups must get each, under its own version |
| A table of unpublished rows beside the locks | Every disk commit would fill it, and most meet no successor |
| Every run looks through the locks at once | It saves a chained call one run, but a call that writes nothing would wait for hung disks |
| A failed condition waits for the row's release, and runs again | Each would stop the chain for a flush |
