# In full tables, some keyed requests' records never got their version

**Found by** an independent test of the clients.

**How it showed.** After 9,000 keyed deletes in full memory tables, 32 repeats got `unknown_outcome`, though nothing had failed.

**Cause.** A record fitted just under the bound for records, and the note of its version was then refused by the same bound.

**A failed attempt** let a note go 32 KiB further, up to where no row is put at all. That left 2 to 5 of the 9,000. By the code, each worker reports its bytes only once they reach a 4,096th of the tables, so the count rises in larger steps than that. Other writers can also take the tables to that bound.

**Fix.** A note may go as far again, a 128th of the limit and 32 KiB (`Room.lacksRoomForRecord`). That is twice what 16 workers can leave uncounted.

**Test.** `FullTablesKeysTest`. On a process, all 9,000 repeats then got their first answer.

**Cost.** Notes, or a credential that writes its own records, can take the tables a 64th past their limit. The bound on what the store reserves is unchanged, and still refuses notes.
