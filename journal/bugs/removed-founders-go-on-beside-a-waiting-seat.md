# Restored founders with old settings went on beside a seat that knew better

**Found by** an independent test of the core, on real processes.

**How it showed.** Two of three founders were replaced, and a row was committed. After a power cut all three returned from snapshots from before that. Only the one that still had a seat listed the present seats.
It waited for them, but the other two took its answer for the last one that they needed, and went on as a majority. A balance of 250 read 100, and the third exited as forked when the present seats started.

**Cause.** A disk [waited for unknown seats](restored-founders-ignore-listed-seats.md) only if its own settings named them.

**Fix.** A report names the listed seats that its sender knows nothing else of. A disk waits for those, and for the seats in the others' later rosters, as for the unknown seats in its own settings.
The rosters keep the wait going once the first node has heard the present seats, and is being rebuilt. The field ends the report, where 0.4.0 ignores it, and is left out when it is empty.

**Tests.** In `OldMachinesTest`: `removedFoundersWaitForTheSeatsThatOnlyAnothersSettingsKnow` and `aWaitForASeatThatOneNodeListsByMistakeCanBeEnded`. It was also run on real processes, with and without `--disk-restored`.

**Cost.** One node that lists a seat which was never added now makes the whole cluster wait after a power cut or a stop of all. Correcting that list ends the wait, and so does `seats lost`.

**Rejected.** Reports already name the seats that a disk awaits. But they do so only after a silence, by when the others have gone on, and two nodes would keep each other's wait alive.

**Limit.** A node of 0.4.0 does not tell its list.
