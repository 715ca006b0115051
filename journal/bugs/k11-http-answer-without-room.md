# A committed HTTP write was told "unknown" when its answer had no room

- **Found by** a review of the promises against the source.
- **How it showed.** Of four writes that each returned 12 MB to a slow reader, the later ones got `unknown_outcome`, though they had committed.
- **Cause.** Room for the answer was looked for only after the commit.
- **Fix.** From feature level 6 the node takes it first (`AnswerRoom`), and tells the lock manager how large the results may be. A run with larger ones is undone, and answered with their size. The node waits for that much room and sends it again. If none comes in time, the write gets `overloaded`, and has not been applied.
- **Not chosen.** Holding answers until there is room, with their confirmations put off. They could take twice the room for unconfirmed results, which the heap does not set aside.
- **Cost.** A write whose results pass 32 KiB runs twice, and counts twice against a cap on its credential's rate. With hundreds of writes under way, or 4 MiB of the room in use, that begins at 1 KiB. Writes that wait can keep half of the room, or nearly all of it if one has results of many megabytes. There are two new messages.
- **Test.** `AnswerRoomTest` and `LargeAnswersTest`. They replace a test of `AnswerWriter` alone, which could not take room before a commit.

A lock manager of 0.6.0 knew no such limit, which left the bug open below level 6. No cluster runs there since 0.8.0.
