# A watch of several tables went on in another history's table

- **How it showed.** In the simulator, the only seat booted from a snapshot that lacked a watched table, and another client made a table of that name. The watch got a gap and then the new table's changes. A watch of one table ends there.
- **Cause.** A read of the change log names its tables, and the new history has no record of a drop.
- **Fix.** When the client learns another schema, the watch checks that the same history made each of its tables. If not, it ends with a gap.
- **Cost.** Two look-ups for each table, at each change of the schema.
- **Test.** `TwoHistoriesTest.norDoesAWatchOfTheChangeLog`
