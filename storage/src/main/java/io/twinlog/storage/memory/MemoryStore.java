package io.twinlog.storage.memory;

import java.util.Arrays;
import java.util.stream.Stream;

/**
 * A set of memory tables and the memory that they share. Many threads may use the tables, each through a
 * {@link TableAccess} of its own. The methods that create, drop, maintain and close are for the sole owner: the one
 * thread at work, at a time when no access holds a latch. A store must be closed or released, since the garbage
 * collector does not free its memory.
 */
public final class MemoryStore implements SharedStore, AutoCloseable {
    private static final int CHUNKS_PER_RELEASE = 64;
    private static final int SPLITS_PER_STEP = 8;

    final Compactor compactor;

    private final TableSet tables = new TableSet();
    private final KeyedHash hasher;
    private final TableAccess access;
    private final RowTrimmer trimmer;

    /** @param hashSeed decides the order of hashed tables; keep it from users, who could else choose keys that collide */
    public MemoryStore(long hashSeed) {
        hasher = new KeyedHash(hashSeed);
        access = new TableAccess(this, tables, TableAccess.Mode.SOLE);
        trimmer = new RowTrimmer(access);
        compactor = new Compactor(tables, tables.ownersAllocator, new BlockMover(tables, access));
    }

    @Override
    public KeyedHash hasher() {
        return hasher;
    }

    /** The access of the sole owner. */
    public TableAccess access() {
        return access;
    }

    /** Makes an access for one more thread. Any thread may call it at any time. */
    @Override
    public TableAccess newAccess(TableAccess.Mode mode) {
        return mode == TableAccess.Mode.SOLE ? access : new TableAccess(this, tables, mode);
    }

    /** Makes a table that scans in key order. */
    public MemoryTable createOrdered() {
        return tables.add(owner -> new MemoryTable(this, tables, owner, null));
    }

    /** Makes a table that is hashed on the first key column. */
    public MemoryTable createHashed(GroupLength groupLength) {
        return tables.add(owner -> new MemoryTable(this, tables, owner, groupLength));
    }

    /** Makes a table that is hashed on the whole key. */
    public MemoryTable createHashed() {
        return tables.add(owner -> new MemoryTable(this, tables, owner, GroupLength.WHOLE_KEY));
    }

    /**
     * Makes an index, which is read like an ordered table and never written. From now on, a row that is put gets an entry
     * whose key is its columns and then its own key. Older rows need {@link TableAccess#renewEntries}.
     *
     * @param maxEntryBytes a row whose entry would be longer gets none
     */
    public MemoryTable createIndex(MemoryTable table, IndexColumns columns, int maxEntryBytes) {
        MemoryTable entries = createOrdered();
        table.secondaries = Stream.concat(
                        Arrays.stream(table.secondaries),
                        Stream.of(new SecondaryIndex(entries, columns, maxEntryBytes)))
                .toArray(SecondaryIndex[]::new);
        entries.indexed = table;
        return entries;
    }

    /**
     * From now on, every value starts with the number of a lease or with zero, as a varint, and the store can find the rows
     * of a lease. It must have no leased rows yet.
     *
     * @param host is charged the space that this takes, and must never be dropped
     */
    public void keepLeaseRows(MemoryTable host) {
        tables.leaseRowsOwner = host.owner;
    }

    /**
     * Visits the rows of a lease, some perhaps twice. Returns false if the visitor stopped it, or if it has done enough work for one step. Each call starts anew, so the caller gets further by deleting the rows. For the sole owner.
     */
    public boolean visitRowsOf(long lease, LeasedRowVisitor visitor) {
        return tables.visitRowsOf(lease, visitor);
    }

    /** Ends the table's life at once. An index must not outlive its table. Its space comes back through {@link #maintain}. */
    public void drop(MemoryTable table) {
        access.checkWritable(table);
        tables.remove(table);
        MemoryTable indexed = table.indexed;
        if (indexed != null) {
            trimmer.add(indexed);
            indexed.secondaries = Arrays.stream(indexed.secondaries)
                    .filter(index -> !index.entries().equals(table))
                    .toArray(SecondaryIndex[]::new);
        }
        compactor.tableDropped(tables.total(table.owner, TableCounters.BYTES));
    }

    /** The sole owner's {@link TableAccess#prefetch}. */
    public void prefetch() {
        access.prefetch();
    }

    /** Whether {@link #maintain} has work to do. Any thread may ask at any time. */
    @Override
    public boolean needsMaintenance() {
        return (tables.hasOverdueSplits
                        || trimmer.hasWork()
                        || !tables.leasesToForget.isEmpty()
                        || tables.leaseWeeder.hasWork()
                        || compactor.hasWork())
                && !tables.isClosed();
    }

    /** Does a short step of growth, freeing or compaction, and returns true if more is left. */
    public boolean maintain() {
        // A scan holds addresses while its visitor runs, so no block may move then.
        if (access.isScanning() || tables.isClosed()) {
            return false;
        }
        if (tables.hasOverdueSplits) {
            tables.hasOverdueSplits = splitOverdue();
        }
        for (Long lease = tables.leasesToForget.poll(); lease != null; lease = tables.leasesToForget.poll()) {
            tables.forgetLease(lease);
        }
        tables.weedLeaseRows();
        trimmer.step();
        compactor.step();
        return needsMaintenance();
    }

    /** Makes ordered tables and indexes about as small as rising keys leave them. It visits every leaf. */
    public void pack() {
        TreeBalancer balancer = new TreeBalancer(tables, tables.ownersAllocator, access.latches);
        for (int owner = 0; owner < tables.numberLimit(); owner++) {
            MemoryTable table = tables.live(owner);
            if (table != null && !table.isHashed()) {
                balancer.pack(table, table.root);
            }
        }
    }

    /** Ends the store's life and gives back a piece of its memory. Returns true if more is left. */
    public boolean releaseSome() {
        return release(CHUNKS_PER_RELEASE);
    }

    /**
     * The bytes that rows and indexes take. Any thread may ask at any time. Every delete by the sole owner lowers it. It
     * lacks each latching access's current batch, and at most a 4,096th of the total from its earlier ones.
     */
    @Override
    public long usedBytes() {
        return tables.usedBytes();
    }

    /**
     * Makes compaction aim to keep {@link #reservedBytes} within about 12 MiB of this, instead of within a quarter more
     * than is used. It never aims closer than a thirty-second more than is used, and it refuses no write.
     */
    @Override
    public void setCeiling(long reservedBytes) {
        tables.heap.setCeiling(reservedBytes);
    }

    /** The bytes taken from the operating system, for any thread. The first 2 MiB cost memory only as they fill. */
    @Override
    public long reservedBytes() {
        return tables.heap.reservedBytes();
    }

    @Override
    public void close() {
        release(Integer.MAX_VALUE);
    }

    /** Returns true if more may be left. */
    private boolean splitOverdue() {
        int splits = 0;
        for (int owner = 0; owner < tables.numberLimit(); owner++) {
            MemoryTable table = tables.live(owner);
            HashIndex index = table == null ? null : table.index;
            while (index != null && index.growOverdue(tables.ownersAllocator, access.latches)) {
                if (++splits == SPLITS_PER_STEP) {
                    return true;
                }
            }
        }
        return false;
    }

    private boolean release(int chunkLimit) {
        if (access.isScanning()) {
            throw new IllegalStateException("a memory store cannot close while a table is being scanned");
        }
        tables.close();
        tables.heap.abandonChunks(chunkLimit);
        return tables.heap.chunkCount() > 0;
    }
}
