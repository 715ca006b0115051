# One commit under nested watches froze every node

**Fixed.** Found by an independent test of the limits. 0.8.0 has it too.

**How it showed.** One client on each node held 1,000 watches whose keys began with "a", "aa", "aaa" and so on. A transaction of 9,000 rows that matched them all silenced all three nodes for 6 to 8 s, and again as the watches resumed. Nothing committed for up to 25 s.

**Cause.** `WatchIndex` gave each row to each beginning that it matched, nine million times for that entry. It did so in one turn of the loop, before anybody asked whether the connection had room.

**Fix.** Once an entry has been given out 16,384 times, each further row goes to four groups at most. The other groups leave the cursor and read the entry again as lagging watches do, whose turns are now charged for that work too. Watches of replaced rows, which can match 256 groups, follow the same rule.
A limit on nesting was rejected, since one caller could then use it up for the others.

On real nodes the longest silence is now 0.5 s, in one run on a crowded machine, with no new lock manager.

**Cost.** A deferred watch gets its changes later, and a gap if the history has lost the entry by then, as a slow reader does.

**Test.** `ManyWatchesTest.nestedBeginningsGetALargeCommitAFewAtATime`.
