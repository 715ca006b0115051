# The seeds lacked several faults, and guarded only feature level 2

- **Found by** a review of the tests.
- **How it showed.** No seed filled the memory tables, moved a seat or let a clock drift. Old nodes always stood for 0.3, so nothing checked that level 4 waits for the level.
- **Fix.** Seeds now have `FULL_TABLES`, `SEAT_MOVE`, `CLOCK_DRIFT` and `LOST_SEATS_RETURN`. Clocks jump, and old disks return, on several machines at once. Old nodes stand for 0.3 or 0.4, and `NothingNewEarly` checks every message, copy, disk entry and key of both levels.
- **What the checks allow for it.** A call may be late by as much as the steady clocks have drifted apart. The build of an index on a memory table may fail in a run whose tables fill.
- **Test.** `SeedsTest` fails if its seeds stop reaching the new faults. With the level's gate taken out of `TimeKeeper` and `MemoryCopy`, seeds failed for both.
- **What they found.** [A needless reset](an-era-at-the-founding-resets-twice.md), and [a move of a seat that went unrecorded](seat-move-is-not-recorded.md) if the leader's settings already had the new address.
