# A keyed request hid that it had committed, or ended late

- **Found by** a review of two earlier fixes.
- **How it showed.** If the disks hung just after a keyed disk commit, its error did not say that it had committed. A look-up that began at the deadline took a quarter of the timeout more.
- **Cause.** [The answer waits](a-keyed-disk-write-ends-unknown.md) until no reset can change its version, and nothing came before it. `Asking` gave late calls that quarter.
- **Fix.** While the answer waits, the lock manager sends `AnswerTables` with no tables, which older clients pass over. The error at the deadline then says that the call has committed. Its code stays `unknown_outcome`, since there is no answer to give. Every call of an asking ends by its deadline.
- **Cost.** One more small reply for each keyed disk write. A look-up that would have ended in that quarter is now `unknown_outcome`.
- **Test.** `KeyedCallTest.aDiskRequestThatIsPublishedButNotSettledSaysThatItHasCommitted`; `KeyedDeadlineTest`

A repeat whose version was never noted is [another bug](an-unnoted-version-leaves-the-history.md).
