# Real power cuts under the redo log

## The question

A small disk commit is now [one write and one flush](redo-log.md) of a file that never grows, and RocksDB takes the row later, with no flush. Does every acknowledged commit survive when all three seats lose their unsynced writes at once?
And does every node take what is left for a torn tail, and not for damage?

One machine cannot answer that, since killing a process leaves the page cache. The smallest cluster that can is three machines for the seats, and one that keeps the record.

## The run

Build f2dbfbdd ran on three virtual machines of two cores, for 400 s. All three lost power together eleven times, once only 4 s after their start, and two lost it once more alone.
After about half of the cuts the count in `/dev/shm` was removed, as a reboot does. After the others it stayed, and would have condemned a disk that had lost a flush. For the last four cuts the disks were limited to 1,500 operations a second, so that more writes were under way.

| record | size | result |
| --- | --- | --- |
| 16 HTTP callers each insert a row of 8 B to 720 KB, and add to a counter in the same transaction | 137,596 acknowledged, 280 MB | None lost or changed, and no refused one applied. Every counter equals its caller's rows. 87 calls with no answer had committed |
| `twinlog faults --connect`: the wave | 410,114 transactions | None wrong, none failed |
| Its history | 65,582 transactions | No anomaly |
| `twinlog verify` | 243,309 rows and entries | The same on all three |

No node took its disk for damaged or old, and none needed an operator.

A control file was appended to without `fsync`. It came back empty after every cut but one. That was the cut after the disks had been limited, and limiting them seems to have written the file out.

**Not shown.** These disks never tear a block of 4 KiB, so only `RedoLogTest` covers torn sectors. The fault log marked every seat as down for the whole run, so a reset without a cause would have passed. There were eleven resets, as many as cuts of all three.

## With the change log

The [change log](change-log.md) came later, and is written with the rows. Does a watch that resumes after real power cuts get every acknowledged commit once, and does a continuous backup hold them all? The same three seats and one recorder answer that.

Build 6f6638e8 ran for 190 s, with the same HTTP callers and no wave. All three seats lost power together eight times, and two lost it once more alone. The control file came back empty every time. No node gave up its disk or needed an operator.

| record | result |
| --- | --- |
| 26,207 acknowledged inserts, 840 refused and 112 unanswered | None was lost or changed, and no refused one was applied. 51 unanswered ones had committed. Every counter was right |
| An HTTP watch of both tables, opened again after each cut | Each of the 26,258 commits came once, with no gap |
| The same for one table | Each came once, but **one of the eight resets brought a needless gap**. That is [a known bug](bugs/a-new-watch-repeats-a-moved-commit.md) |
| `backup --follow`, running throughout | The table that was restored from it equalled the live one |
| `twinlog verify` | The same on all three |
