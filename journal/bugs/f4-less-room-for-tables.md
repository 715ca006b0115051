# The default memory held 1,175 MiB of tables, and not 1,250

- **Found by** a review of tests that had been loosened. 1993df14 lowered the figure in `HardInputsTest`.
- **How it showed.** Release 0.3.0 allowed 1,251 MiB of memory tables in `2g`. Tables of that size no longer fitted.
- **Cause.** A busy node then passed its setting, so the share of everything else [was raised](../counted-budget.md#the-share-was-too-small).
- **Fix.** Two shares had come to be larger than their use. The tables have 1,251 MiB of `2g` again, and 268 of `1g`.

  | share, MiB | was | is | why it could fall |
  | --- | --- | --- | --- |
  | The heap | 352 | 320 | With every count at its limit and 900 wide tables, 145 are live, where 191 were. The pools and a large run add 160 |
  | The rest of the process | 368 | 320 | Since less is inlined, the compilers' working memory peaks at 19 to 34, where it took 80 to 111 |

- **Measured** with the crowd, on three nodes with full tables and TLS. Their JVMs were told of 32 cores, and shared eight busy ones. Each row is one run of 25 or 30 s.

  | setting | connections | the fullest node, MiB | left |
  | --- | --- | --- | --- |
  | `1g`, the old shares | 3,100 | 866; 926 | 158; 98 |
  | `1g` | 9,100 | 947 | 77 |
  | `2g` | 9,200 | 1,969 | 79 |

  One node with TLS and 2.6 million devices also ran the wave flat out for 40 s, at 399,000 a second. It peaked at 1,735 MB, and had no full collection.
  Its old generation did grow, by 0.75 MiB a second. In a second run a forced collection freed about 8 MiB after 25 s of load, probably the disk log's old entries. So a full collection should still come every four to ten minutes flat out.

- **Cost.** The old generation is 224 MiB and not 256, so that comes about a seventh sooner. A node has less to spare, and an embedded application's heap counts against its container 32 MiB sooner. No run was made on 32 idle cores.
- **Tried in vain.** Fewer compiler threads helped the median and not the worst run. The tables' own margins could give only 10 MiB. Two earlier attempts compared whole processes, whose peaks differ by 60 MiB from run to run. The JVM's own tracking of each part showed what had shrunk.
- **Test.** `HardInputsTest.theDefaultMemoryHolds1250MebibytesOfTables`. `CrowdTest` checks the whole process, and `HeavyCrowdTest` now runs on a heap of 288 MiB.
