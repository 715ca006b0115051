# A keyed request can end unknown though it has committed, or end late (open)

- **Found by** a review of two earlier fixes.
- **How it showed.** If the disks hang just after a keyed disk commit, its error does not say that it has committed. By reading, a repeat whose version was never noted gets `unknown_outcome`, and a look-up that begins at the deadline [takes a quarter of the timeout](k7-keyed-write-outlasts-its-deadline.md).
- **Cause.** [The answer waits](a-keyed-disk-write-ends-unknown.md) until no reset can change its version, and the client keeps the record in calls of its own.
- **Fix.** None, and none was tried. Keeping the keys in the lock manager would end the last two. The first needs an interim reply.
- **Test.** `KeyedCallTest.aDiskRequestThatIsPublishedButNotSettledSaysThatItHasCommitted`, which is expected to fail. It covers only the first.
