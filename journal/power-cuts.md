# Real power cuts under the redo log

## The question

A small disk commit is now [one write and one flush](redo-log.md) of a file that never grows, and RocksDB takes the row later, with no flush. Does every acknowledged commit survive when all three seats lose their unsynced writes at once?
And does every node take what is left for a torn tail, and not for damage?

One machine cannot answer that, since killing a process leaves the page cache. The smallest cluster that can is three machines for the seats, and one that keeps the record.
