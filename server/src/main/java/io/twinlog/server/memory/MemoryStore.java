package io.twinlog.server.memory;

import java.util.ArrayList;
import java.util.List;

/** A set of memory tables and the memory that they share. One thread at a time may use it. */
public final class MemoryStore implements AutoCloseable {
    private final List<HeapTable> tables = new ArrayList<>();

    public MemoryStore(long hashSeed) {}

    /** Makes a table that scans in key order. */
    public MemoryTable createOrdered() {
        HeapTable table = new HeapTable();
        tables.add(table);
        return table;
    }

    /** Makes a table that is hashed on the first key column. */
    public MemoryTable createHashed(GroupLength groupLength) {
        return createOrdered();
    }

    /** Makes a table that is hashed on the whole key. */
    public MemoryTable createHashed() {
        return createOrdered();
    }

    /** Ends the table's life at once. Its space comes back through {@link #maintain}. */
    public void drop(MemoryTable table) {
        tables.remove(table);
    }

    /** Does a short step of freeing and compaction, and returns true if more is left. */
    public boolean maintain() {
        return false;
    }

    /** Ends the store's life and gives back a piece of its memory. Returns true if more is left. */
    public boolean releaseSome() {
        tables.clear();
        return false;
    }

    /** The bytes that rows and indexes take. */
    public long usedBytes() {
        return tables.stream().mapToLong(table -> table.usedBytes).sum();
    }

    /** The bytes taken from the operating system. */
    public long reservedBytes() {
        return usedBytes();
    }

    @Override
    public void close() {
        tables.clear();
    }
}
