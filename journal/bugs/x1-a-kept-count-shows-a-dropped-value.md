# A keyed request's kept count holds a dropped column's value (open)

- **Found by** an independent test of the clients.
- **How it showed.** A keyed write had a count with a limit, by an index. After the index and its column were dropped, the value was still in the record's `results`, and in a later backup. The repeat over HTTP hid it.
- **Cause.** `KeptResults.withoutDropped` leaves `Tally.last`, which is an index entry. The tally does not say of which index.
- **Fix.** None was tried.
- **Test.** `KeptResultsTest.aCountThatEndedInAnIndexKeepsNoValueOfADroppedColumn`, which is expected to fail.
