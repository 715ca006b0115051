# Other files passed for Artemis's users

**How it showed.** `users import --format artemis` took RabbitMQ's one line of JSON, and added a user `{"rabbit_version"`. Given `NAME:BCRYPT`, it stored the hash as a plain password.
In the other direction, `--format emqx` refused a whole CSV for a row of empty cells, which spreadsheets leave behind.

**Cause.** Nearly any text is valid as Java properties. The CSV reader skipped only rows of one empty cell.

**Fix.** The first two are refused with their causes, and a row whose cells are all empty is skipped.

**Cost.** A plain password in the form of a bcrypt hash cannot be imported from Artemis.

**Test.** `UserFilesTest.aFileOfAnotherFormatIsRefused` and `aSpreadsheetsEmptyRowsAreSkipped`.
