# seats remove and replace could not be repeated

- **Found by** an independent test of the commands.
- **How it showed.** The second time, as after a lost answer, they said that there is no such seat.
- **Cause.** The command knew only the present seats.
- **Fix.** It tells the lock manager which seats it did not find. Those that the node has seen leave are no error, and a mistyped name still is. A lock manager that has since restarted may no longer know of the removal, and then refuses as before. A command also waits up to 10 s for an earlier change to end.
- **Test.** `ClientCommandsTest.aSeatIsAddedAndRemoved`
- **Cost.** Nothing.
