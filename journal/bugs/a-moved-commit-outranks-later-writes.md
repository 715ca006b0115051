# A commit that a reset had moved outranked later writes

- **How it showed.** A mixed transaction took a lock row, and its answer was held up. A memory write then took the same row, and a reset followed. The first writer was told a version at the end of the epoch, above the second's, and the manual offered both as fencing tokens.
- **Cause.** The reset had erased the commit's position, and only an upper bound was kept.
- **Fix.** Such a version [says that it is a bound](../versions.md), and its answer also has the earliest position that the commit can have had. `Version.fencingToken` gives that, and so does `fencingToken` over HTTP. Where it is not known, there is no token.
  The position that a commit carries is now taken once the memory log has committed all that it used, and no longer before.
- **Cost.** A program that fences by `version()` must call `fencingToken()` to gain from this. [One number cannot serve both uses](../versions.md#why-a-bound-has-two-numbers).
- **Test.** `CursorTest.theTokenOfAMovedCommitLiesBetweenTheWritesBeforeAndAfterIt`

## The registry still ranked by the bound

- **How it showed.** In the simulator, an admission wrote a disk row, and its answer was held up. A second admission displaced it, and a reset followed. The first then took the client ID back, and the second was closed.
- **Cause.** A connection's rank was its admission's version, which was a bound.
- **Fix.** The rank is the admission's token. At feature level 6 there is none, so the bound stays there.
- **Test.** `CursorTest.anAdmissionThatWasMovedDoesNotTakeItsIdBackFromALaterOne`
