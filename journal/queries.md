# Filters and descending scans

## The problem

An operator who wanted one tenant's devices, or the newest rows of a table, had to export all of it. A program could not check a quota without an interactive transaction.

## Where a filtered page ends

A filter must not let one call read a whole table, since a run holds its latches. So a page ends after it has tested a number of rows, and its result names the last of them.

| what ends the page | verdict |
| --- | --- |
| The work that the filter has really done | Dropped before it was built. A literal costs more than an argument, and programs are rewritten from one to the other. The check of an interactive transaction could then get another page than its read did |
| Always 10,000 rows | Not built. By an index on disk, a scan for one row would fetch 10,000 |
| Ten rows for each that is asked for, from 1,000 to 10,000, and fewer for a filter with many terms | Chosen. It depends only on the program's shape and the rows |

A filter is an ordinary condition. The tested row stands in as the one that its step has found, so there is no second evaluator.

## Descending

Leaves have no links to their neighbours. An ascending scan opens the next leaf by its own high fence. A descending one opens the highest possible key below its low fence: the fence less one, padded to the longest key. The search itself is unchanged.

The table store takes a range whose bounds are swapped for a descending one. So requests for rows kept their form between nodes. A node of 0.5.0 would answer that such a range is empty, which is why every node refuses the new steps below level 5.

## The start of a string

It is turned into two bounds. The first try used the bare bytes as the lower bound. The random programs of `LanguageTest` failed at once, because the lock table takes a lower bound apart into columns. It is now the string itself, as a whole column.

## Timings

Three nodes, 500,000 rows of about 100 bytes, and a filter that passes one row in 1,000. The machine was busy with other work, so these are rough. HTTP had five runs, and each command one, with the start of its JVM.

| seconds | memory | disk |
| --- | --- | --- |
| HTTP, the whole table through the filter | 0.36 to 0.69 | 0.73 to 0.92 |
| The same, descending | 0.35 to 0.47 | 0.82 to 0.87 |
| HTTP, 100 rows by their start, descending | 0.004 to 0.007 | 0.006 to 0.009 |
| `scan` of all rows, which was the only way before | 4.1 | 3.9 |
| `scan --descending` | 3.6 | 4.4 |
| `scan --where` | 1.5 | 1.7 |
| `count --where` | 1.0 | 1.5 |

`scan --where --limit 1` for the last row took 2.6 and 3.8 s, since its pages tested only 1,000 rows. With a filter, the command now asks for full pages.
