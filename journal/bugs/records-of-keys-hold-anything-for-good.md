# The records of keyed requests held anything, for good

- **Found by** an independent test of rights and tenants.
- **How it showed.** A credential that opens no table put rows of 1 MiB into `_requests_on_disk`. They never expired, and the trail had nothing of them.
- **Cause.** Each credential may write its own records. Only the client gave them a time to live, and nothing bounded their size.
- **Fix.** A step that makes a record must give a time to live, and a program may write one record. The engine refuses a time above five minutes, and a given column above 32 KiB, but for [a writer's answer](a-long-keyed-answer-is-not-repeated.md). Only a credential that can write a table may keep a transaction's results.
- **Cost.** Two checks for each keyed write.
- **Test.** `RightsTest.aCallerMakesOneRecordAtATimeAndItExpires`, `KeyedCallTest.aRecordCanNeitherOutliveItsKeyNorHoldMuch`.
