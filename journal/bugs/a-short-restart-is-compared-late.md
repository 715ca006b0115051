# A seat that restarts quickly is compared a minute late

**Fixed.** Found by a review of `DivergenceTest`, which had been given two more minutes for it.

**How it showed.** A seat whose tables were changed while it was down served them for up to a minute, where the manual says that it is compared about ten seconds after its return.

**Cause.** `RoutineComparisons` looks once a second at which voters are in reach, and with which disks. A restart between two looks changed neither.

**Fix.** It also looks at each seat's process, which is new after any restart. `DivergenceTest` has its old limit back.

**Cost.** One more comparison after such a restart, as after any other.

**Test.** `DisputeTest.aSeatIsComparedSoonAfterItsRestartHoweverShort`.
