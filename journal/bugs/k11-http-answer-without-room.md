# A committed HTTP write is told "unknown" when its answer has no room (open)

- **Found by** a review of the promises against the source.
- **How it showed.** With the node's room for answers overdrawn by half, a write whose answer is over 2 MiB, or over 1 KiB while [another is held beside the room](stalled-watchers-hide-the-metrics.md), gets `unknown_outcome`. The message says that it committed, and at which version. That is none of the three promised cases.
- **Cause.** Room for the answer is looked for only after the commit, and `AnswerWriter.send` refuses instead of waiting for it.
- **Fix.** None. Answers of up to 16 KiB were made to go straight to the socket, and that was taken back: commits cannot overdraw the room far enough for so short an answer to be the usual victim, so it left the bug as it was. The results are on the heap when the commit is known, so waiting for room would hold them outside any budget, 16 MiB for each connection. Not reading them would stall every caller of the same credential. Room must be taken before the commit, which needs a way to fail a transaction whose results pass a given size.
- **Considered, not built.** The node's client could put off confirming a result until its answer has room. The lock manager would then refuse further large results before they commit. But the waiting answers could take twice the room for unconfirmed results, which the heap does not set aside, and slow HTTP readers would use up that room for every other client.
- **Test.** `AnswerWriterTest`, which is expected to fail. It drives the writer alone; the bug was not shown on a running node.
