# Full links carried two thirds of what they could

- **Found by** other seeds of `FlowTest`. After a pause, 16 of the first 32 failed: most carried 1,521 to 2,028 where 2,180 is expected, and some kept a long queue.
  The pause was not the cause. Without one, 20 of 32 failed too.
- **Cause.** Relayed entries should be 16 KiB, but an entry is cut only between a worker's batches. When calls waited for the window, each batch had 64 KiB. A relay took 114 ms to pass one on,
  and the window, which had been measured on smaller entries, held five of them for eight relays. The rest stood idle, and the low rate confirmed the small window.
  The long queues had another cause: entries that had waited for one late relay committed in a burst, which passed for a faster link.
- **Fix.** A batch ends at the size that the links want (`Runner.isBatchFull`). A commit shows no higher rate than that at which its entries were proposed (`FlowControl.measure`).
  The window holds 4/3 of the quickest commit plus 16 ms, where it held twice that commit plus 16 ms.
- **Test.** `FlowTest.fullLinksAreFullAgainAfterAPauseAndTheirQueueIsShort`, on five seeds, of which four failed before.
- **Cost.** On a long path the window grows more slowly. Real links were not measured.

| in the simulator | carried in 10 s, of 7,900 | longest queue, entries | seeds that fail, with no pause |
| --- | --- | --- | --- |
| Before | From 5,655 | Up to 30 or more | 20 of 32 |
| Small batches alone | 7,704 to 7,752 | 19 to 24 | 15 of 16 |
| And no bursts | 7,700 to 7,748 | 17 to 20 | 4 of 16 |
| **And the smaller window** | 7,644 to 7,732 | 13 to 16 | 0 of 56, and 0 of 56 with the pause |
