package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.AddressSpace;
import io.twinlog.storage.offheap.ChunkSupply;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A store's tables, by the numbers that their blocks carry, and the state that all its accesses share. */
final class TableSet {
    /** A writer reports its bytes when they reach this share of the total, so the total is never far out. */
    private static final int UNREPORTED_DIVISOR = 4096;

    final BlockHeap heap = new BlockHeap();
    final Allocator ownersAllocator = new Allocator(this, BlockHeap.NO_CHUNK);
    /** Rises when the sole owner moves or frees blocks behind their latches. Addresses kept from before are void. */
    long generation;
    /** A writer sets this when it leaves a split to maintenance. */
    volatile boolean hasOverdueSplits;

    /** The table that the blocks of {@link LeaseRowIndex} belong to, or -1 if values carry no leases. */
    int leaseRowsOwner = -1;

    final Queue<Long> leasesToForget = new ConcurrentLinkedQueue<>();

    final LeaseWeeder leaseWeeder = new LeaseWeeder();

    private final LeaseWalk leaseWalk = new LeaseWalk(heap);

    private final AtomicLong reportedBytes = new AtomicLong();
    /** Each holder's latches, at the number of its bit. */
    private final @Nullable HeldLatches[] holders = new HeldLatches[Latch.MAX_HOLDERS];
    /** The sole owner's, and then one for each holder's bit that was ever used. Each outlives its access. */
    private volatile Allocator[] allocators = {ownersAllocator};

    private @Nullable MemoryTable[] tables = new MemoryTable[0];
    private int keyLatchChunk = BlockHeap.NO_CHUNK;
    private int avoidedChunk = BlockHeap.NO_CHUNK;
    private volatile boolean closed;

    /** Makes a table with a number that no block carries. */
    synchronized MemoryTable add(IntFunction<MemoryTable> constructor) {
        checkOpen();
        int owner = 0;
        while (owner < tables.length && (tables[owner] != null || total(owner, TableCounters.BYTES) > 0)) {
            owner++;
        }
        if (owner > Block.MAX_OWNER) {
            throw new IllegalStateException("a memory store holds at most " + owner + " tables");
        }
        boolean grows = owner == tables.length;
        if (grows) {
            tables = Arrays.copyOf(tables, 2 * owner + 1);
        }
        for (Allocator allocator : allocators) {
            if (grows) {
                allocator.counters.makeRoomFor(tables.length);
            }
            allocator.counters.clear(owner);
        }
        MemoryTable table = constructor.apply(owner);
        tables[owner] = table;
        return table;
    }

    void remove(MemoryTable table) {
        if (table.owner >= tables.length || tables[table.owner] != table) {
            throw new IllegalArgumentException("the table is not one of this store's, or was dropped before");
        }
        for (Allocator allocator : allocators) {
            // The error that was small beside this table may not be small beside the rest.
            reportBytes(allocator.counters, true);
        }
        if (leaseRowsOwner >= 0 && table.indexed == null) {
            leaseWeeder.noteGone(total(table.owner, TableCounters.ROWS));
        }
        table.retired = true;
        tables[table.owner] = null;
        generation++;
    }

    /** Makes every table refuse further use. */
    synchronized void close() {
        for (MemoryTable table : tables) {
            if (table != null) {
                remove(table);
            }
        }
        if (keyLatchChunk != BlockHeap.NO_CHUNK) {
            ChunkSupply.SHARED.giveBack(keyLatchChunk);
            keyLatchChunk = BlockHeap.NO_CHUNK;
        }
        closed = true;
    }

    boolean isClosed() {
        return closed;
    }

    /** One more than the highest number that a table may have. */
    int numberLimit() {
        return tables.length;
    }

    @Nullable
    MemoryTable live(int owner) {
        return tables[owner];
    }

    /** Gives a latching access a holder's bit that no other has. */
    synchronized HeldLatches addHolder() {
        checkOpen();
        int number = Arrays.asList(holders).indexOf(null);
        if (number < 0) {
            throw new IllegalStateException("a memory store has at most " + holders.length + " latching accesses");
        }
        if (keyLatchChunk == BlockHeap.NO_CHUNK) {
            keyLatchChunk = ChunkSupply.SHARED.takeUntouched();
        }
        if (number + 1 == allocators.length) {
            Allocator[] more = Arrays.copyOf(allocators, number + 2);
            more[number + 1] = new Allocator(this, avoidedChunk);
            more[number + 1].counters.makeRoomFor(tables.length);
            allocators = more;
        }
        HeldLatches latches = new HeldLatches(1L << number, AddressSpace.startOf(keyLatchChunk));
        holders[number] = latches;
        return latches;
    }

    synchronized void removeHolder(HeldLatches latches) {
        holders[Long.numberOfTrailingZeros(latches.mine)] = null;
    }

    Allocator allocatorOf(HeldLatches latches) {
        return allocators[latches.mine == 0 ? 0 : 1 + Long.numberOfTrailingZeros(latches.mine)];
    }

    /** Tells each of these holders that it holds one more latch. */
    void bequeath(long latch, long holderBits) {
        for (long rest = holderBits; rest != 0; rest &= rest - 1) {
            Objects.requireNonNull(holders[Long.numberOfTrailingZeros(rest)]).inherit(latch);
        }
    }

    synchronized void avoidChunk(int chunk) {
        avoidedChunk = chunk;
        for (Allocator allocator : allocators) {
            allocator.avoid(chunk);
        }
    }

    /** The sum of one of a table's {@link TableCounters}. */
    long total(int owner, int which) {
        long total = 0;
        for (Allocator allocator : allocators) {
            total += allocator.counters.get(owner, which);
        }
        return total;
    }

    /** The rows of all tables but indexes. It is a guess while others write. */
    long totalRows() {
        long rows = 0;
        for (MemoryTable table : tables) {
            rows += table == null || table.indexed != null ? 0 : total(table.owner, TableCounters.ROWS);
        }
        return rows;
    }

    /** The addresses in all row lists. It is a guess while others write. */
    long listedLeaseRows() {
        long listed = 0;
        for (Allocator allocator : allocators) {
            listed += allocator.leaseRows.listed();
        }
        return listed;
    }

    /** The sole owner calls this before it looks at any row list. */
    private void completeLeaseRows() {
        for (Allocator allocator : allocators) {
            ownersAllocator.leaseRows.addWaitingOf(allocator.leaseRows, ownersAllocator);
        }
    }

    /** A row that moves behind a walk is not missed, since its lease is listed again before the walk begins. */
    boolean visitRowsOf(long lease, LeasedRowVisitor visitor) {
        completeLeaseRows();
        for (Allocator allocator : allocators) {
            if (allocator.leaseRows.relist(lease)) {
                leaseWalk.add(lease);
            }
        }
        if (!Arrays.stream(allocators).allMatch(allocator -> allocator.leaseRows.visit(lease, visitor))) {
            return false;
        }
        return !leaseWalk.stepFor(lease, ownersAllocator.leaseRows, visitor);
    }

    void forgetLease(long lease) {
        leaseWalk.remove(lease);
        completeLeaseRows();
        for (Allocator allocator : allocators) {
            allocator.leaseRows.forget(lease, ownersAllocator);
        }
    }

    void weedLeaseRows() {
        if (leaseWeeder.hasWork()) {
            leaseWeeder.step(allocators, listedLeaseRows());
        }
    }

    void leasedRowMoved(long block, long copy) {
        for (Allocator allocator : allocators) {
            allocator.leaseRows.moved(block, copy);
        }
    }

    /** One thread may have deleted rows that another has yet to report. */
    long usedBytes() {
        return closed ? 0 : Math.max(0, reportedBytes.get() + ownersAllocator.counters.unreportedBytes());
    }

    /** A latching access calls this between batches. */
    void reportBytes(TableCounters counters, boolean always) {
        long bytes = counters.unreportedBytes();
        if (bytes != 0 && (always || Math.abs(bytes) >= usedBytes() / UNREPORTED_DIVISOR)) {
            reportedBytes.addAndGet(bytes);
            counters.markReported();
        }
    }

    private void checkOpen() {
        if (closed) {
            throw new IllegalStateException("the memory store is closed");
        }
    }
}
