# One caller's keyed requests used up the share of records for all

**Found by** a review of [the share](k4-records-of-keys-fill-the-tables.md).

**How it showed.** Once one credential had filled it with small records, the keyed requests of all others got `memory_full`.

**Cause.** The share was counted only as a whole.

**Fix.** Of its last quarter, no credential may hold more than is still free (`RecordReserve`). The count [outlasts a failover](a-failover-gives-more-room-for-keys.md).

**Test.** `MemoryLimitTest.oneCallersKeysLeaveRoomForAnothers`.

**Cost.** One credential alone is sure of only three quarters of the share. Callers without credentials count as one.
