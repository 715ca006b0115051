# A resumed watch of several tables was refused if one had been remade in memory

- **Found by** a review.
- **How it showed.** In the simulator it got `bad_request`, and not `dropped`.
- **Cause.** Its start checked only the present tables.
- **Fix.** After that refusal it asks again from the watch's own version, and so hears of the drop.
- **Cost.** None.
- **Test.** `ChangeLogTest.soItDoesIfAMemoryTableHasTakenTheName`
