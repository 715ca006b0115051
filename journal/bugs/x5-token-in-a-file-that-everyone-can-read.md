# A new token went into a file that everyone could read

**Found by** an independent test of rights.

**How it showed.** `--to` named a file that `touch` had made.

**Cause.** A file that is replaced keeps its mode, so that a broker's group can go on reading it.

**Fix.** A token's file keeps its mode only if others cannot read it. That holds for `certs --rotate-root` too.

**Test.** `RevocationTest.aTokenIsNotLeftInAFileThatEveryoneCanReadThoughAGroupMayBeGivenIt`.

**Cost.** A program that read such a file as another user must be given it through its group.
