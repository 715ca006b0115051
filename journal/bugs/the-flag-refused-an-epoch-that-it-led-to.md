# `--epoch-above` refused an epoch that it had led to

**Fixed.** Seen by an independent test of restores.

- **How it showed.** With the highest bound, 5,000,000,000,000, the cluster went on just above it. The next restore could not name that epoch.
- **Cause.** One number was both the highest bound to choose and the highest to accept.
- **Fix.** A tenth more is accepted. An era adds a few thousand, so no cluster gets through that, and terms still fit in 63 bits.
  Any bound has such an edge, but this one is now reached only by a number that the manual and the flag's message rule out.
- **Test.** `ErasTest.anEraBeginsAboveTheHighestEpochThatAnOperatorCanName`
