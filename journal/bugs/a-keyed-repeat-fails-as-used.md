# A keyed request failed with "the request's key has been used"

- **Found by** seed 322679000004593, and then shown on real nodes by an independent test.
- **How it showed.** Copies of one keyed request were under way through two resets about a second apart. One ended as `aborted`, with words that are meant only for the client itself, and that was kept as the key's answer.
- **Cause.** A try that finds the key's record looks that record up, and runs again if it has gone. That was allowed only once, since a program may abort with the same words.
- **Fix.** Every try after the first aborts with words that have a random number in them, so no program's own abort can be taken for it. Such tries go on until the deadline, with a growing pause.
- **Cost.** A later try sends its program whole.
- **Test.** `KeyedCallTest.aCopyRunsAgainAsOftenAsTheRecordThatStoppedItGoes`
