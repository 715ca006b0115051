# A keyed request ran after its key had got a final refusal

- **Found by** an independent test of the clients and watches.
- **How it showed.** An HTTP transaction got `no_such_table` or `no_such_column`, with the outcome `not_applied`. The table was put right, and the work was sent under a new key. A late copy of the first request then ran too.
- **Cause.** A request that could not be made into a program only looked for an earlier answer, and stored none. And a Java program that missed a table kept its refusal in memory, where a reset erased it.
- **Fix.** Both refusals are stored on disk, in the transaction that looks for an earlier answer.
- **Cost.** Such a refusal waits for a flush.
- **Test.** `KeyedCallTest.aRefusalForAMissingTableIsTheAnswerForGood`
