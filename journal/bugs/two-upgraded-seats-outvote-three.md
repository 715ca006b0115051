# Two upgraded seats outvoted three of 0.5.0

- **Found by** an independent review, and then shown on real processes.
- **How it showed.** Five seats were half way through an upgrade. The two upgraded ones had the same wrong disk row, as a bug in a new release would leave them.
  `verify` called those two right and the other three wrong, said that one of the three was being rebuilt, and left the wrong row in service.
- **Cause.** A seat of 0.5.0 tells no origin, so all such seats on one side counted as one witness. That is cautious about their winning, but lets two witnesses beat any number of them.
- **Fix.** If any seat in a `Vote` tells no origin, the winner also needs a majority of the seats. The same run now ends in a tie, and `verify --trust` with an old seat repairs both new ones.
- **Cost.** Two right seats against a wrong seat of 0.5.0 and its two copies now need `--trust` as well.
- **Test.** `ChecksumVoteTest`.
