# The manual disagreed with itself

**Found by** a review that listed every promise.

**Cause.** Several pages stated the same rule, and a change of the system reached only some of them.

**Where the stronger statement is the one to keep.** These have files of their own.

| statement | bug |
| --- | --- |
| `unknown` has only three cases | [No room for an answer](k11-http-answer-without-room.md), [`onlyWhile`](k11-only-while-gives-unknown.md) |
| A call ends by its deadline | [A thousand clients](j8-a-thousand-clients-end-calls-late.md) |
| Old copies lose no commit that an intact disk holds | [Old disks](h1-old-disks-vouch-for-each-other.md) |
| Forks are found, and their files are kept | [A lost seat's last commit](h4-lost-seats-last-commit-is-overwritten.md), [a machine that is rolled back](h10-machine-rolled-back-with-its-memory.md) |
| Waiting for `ready` is enough in a rolling restart | [A planned stop](o1-planned-stop-loses-the-memory-tables.md). `mayLoseOne` is now needed only before a kill |

**Where the text was made exact.** The system did not change for these, so none has a new test.

| subject | what holds | why not more |
| --- | --- | --- |
| A keyed request after a reset | It runs again if it wrote only memory | The reset erased its effect too. The first answer would claim rows that are gone, and a record on disk would make each such write wait for a flush |
| A killed majority | It resets at once if it was a bare one | With more dead, too few witnesses are left to [rule out a successor](../deaths.md) that holds the tables |
| A call's deadline | Its turn must come in time, but it may commit later | A process can be paused between any reading of the clock and the next instruction |
| A listing and a reset | Pages of a disk table go on | Their rows are still there, so each is still returned once. `ReadsTest.aResetEndsThePagesOfAMemoryTableOnly` |
| Columns that a put leaves out | They get their defaults | The help and the Javadoc were older than defaults. `ChangeTableTest` |
| Results that are kept with a key | 1 MiB + 32 KiB | The larger figure was the true one |
| A replacement in full tables | It is refused once real memory is a 128th over | A row of another size can need a new page while its old one stays in use. [The bound on memory](../reserved-memory.md) comes first |
| `too_large` for a count | It lasts until something is removed | Programs of 0.4.0 were told to expect that code, and a retry by itself would not help |
| Locks after 10 s | A transaction that is committing keeps them | Its entry may be in the log, so nobody else may write its rows before it is settled |
| A watch on a node that is cut off | It ends after 2 s. An HTTP stream first looks for another node for 5 s | The stream reports no progress meanwhile, so it does not appear current |
| Why a device is dropped | Also when its registry closes, or cannot keep the ID | The ID is then free for others, so keeping the device would let it be live twice |
| Heirs | One, or two if the first shares the lock manager's rack | `Succession.isHeir` |
| The source of a checkpoint | The same rack is preferred | `RacksTest.aCopyComesFromTheSameRack` |
| A memory transaction's locks | It takes them after it was blocked eight times | Otherwise it could starve |
