# A mirror's row threw `no_such_column` during a rename

- **How it showed.** `toString()` or `key()` of a row from a mirror threw while a column was renamed, although the caller named no column.
- **Cause.** Such a row looked its table up in the newest schema at every call. It listed the columns under one definition, and read them under the next.
- **Fix.** A row has one definition for life. `RowMap` gives out rows under the newest schema, and replaces a stored row the first time that it is asked for after a change.
- **Cost.** A look-up compares two revisions. After a change of the schema, the first look-up of each row makes one small object. A row that a program holds no longer gains a column that is added later.
- **An option that lost.** Fetching the definition once in `toString()` and `key()` would have left the same race to a caller that loops over `row.table()`.
- **Test.** `ChangeTableTest.aRowKeepsTheColumnsThatItHadWhenAMirrorGaveItOut`.
