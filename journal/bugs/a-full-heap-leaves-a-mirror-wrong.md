# A heap that was full for a moment left a mirror wrong for good

**Found by** an independent test of the clients.

**How it showed.** One of the application's threads ran out of heap and recovered. The mirror then lacked rows while it said that it was current, or refused look-ups for ever.

**Cause.** The client's threads reported the error and went on, without the rest of a batch or of the bytes that they had read. Chains of timers that each set the next were broken.

**Fix.** An error while reading ends the connection. A watch moves on only once its listener has the batch, and reports a gap if it cannot decode one. A mirror whose work was cut short stops advancing and starts a new feed. A new call or look-up restarts a timer that was lost. [Single calls](an-answer-meets-a-full-heap.md) were mended later.

**Test.** `FullHeapTest`.

**Cost.** Nothing.
