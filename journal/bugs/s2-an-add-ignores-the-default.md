# An add that made its row ignored the column's default

**Found by** an independent test of the tables.

**How it showed.** Adding -1 to a column whose default is 100 gave 99 in an old row, and -1 in a new one.

**Cause.** A step's reference to its own row was null if there was no row, although the columns that it leaves out get their defaults.

**Fix.** `Operand.OwnColumn` gives the default. Later steps still see that no row was found.

**Test.** `ChangeTableTest.anAddThatMakesItsRowStartsFromTheDefault`.

**Cost.** Nothing.
