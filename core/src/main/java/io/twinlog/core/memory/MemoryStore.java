package io.twinlog.core.memory;

import org.jspecify.annotations.Nullable;

/**
 * A set of memory tables and the memory that they share. One thread at a time may use it. It must be
 * closed or released: the garbage collector does not free its memory.
 */
public final class MemoryStore implements AutoCloseable {
    private static final int CHUNKS_PER_RELEASE = 64;

    private final TableSet tables = new TableSet();
    private final KeyedHash hasher;
    private final TableAccess access = new TableAccess(this, TableAccess.Mode.SOLE);

    @Nullable
    TableAccess writer;

    int readers;

    /** @param hashSeed decides the order of hashed tables; keep it from users, who could else choose keys that collide */
    public MemoryStore(long hashSeed) {
        hasher = new KeyedHash(hashSeed);
    }

    public KeyedHash hasher() {
        return hasher;
    }

    /** The access of the sole owner, for use while no other is at work or holds a latch. */
    public TableAccess access() {
        return access;
    }

    /** Makes an access for one more thread. */
    public TableAccess newAccess(TableAccess.Mode mode) {
        return new TableAccess(this, mode);
    }

    /** Whether {@link #maintain} has work to do. Any thread may ask at any time. */
    public boolean needsMaintenance() {
        return tables.compactor.hasWork();
    }

    /** Makes a table that scans in key order. */
    public MemoryTable createOrdered() {
        return tables.add(owner -> new OrderedTable(tables, owner));
    }

    /** Makes a table that is hashed on the first key column. */
    public MemoryTable createHashed(GroupLength groupLength) {
        return tables.add(owner -> new HashedTable(tables, owner, hasher, groupLength));
    }

    /** Makes a table that is hashed on the whole key. */
    public MemoryTable createHashed() {
        return createHashed((key, offset, length) -> length);
    }

    /** Ends the table's life at once. Its space comes back through {@link #maintain}. */
    public void drop(MemoryTable table) {
        tables.drop(table);
    }

    /**
     * Brings the rows of the keys {@link MemoryTable#willNeed noted} since the last call into the processor's cache,
     * together. With 32 or more keys, that takes a fraction of the time of missing them one by one.
     */
    public void prefetch() {
        tables.prefetcher.run();
    }

    /** Does a short step of freeing and compaction, and returns true if more is left. */
    public boolean maintain() {
        return tables.mayCompact() && tables.compactor.step();
    }

    /** Ends the store's life and gives back a piece of its memory. Returns true if more is left. */
    public boolean releaseSome() {
        return release(CHUNKS_PER_RELEASE);
    }

    /** The bytes that rows and indexes take. Every delete of a row lowers it. */
    public long usedBytes() {
        return tables.heap.usedBytes();
    }

    /** The bytes taken from the operating system. The first 2 MiB cost memory only as they fill. */
    public long reservedBytes() {
        return tables.heap.reservedBytes();
    }

    @Override
    public void close() {
        release(Integer.MAX_VALUE);
    }

    private boolean release(int chunkLimit) {
        tables.close();
        tables.heap.abandonChunks(chunkLimit);
        return tables.heap.chunkCount() > 0;
    }
}
