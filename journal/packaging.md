# What ships, and how fast the command starts

## Fault hooks

The stores of 0.2.0 called a hook before every write, and a hidden flag pointed it at a file. Any node in production could be told that its disk was full.

| option | verdict |
| --- | --- |
| Wrap the `Store` port in the tests | It delays each call and not each flush, so writes would no longer group as they really do. The server would still need a way to take the wrapper |
| A preloaded C library | Closest to a real disk, but every fault run would need a compiler. One test of read errors uses it |
| A Java agent | Chosen. One class puts the same check before the storage package's calls to RocksDB and to `Files.write`. It stops the node if it finds none, so a refactoring cannot turn the faults off unseen |

The store's own tests now get real refusals from the system, through a file size limit of zero.

## The journal stays out of the tarball

The journal is several times the size of the manual, and of no use to an operator. But the manual links to it for proofs and for the causes of open bugs.

| option | verdict |
| --- | --- |
| Take those links out of the manual | A reader of the sources would lose them, and each new one would fail the tarball's test |
| Point them to a web address | The project has none |
| Leave them dead in the tarball | The test of links would need an exception |
| Keep only their words in the tarball's copy | Chosen. It is one replacement in `cli/pom.xml` |

## The start cache

A client command spends most of its time loading and setting up classes. Whole-process times in ms, the median of nine alternating runs, on a busy machine with
JDK 25.0.3. Two series are shown. The caches were trained on one `put`, but for the last.

| | `get` | `status --json` |
| --- | --- | --- |
| No cache | 532, 462 | 845, 787 |
| Ahead-of-time cache, 21 MB | 374, 337 | 691, 667 |
| The same without `--add-opens` | 348 | 742 |
| The same without linked classes | 373 | 745 |
| Dynamic class-data archive, 7 MB | 376, 370 | 733, 745 |
| Ahead-of-time cache trained on `--help` | 495 | 768 |

It saves a good quarter of a `get`, but only if it was trained on a real call, which needs a cluster. Making it takes about 4 s of CPU and ties it to one JDK
build, so it cannot ship in the tarball. I did not want a `get` to start a cluster in the background or to write to its own installation, so
`scripts/make-start-cache` is a step that the installer may take.

The JVM ignores a cache that is damaged or from another JDK. The script also ignores one that is older than any change in `lib/`, by the files' change times,
since unpacking a tarball keeps their old modification times. `scripts/test-tarball` tries a damaged cache and a stale one.
