# A filter could read the withheld results of keyed requests

- **How it showed.** On three nodes, a keyed put returned a row of a table that was then dropped. A scan of `_requests_in_memory` rightly hid that row, but a count whose `where` compared `results` with the hidden bytes found one. With `lt` or `startsWith`, whoever may scan the records could work out such bytes one by one. No release had filters.
- **Cause.** A scan redacted the rows that it returned. Its filter ran before that, on the stored row. The same redaction hides results and error messages from tables that the caller may not read.
- **Fix.** On the two tables of records, a filter tests the redacted row. Other tables hide only dropped columns, which a filter cannot name.
- **Cost.** A filter on those two tables redacts every row that it tests. That counts as the call's work.
- **Test.** `DroppedValuesTest.aFilterSeesOnlyWhatAScanShowsOfAKeptAnswer`.
