# In full tables, some keyed requests' records never got their version

**Found by** an independent test of the clients.

**How it showed.** After 9,000 keyed deletes in full memory tables, 32 repeats got `unknown_outcome`, though nothing had failed.

**Cause.** A record fitted just under the bound for records, and the note of its version was then refused by the same bound.

**Fix.** A note may go 32 KiB further, up to where no row is put at all (`Room.lacksRoomForRecord`).

**Test.** `FullTablesKeysTest`.

**Cost.** None. Thousands of notes that are all still to come when the bound is reached could use up that slack too.
