# A watch from before a restored table appeared got only its last rows

- **Found by** an independent test of watches. It came with [drafts](brokers-took-up-a-half-restored-table.md), so no release has it.
- **How it showed.** A reader saw that a table was missing while `restore --table` loaded it. Its watch from that version later got 500 of 20,000 rows, and no gap.
- **Cause.** A draft keeps its id when it gets its name, so the watch began in the middle of the load.
- **Fix.** A watch that passes the commit which names its table gets a gap, from the memory log and from the change log. The gap covers that commit alone, so the watch loses no other change.
- **Cost.** So does one from before the draft was made. Reads of the change log keep no state, and cannot tell it from one that began later.
- **Test.** `ChangeLogTest.aWatchFromBeforeADraftGotItsNameHasAGap`
