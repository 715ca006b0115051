package io.twinlog.storage.memory;

/**
 * An index of a table. Its entries are an ordered table that callers read, and that only {@link IndexKeeper} writes.
 *
 * @param maxEntryBytes a row whose entry would be longer gets none
 */
record SecondaryIndex(MemoryTable entries, IndexColumns columns, int maxEntryBytes) {}
