# A busy row is held only from its step to the commit

**Result.** Calls with four disk reads, of which half add to one counter, run about an eighth faster on three cores. Calls that do little else than change one row gain nothing.

## The problem

A worker kept its latches through a group of eight calls. With a counter in half of them it held that latch nearly all the time that it ran calls, so the workers took turns. The shape `four-reads-counter` made 58% of `four-reads`.
The loser also threw an exception, undid its writes and ran again from its first step.

## The options

One node of three crowded cores ran flat out, and changed between the variants every 120 ms. A figure is the median ratio to the old rule, of three or four rounds, and is good to about 5%.

| | `four-reads-counter` | `all-count` | `one-key` |
| --- | --- | --- | --- |
| Wait a few microseconds for the latch, before undoing | 0.98 | 1.04 | 1.02 |
| **That, and a group of one call while latches are often met** | **1.12** | **1.00** | **0.97** |
| Wait far longer, and make the whole batch one group | 0.91 | 0.95 | 0.68 |

Only the second was committed. A group of one without the wait was not tried.

Waiting while it holds latches cannot deadlock a worker, since each group has a fixed patience. After that it is undone as before.

## What limits it now

Where every call changes the row, its bucket, the row and the log's position pass from core to core for each call, which takes as long as the call. Only running such calls on one thread would end that.

Longer groups for the wave, which has no busy row, gave 1.03, 1.00 and 0.97 for 16, 32 and 64 calls, each within 4%. So eight stays.
