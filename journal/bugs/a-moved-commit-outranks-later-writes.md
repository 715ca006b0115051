# A commit that a reset had moved outranked later writes

- **How it showed.** A mixed transaction took a lock row, and its answer was held up. A memory write then took the same row, and a reset followed. The first writer was told a version at the end of the epoch, above the second's, and the manual offered both as fencing tokens.
- **Cause.** The reset had erased the commit's position, and only an upper bound was kept.
- **Fix.** Such a version [says that it is a bound](../versions.md), and its answer also has the earliest position that the commit can have had. `Version.fencingToken` gives that, and so does `fencingToken` over HTTP. Where it is not known, there is no token.
  The position that a commit carries is now taken once the memory log has committed all that it used, and no longer before.
- **Cost.** A program that fences by `version()` must call `fencingToken()` to gain from this. [One number cannot serve both uses](../versions.md#why-a-bound-has-two-numbers).

## No number is right

- **Who found it.** An independent test of fencing, in 0.8.0.
- **How it showed.** A disk row named an owner, who got its tokens from memory writes that expected that row. A new owner took the row, and the old one rightly went on during the flush. After a reset the new owner's token was below the old owner's.
- **Cause.** The earliest position is above the earlier writes of a commit's rows, but not above the writes that only read them during its flush. The end of the epoch is above those, but also above a memory write that read the new row once it was published. The right number lies between the two kinds, and only the lost memory log knew where.
- **Fix in 0.9.** A bound has no token. `fencingToken()` throws and HTTP gives null, as both did for a bound from a watch. The disks still store the earliest position, since nodes of 0.8 must compute the same state.
- **Also considered.** A token of three numbers, with the last published disk commit before the position, would be exact. But every version would stop being its own token, and could not be compared with the tokens that other systems have stored.
- **Cost.** A writer whose answer a reset has overtaken writes once more.
- **Tests.** `CursorTest.aMovedCommitHasNoTokenThatCouldOutrankALaterWrite` and `aMovedCommitHasNoTokenThatAnEarlierReaderOfItsRowCouldOutrank`

## What is left

**Open.** A program that fences by `version()`, as the manual of 0.7.0 said, still takes a bound for a token. The version must stay the upper bound, since mirrors, watches and restores wait to reach it.
The answer could be withheld as unknown, but that would fail every correct program at each reset, and break the promise that a disk commit's outcome is known. `CursorTest.aProgramThatFencesByVersionsSeesThemInOrder` is expected to fail.

## The registry still ranked by the bound

- **How it showed.** In the simulator, an admission wrote a disk row, and its answer was held up. A second admission displaced it, and a reset followed. The first then took the client ID back, and the second was closed.
- **Cause.** A connection's rank was its admission's version, which was a bound.
- **Fix.** In 0.8 the rank was the earliest position, which feature level 6 does not have. From 0.9 an admission that is answered with a bound fails as unknown and is released, at every level. Its row had gone with the reset anyway.
- **Test.** `CursorTest.anAdmissionThatWasMovedDoesNotTakeItsIdBackFromALaterOne`
