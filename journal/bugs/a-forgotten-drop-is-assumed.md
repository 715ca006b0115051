# An old watch can be told of a drop that never was (open)

- **Found by** a review.
- **How it showed.** A watch from before its table was made, with 256 drops of other tables between, ends as `dropped` if neither the change log nor a node's history serves it from there.
- **Cause.** The schema keeps 256 tombstones, and assumes that any name may have been dropped before the oldest.
- **Fix.** None beyond [the search of the change log](a-watch-is-told-of-a-drop-that-never-was.md). No bounded record can be exact, since any number of names can be dropped. A gap in place of `dropped` would hide real drops. A row in the table store for each dropped name would do, from a feature level on. Watches of memory tables and on replicas would have to ask a seat for it. That was not built.
- **Test.** `ChangeLogTest.norDoTheyFeignOneOnceTheLogHasLostThem`, which is expected to fail.
