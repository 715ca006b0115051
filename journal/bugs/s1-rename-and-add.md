# One change that renamed a column and added its name again added nothing

**Found by** an independent test of the tables.

**How it showed.** It succeeded, and the table had no column of that name.

**Cause.** Additions came before renames, and adding a column that exists does nothing.

**Fix.** An addition under a name that the change takes from an existing column is made last.

**Test.** `ChangeTableTest.oneChangeCanRenameAColumnAndAddAnotherUnderItsName`.

**Cost.** Nothing.
