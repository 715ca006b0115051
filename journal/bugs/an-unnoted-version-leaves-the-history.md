# A keyed repeat ended unknown if its version was never noted

- **Found by** a review.
- **How it showed.** A keyed request wrote only memory tables, and its caller died before it had the answer. Once the commit had left the nodes' history, a repeat got `unknown_outcome`.
- **Cause.** A worker learnt a transaction's position only after its rows were written, so the caller noted the version in a second transaction.
- **Fix.** A keyed commit takes its position at once. While it still holds its latches, the worker writes the version into the record, in the table and in the log's entry. The row is the one that the note gave, so no format changes. Clients still send the note, since they cannot tell a lock manager of 0.6.0.
- **Cost.** Each keyed memory write puts its record twice, and takes a position by itself, not with up to seven other calls.
- **Tests.** In `KeyedCallTest`: `aRepeatIsAnsweredThoughItsFirstCallerDiedLongBefore` and `aRecordInMemoryHasItsVersionFromItsOwnCommit`.
