package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.offheap.AddressSpace;
import io.twinlog.storage.offheap.ChunkSupply;
import io.twinlog.storage.offheap.Memory;
import io.twinlog.storage.offheap.Touches;
import java.util.Arrays;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * For each lease, the addresses of the rows that one thread has written under it. A write appends one, and a delete is only
 * counted, so threads share nothing here unless they meet many thousands of leases. A row list that fills up drops the addresses that no longer hold a row of its
 * lease, and grows only if most still do. The {@link LeaseWeeder} does that for the lists that are no longer written to.
 *
 * <p>A lease with a large share of all rows is <i>unlisted</i> and costs nothing more. When it ends, a
 * {@link HeapWalk} lists its rows again, which is in proportion to them anyway.
 */
final class LeaseRowIndex {
    // A row list is a block: the header, whose value length is the count; its name; and tagged addresses.
    private static final int NAME = Block.HEADER_BYTES;
    private static final int ADDRESSES = NAME + Long.BYTES;
    private static final int MOST_ADDRESSES = (SizeClass.MAX_BYTES - ADDRESSES) / Long.BYTES;
    private static final int FEWEST_ADDRESSES = 2;

    /** A row list that outgrows a block is split into this many. A name is the lease, then 0 for the whole or a part from 1 on. */
    private static final int PARTS = 16;

    private static final int PART_BITS = 5;

    // In place of a block, under the name of the whole.
    private static final long NONE = 0;
    private static final long SPLIT = -1;
    private static final long UNLISTED = -2;

    /** A lease is unlisted once it has this many rows, if they are also this share of all. */
    private static final int UNLISTED_ROWS = 2048;

    private static final int UNLISTED_DIVISOR = 256;

    /** The stale addresses that one visit passes over. */
    private static final int MOST_PASSED = 2048;
    /** The rows that one step enrols for other leases than the one visited. More would fill their lists faster than they empty. */
    private static final int MOST_OF_OTHERS = 512;

    private static final int UNLISTED_SLOT_BITS = 7;
    private static final int MOST_WAITING = 64;
    private static final int GONE_PER_REPORT = 1024;

    /** With fewer addresses in all lists, as when every lease is unlisted, no delete is worth stopping the threads for. */
    private static final int FEWEST_TO_WEED = 4096;
    /** A thread's map then takes 256 KiB of the heap. It leaves further leases to the sole owner's, which the threads use in turn. */
    private static final int MOST_OF_A_THREAD = 12_000;

    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    private final TableSet set;
    private final Allocator allocator;

    /** It is on the heap. The most leases take 4 MiB. */
    private final Long2LongHashMap blocks = new Long2LongHashMap(8, 0.8f, NONE);

    /** Some of the leases that are unlisted in that map. Most rows are of such a lease, and need no more than a look here. */
    private final long[] unlisted = new long[1 << UNLISTED_SLOT_BITS];

    // Rows that were enrolled and are in no row list yet, and what their leases have under their names.
    private final long[] waitingLeases = new long[MOST_WAITING];
    private final long[] waitingAddresses = new long[MOST_WAITING];
    private final long[] found = new long[MOST_WAITING];
    private int waitingCount;

    /** While a row list is weeded: its addresses, and an open-addressed set of those seen. */
    private long[] kept = {};

    private long[] seen = {};
    private int passed;

    /** The addresses in its row lists. */
    private long listed;

    private int unreportedGone;

    LeaseRowIndex(TableSet set, Allocator allocator) {
        this.set = set;
        this.allocator = allocator;
    }

    /** The varint that starts the row's value, or 0 if values carry no leases. */
    long leaseOf(long row) {
        long word = set.leaseRowsOwner < 0 ? 0 : RowLayout.firstWordOfValue(row);
        long lease = (word >>> (Long.SIZE - Byte.SIZE)) & 0x7F;
        for (int shift = 7; word < 0; shift += 7) {
            word <<= Byte.SIZE;
            lease |= ((word >>> (Long.SIZE - Byte.SIZE)) & 0x7F) << shift;
        }
        return lease;
    }

    /** Runs after a row was written at this address. */
    void enrol(long row, long leaseBefore) {
        long lease = leaseOf(row);
        if (lease == leaseBefore) {
            return;
        }
        countGone(leaseBefore);
        if (mayBeListed(lease)) {
            if (waitingCount == waitingLeases.length) {
                addWaitingOf(this, allocator);
            }
            waitingLeases[waitingCount] = lease;
            waitingAddresses[waitingCount++] = tagged(row);
        }
    }

    /** Runs before a row's address is given up. */
    void noteGone(long row) {
        countGone(leaseOf(row));
    }

    /** A lease that is unlisted here may have lists in other threads. */
    private void countGone(long lease) {
        if (lease != 0 && ++unreportedGone == GONE_PER_REPORT) {
            unreportedGone = 0;
            if (set.listedLeaseRows() >= FEWEST_TO_WEED) {
                set.leaseWeeder.noteGone(GONE_PER_REPORT);
            }
        }
    }

    private boolean mayBeListed(long lease) {
        return lease != 0 && lease != unlisted[slotOf(lease)];
    }

    long listed() {
        return listed;
    }

    /** The names of its row lists, among others that {@link #tidy} passes over. */
    long[] names() {
        long[] names = new long[blocks.size()];
        Long2LongHashMap.KeyIterator keys = blocks.keySet().iterator();
        Arrays.setAll(names, _ -> keys.nextValue());
        return names;
    }

    /**
     * Weeds a row list, and gives back the room that it no longer needs. Returns how many addresses it had.
     *
     * @param caller the allocator of the calling thread
     */
    int tidy(long name, Allocator caller) {
        long rowList = blocks.get(name);
        if (rowList <= 0) {
            return 0;
        }
        int before = Block.valueLength(rowList);
        int count = weed(rowList, name >>> PART_BITS, NONE);
        if (count == 0) {
            free(blocks.remove(name), caller);
        } else if (2 * roomFor(count) <= capacity(rowList)) {
            free(rowList, caller);
            fill(create(name, roomFor(count), caller), kept, count);
        } else {
            fill(rowList, kept, count);
        }
        return before;
    }

    /** Adds the rows that have been enrolled with these row lists or others. Among many leases each row list is a cache miss, and here those overlap. */
    void addWaitingOf(LeaseRowIndex source, Allocator caller) {
        int count = source.waitingCount;
        source.waitingCount = 0;
        for (int i = 0; i < count; i++) {
            found[i] = blocks.get(name(source.waitingLeases[i], 0));
        }
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += Memory.getLong(Math.max(0, found[i]));
        }
        for (int i = 0; i < count; i++) {
            sum += found[i] > 0 ? Memory.getLong(cell(found[i], Block.valueLength(found[i]))) : 0;
        }
        Touches.keep((int) sum);
        LeaseRowIndex shared = set.ownersAllocator.leaseRows;
        for (int i = 0; i < count; i++) {
            long lease = source.waitingLeases[i];
            if (found[i] == UNLISTED) {
                unlisted[slotOf(lease)] = lease;
            } else if (found[i] != NONE || blocks.size() < MOST_OF_A_THREAD || equals(shared)) {
                add(lease, source.waitingAddresses[i], caller);
            } else {
                source.waitingLeases[source.waitingCount] = lease;
                source.waitingAddresses[source.waitingCount++] = source.waitingAddresses[i];
            }
        }
        if (source.waitingCount > 0) {
            // The sole owner does not work while any thread writes.
            synchronized (shared) {
                shared.addWaitingOf(source, caller);
            }
        }
    }

    /** Lists the rows that are written under an unlisted lease from now on. Returns false if it was not unlisted. */
    boolean relist(long lease) {
        boolean wasUnlisted = blocks.get(name(lease, 0)) == UNLISTED;
        if (wasUnlisted) {
            forget(lease, allocator);
        }
        return wasUnlisted;
    }

    /**
     * Enrols the rows of some leases among the next blocks of a walk, and visits those of one. They are then found again, should
     * their deletion fail.
     */
    void walk(HeapWalk walk, LongPredicate isWanted, long visited, LeasedRowVisitor visitor) {
        walk.beginStep();
        // Enrolling may allocate, which leaves the walk valid, as any other write does.
        for (int ofOthers = 0; ofOthers < MOST_OF_OTHERS; ) {
            long row = walk.next();
            if (row == 0) {
                return;
            }
            long lease = leaseOf(row);
            MemoryTable table = isWanted.test(lease) ? set.live(Block.owner(row)) : null;
            if (table != null) {
                enrol(row, 0);
                if (lease != visited) {
                    ofOthers++;
                } else if (!visitRow(table, row, visitor)) {
                    return;
                }
            }
        }
    }

    private boolean visitRow(MemoryTable table, long row, LeasedRowVisitor visitor) {
        ByteSink key = allocator.scratch;
        key.truncate(0);
        RowLayout.appendKey(row, key);
        return visitor.visit(table, key.toByteArray(), RowLayout.storedBytes(row));
    }

    /** Returns false if it stopped before the end. */
    boolean visit(long lease, LeasedRowVisitor visitor) {
        passed = 0;
        for (int part = lastPart(lease); part >= 0; part--) {
            long rowList = blocks.get(name(lease, part));
            if (rowList > 0 && !visit(rowList, lease, visitor)) {
                return false;
            }
        }
        return true;
    }

    /** @param freer the allocator of the calling thread */
    void forget(long lease, Allocator freer) {
        unlisted[slotOf(lease)] = 0;
        for (int part = lastPart(lease); part >= 0; part--) {
            long rowList = blocks.remove(name(lease, part));
            if (rowList > 0) {
                free(rowList, freer);
            }
        }
    }

    /** Does nothing if the row list is another thread's. */
    void moved(long rowList, long copy) {
        long name = Memory.getLong(copy + NAME);
        if (blocks.get(name) == rowList) {
            blocks.put(name, copy);
        }
    }

    private void add(long lease, long address, Allocator caller) {
        int part = 0;
        long rowList = blocks.get(name(lease, 0));
        if (rowList == UNLISTED) {
            return;
        }
        if (rowList == SPLIT) {
            part = partOf(address);
            rowList = blocks.get(name(lease, part));
        }
        if (rowList == NONE) {
            rowList = create(name(lease, part), FEWEST_ADDRESSES, caller);
        }
        int count = Block.valueLength(rowList);
        if (count < capacity(rowList)) {
            Memory.putLong(cell(rowList, count), address);
            setCount(rowList, count + 1);
        } else {
            renew(lease, part, rowList, address, caller);
        }
    }

    /** Replaces a full row list with one that has its live addresses, one more, and room. */
    private void renew(long lease, int part, long full, long address, Allocator caller) {
        int count = weed(full, lease, address);
        int wanted = roomFor(count);
        long rows = part == 0 ? count : (long) count * PARTS;
        if ((part > 0 && wanted > MOST_ADDRESSES)
                || (rows >= UNLISTED_ROWS && rows * UNLISTED_DIVISOR >= set.totalRows())) {
            forget(lease, caller);
            blocks.put(name(lease, 0), UNLISTED);
            return;
        }
        free(full, caller);
        if (wanted <= MOST_ADDRESSES) {
            fill(create(name(lease, part), wanted, caller), kept, count);
            return;
        }
        blocks.put(name(lease, 0), SPLIT);
        for (long live : Arrays.copyOf(kept, count)) {
            add(lease, live, caller);
        }
    }

    /** Leaves the live addresses, and the new one unless it is {@link #NONE}, in {@link #kept}, each once and in their order. Returns how many. */
    private int weed(long rowList, long lease, long added) {
        int count = Block.valueLength(rowList);
        int slots = Integer.highestOneBit(count + 1) * 4;
        if (seen.length < slots) {
            kept = new long[slots / 2];
            seen = new long[slots];
        }
        // The rows are loaded in a loop that does nothing else, so that their cache misses overlap.
        long sum = 0;
        for (int i = 0; i < count; i++) {
            sum += Memory.getLong(TaggedAddress.blockAt(cell(rowList, i)));
        }
        Touches.keep((int) sum);
        Arrays.fill(seen, 0, slots, 0);
        int live = 0;
        for (int i = 0; i <= count; i++) {
            long address = i == count ? added : Memory.getLong(cell(rowList, i));
            if (address != NONE && tableOfLive(address, lease) != null && isFirstSight(address, slots)) {
                kept[live++] = address;
            }
        }
        return live;
    }

    private boolean isFirstSight(long address, int slots) {
        int slot = (int) ((address * SPREAD) >>> Integer.SIZE) & (slots - 1);
        while (seen[slot] != 0 && seen[slot] != address) {
            slot = (slot + 1) & (slots - 1);
        }
        boolean first = seen[slot] == 0;
        seen[slot] = address;
        return first;
    }

    private boolean visit(long rowList, long lease, LeasedRowVisitor visitor) {
        for (int i = Block.valueLength(rowList) - 1; i >= 0; i--) {
            long address = Memory.getLong(cell(rowList, i));
            long row = TaggedAddress.block(address);
            MemoryTable table = tableOfLive(address, lease);
            if (table == null) {
                int last = Block.valueLength(rowList) - 1;
                Memory.putLong(cell(rowList, i), Memory.getLong(cell(rowList, last)));
                setCount(rowList, last);
            }
            if (table == null ? ++passed == MOST_PASSED : !visitRow(table, row, visitor)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Null unless the address holds a row of the lease. While its chunk lives, an address stays the start of a block. The answer may be
     * wrong for a row that another thread is writing, but if that ends up with this lease, that thread enrols it.
     */
    private @Nullable MemoryTable tableOfLive(long address, long lease) {
        long row = TaggedAddress.block(address);
        return address == tagged(row) ? tableIfRowOf(row, lease) : null;
    }

    private @Nullable MemoryTable tableIfRowOf(long block, long lease) {
        return Block.kind(block) == Block.ROW && leaseOf(block) == lease ? set.live(Block.owner(block)) : null;
    }

    private static int roomFor(int count) {
        return FEWEST_ADDRESSES + count * 7 / 4;
    }

    private long create(long name, int capacity, Allocator caller) {
        long rowList =
                caller.allocate(Block.INDEX, set.leaseRowsOwner, SizeClass.of(ADDRESSES + capacity * Long.BYTES));
        Memory.putLong(rowList + NAME, name);
        blocks.put(name, rowList);
        return rowList;
    }

    private void free(long rowList, Allocator caller) {
        setCount(rowList, 0);
        caller.free(rowList);
    }

    private void fill(long rowList, long[] addresses, int count) {
        for (int i = 0; i < count; i++) {
            Memory.putLong(cell(rowList, i), addresses[i]);
        }
        setCount(rowList, count);
    }

    private void setCount(long rowList, int count) {
        listed += count - Block.valueLength(rowList);
        Block.setLengths(rowList, 0, count);
    }

    private int lastPart(long lease) {
        return blocks.get(name(lease, 0)) == SPLIT ? PARTS : 0;
    }

    /** It depends only on the place within the chunk, since chunks' numbers differ from one run of a simulation to the next. */
    private static int partOf(long address) {
        long place = TaggedAddress.block(address) % AddressSpace.CHUNK_BYTES;
        return 1 + (int) Math.unsignedMultiplyHigh(place * SPREAD, PARTS);
    }

    private static int slotOf(long lease) {
        return (int) ((lease * SPREAD) >>> -UNLISTED_SLOT_BITS);
    }

    private static long tagged(long row) {
        return TaggedAddress.of(ChunkSupply.SHARED.lifeOf(AddressSpace.chunkOf(row)), row);
    }

    private static long name(long lease, int part) {
        return lease << PART_BITS | part;
    }

    private static int capacity(long rowList) {
        return (Block.bytes(rowList) - ADDRESSES) / Long.BYTES;
    }

    private static long cell(long rowList, int index) {
        return rowList + ADDRESSES + (long) index * Long.BYTES;
    }
}
