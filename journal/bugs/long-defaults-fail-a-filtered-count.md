# A filtered count failed after columns with long defaults were added

- **Found by** an independent test of the clients and watches.
- **How it showed.** A page of 50,000 small rows failed after two columns with defaults of 700 bytes were added.
- **Cause.** `ScanAction.visitPassing` ended a page by the stored bytes, but the filter is charged for the defaults too.
- **Fix.** The page counts the defaults that it fills in.
- **Cost.** None.
- **Test.** `QueryTest.longDefaultsEndAFilteredPageSooner`
