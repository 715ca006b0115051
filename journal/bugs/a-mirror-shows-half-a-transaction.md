# A mirror showed half a transaction

- **How it showed.** A pass over four rows of a mirror gave two from before a transaction and two from after it. Two look-ups could likewise see a transaction's first row, and then miss its last. The manual admitted this.
- **Cause.** `MirrorFeed` changed a concurrent map row by row, and readers used that map directly.
- **Fix.** Before a batch changes any row, `RowMap` publishes the rows that it will replace. A look-up of one of them gets the old row until the batch has ended. A pass undoes every batch that had not ended when it began. If a full heap stops a batch half-way, it never ends, so that half is never seen either.
- **Weighed and not built.** A lock would make routing wait for a large transaction, and make changes wait for a long pass. A persistent tree would turn each look-up from one hash probe into about twenty comparisons of keys.
- **Cost.** Each change takes one more probe and a short-lived entry. An unfinished pass keeps the rows that have changed since it began.
- **Tests.** The three tests of passes in `MirrorTest`, and with real threads `ClientTest.aMirrorsReaderNeverSeesPartOfATransaction`.

## The first fix was slow in two ways

A pass copied its whole range before it gave a row. And the map linked each revision to the next, whether or not anybody read them. Once one revision had reached the old generation, young collections took it for live, and so kept every later change.
A pass now reads only as far as it is asked, and only passes hold revisions. No test sees the second fault, since a full collection hides it.

These are CPU times of a client on a busy machine, with a young generation of 64 MiB for the last two rows.

| | 0.7.0 | The first fix | Now |
| --- | --- | --- | --- |
| `isEmpty` of a prefix with 100,000 rows | 0.2 to 0.5 µs | 1,640 µs | 0.3 µs |
| The first ten of 200,000 rows | 40 to 46 µs | 18,900 µs | 46 µs |
| All 200,000 rows | 27 to 30 ms | 11 ms | 25 ms |
| `get` among 2,000 string keys | 0.25 to 0.26 µs | 0.21 µs | 0.24 µs |
| Collections during 480,000 changes, in three rounds | 20 to 57 ms | 295 to 630 ms | 21 to 30 ms |
| The client's CPU in the last two of those rounds | 0.9 to 1.3 s | 1.7 to 2.2 s | 1.0 to 1.2 s |
