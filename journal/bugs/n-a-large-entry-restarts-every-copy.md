# An entry larger than the window restarted every copy

- **Found by:** a review, and then shown on three processes.
- **How it showed:** On nodes of `1g` with nearly full tables, a client wrote 15 MB four times a second. A restarted node began its copy again and again, and was not ready until the writes stopped.
- **Cause:** Full tables leave the window a few MiB. An entry that did not fit pushed out all others, and itself, so a copy lost the entries that it needed.
- **Fix:** While a node gives a copy, `Window` keeps the latest entry of over half its size beside the ring. The ring has no room to grow, so that entry stays on the heap.
- **A second cause:** The copy ended, but the leader had not been its source, and so had dropped the entry that came next. The test passed on only 3 of 11 seeds, its own among them. Every seat now keeps that entry while another is not caught up, and 12 of 12 seeds pass. Keeping several such entries on the source alone changed nothing.
- **Test:** `LargeEntriesTest`. On processes the node was then ready after 4 s.
- **Cost:** Up to 16 MiB of heap on a node that gives a copy, and on each seat while another joins.
- **A third cause:** [entries that come faster than the joiner fetches them](large-entries-outrun-a-joiner.md).
