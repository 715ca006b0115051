# A keyed request's kept count held a dropped column's value

- **Found by** an independent test of the clients.
- **How it showed.** A keyed write had a count with a limit, by an index. After the index and its column were dropped, the value was still in the record's `results`, and in a later backup. The repeat over HTTP hid it.
- **Cause.** `KeptResults.withoutDropped` left `Tally.last`, which is an index entry. The tally does not say of which index.
- **Fix.** A record notes which columns were indexed. Once one of those is dropped, only the row's key is left of the entry. For an older record, any dropped column counts.
- **Test.** `KeptResultsTest`: `aCountThatEndedInAnIndexKeepsNoValueOfADroppedColumn` and `itKeepsItsEndIfAColumnOfNoIndexIsDropped`. On a process the value was gone from the record and the backup.
- **Cost.** Up to 8 bytes for each table in a record. It also [cut the ends of other counts](a-kept-count-loses-its-end.md) at first.
