# The default memory holds 1,175 MiB of tables, and not 1,250 (open)

- **Found by** a review of tests that had been loosened. 1993df14 lowered the figure in `HardInputsTest`.
- **How it showed.** Release 0.3.0 allowed 1,251 MiB of memory tables in `2g`. Tables of that size no longer fit.
- **Cause.** A busy node then passed its setting, so the share of everything else was raised.
- **Fix.** None. [An earlier attempt](../counted-budget.md#the-share-was-too-small) to win the room back failed, and so did a second. 1,250 MiB needs 79 from another share:
  - The tables' own margins cannot give it. All of the shared memory is 1,240 MiB, so it falls short even with no holes between rows and no window for the log.
  - The heap has none to give. Its counted limits add up to all of it, and [the maps of leases](n-each-worker-keeps-a-map-of-leases.md) come on top.
  - The process's share of 368 MiB would fall to 289, and the crowd has taken 348 of it on 32 cores. The guess was that the compiler, which now inlines less, had freed enough. But the crowd with 900 tables and 9,000 connections took a node of `1g` to 882 MiB with the old inlining and to 835 with the new, and another seed to 908 with the new. That is no sure gain of 59, let alone a margin.
  - Those runs had eight busy cores, on which the old share passed too. So the 116 MiB that they left free prove nothing, and no run on 32 idle cores was made. A node that passes its container's limit is killed, so the share stays.
- **Test.** `HardInputsTest.theDefaultMemoryHolds1250MebibytesOfTables`, which is expected to fail. The lower figure is still checked too.
