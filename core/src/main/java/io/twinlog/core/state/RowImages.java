package io.twinlog.core.state;

import io.twinlog.core.commit.Gate;
import io.twinlog.core.memory.MemoryTable;
import io.twinlog.core.memory.RowKey;
import io.twinlog.core.memory.TableAccess;
import io.twinlog.core.offheap.Touches;
import io.twinlog.core.port.Threads;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.agrona.collections.IntArrayList;

/**
 * Writes row images to the memory tables. Images overwrite, so only those of one key must keep their order. A long run of
 * them is therefore dealt into parts by key, and the workers, who have little else to do on a follower, help the loop
 * with the parts. The loop takes whichever are left, so it never waits for a worker that has yet to wake.
 */
final class RowImages {
    private static final int MOST_IMAGES = 8192;
    private static final int PART_BITS = 3;
    private static final int PARTS = 1 << PART_BITS;
    private static final int MOST_HELPERS = 3;

    /** The rows of this many images are loaded into the processor's cache together. */
    private static final int PREFETCHED = 128;

    // An image is these five numbers.
    private static final int TABLE = 0;
    private static final int KEY = 1;
    private static final int KEY_LENGTH = 2;
    private static final int VALUE = 3;
    private static final int VALUE_LENGTH = 4;
    private static final int FIELDS = 5;

    private static final byte[] NOTHING = {};

    /** Some of the images, in their order, and the rows that they replaced. */
    private static final class Part {
        final IntArrayList images = new IntArrayList();
        final ByteSink undo = new ByteSink();
        int undoMerged;
    }

    private final MemoryTables tables;
    private final Threads threads;
    private final IntPredicate isWorthSharing;
    private final Part[] parts = Stream.generate(Part::new).limit(PARTS).toArray(Part[]::new);
    private final IntArrayList all = new IntArrayList();
    private final Writer sole;

    /** The loop's, and then one for each worker that helps. They are made when they are first needed. */
    private final List<Writer> sharers = new ArrayList<>();

    private final AtomicInteger nextPart = new AtomicInteger(PARTS);
    private final AtomicInteger unfinishedParts = new AtomicInteger();
    private byte[] source = NOTHING;
    private int[] images = new int[PREFETCHED * FIELDS];
    private int end;

    /** @param isWorthSharing is given the bytes that some images span. Sharing them is sooner done, but costs more in all. */
    RowImages(Gate.Shut shut, MemoryTables tables, Threads threads, IntPredicate isWorthSharing) {
        this.tables = tables;
        this.threads = threads;
        this.isWorthSharing = isWorthSharing;
        this.sole = new Writer(tables.store(shut).access());
    }

    /**
     * Adds the memory rows among these, which lie in the same array as the others since the last {@link #write}. They are
     * in the tables after the next at the latest.
     */
    void add(Gate.Shut shut, Writes writes, ByteSink undo) {
        while (writes.next()) {
            if (writes.onDisk()) {
                continue;
            }
            if (end == images.length) {
                images = Arrays.copyOf(images, 2 * end);
            }
            source = writes.array();
            images[end + TABLE] = writes.tableId();
            images[end + KEY] = writes.keyOffset();
            images[end + KEY_LENGTH] = writes.keyLength();
            images[end + VALUE] = writes.valueOffset();
            images[end + VALUE_LENGTH] = writes.valueLength();
            end += FIELDS;
            if (end == MOST_IMAGES * FIELDS) {
                write(shut, undo);
            }
        }
    }

    /** Appends the rows that the images replace to the sink, in the order of the images. */
    void write(Gate.Shut shut, ByteSink undo) {
        if (end == 0) {
            return;
        }

        if (threads.workers() > 1 && isWorthSharing.test(images[end - FIELDS + KEY] - images[KEY])) {
            writeTogether(undo);
        } else {
            for (int image = 0; image < end; image += FIELDS) {
                all.addInt(image);
            }
            sole.write(all, undo);
        }
        all.clear();
        source = NOTHING;
        end = 0;
    }

    private void writeTogether(ByteSink undo) {
        while (sharers.size() <= Math.min(threads.workers() - 1, MOST_HELPERS)) {
            sharers.add(new Writer(tables.store().newAccess(TableAccess.Mode.LATCHING)));
        }
        for (int image = 0; image < end; image += FIELDS) {
            int part = partOf(images[image + KEY], images[image + KEY_LENGTH]);
            all.addInt(part);
            parts[part].images.addInt(image);
        }
        unfinishedParts.set(PARTS);
        nextPart.set(0);
        for (int helper = 1; helper < sharers.size(); helper++) {
            threads.help(helper, sharers.get(helper)::writeParts);
        }
        sharers.getFirst().writeParts();
        for (int times = 0; unfinishedParts.get() > 0; times++) {
            threads.awaitWorkers(times);
        }
        mergeUndo(undo);
    }

    /** Any function of the key will do, and an uneven one costs only time. So it looks at no more than three words. */
    private int partOf(int key, int length) {
        long bits = source[key + length - 1];
        if (length >= Long.BYTES) {
            int last = length - Long.BYTES;
            bits = wordAt(key) + 31 * wordAt(key + last / 2) + 961 * wordAt(key + last);
        }
        return (int) (((bits ^ bits >>> Integer.SIZE) * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - PART_BITS));
    }

    private long wordAt(int offset) {
        return new ByteSource(source, offset, Long.BYTES).readLong();
    }

    private void mergeUndo(ByteSink undo) {
        // Other cores wrote these. Loaded in one go they arrive together, where the merge would wait for each in turn.
        int sum = 0;
        for (Part part : parts) {
            for (int at = 0; at < part.undo.size(); at += 64) {
                sum += part.undo.array()[at];
            }
        }
        Touches.keep(sum);
        for (int i = 0; i < all.size(); i++) {
            Part part = parts[all.getInt(i)];
            int oldLength = new ByteSource(part.undo.array(), part.undoMerged, Integer.BYTES).readInt();
            int length = Integer.BYTES + Math.max(oldLength, 0);
            undo.writeRaw(part.undo.array(), part.undoMerged, length);
            part.undoMerged += length;
        }
        for (Part part : parts) {
            part.images.clear();
            part.undo.clear();
            part.undoMerged = 0;
        }
    }

    /** One thread's means of writing images. */
    private final class Writer {
        private final TableAccess access;
        private final RowKey[] keys =
                Stream.generate(RowKey::new).limit(PREFETCHED).toArray(RowKey[]::new);

        Writer(TableAccess access) {
            this.access = access;
        }

        /** A worker that comes late finds none, or those of the next entry. */
        void writeParts() {
            for (int part = nextPart.getAndIncrement(); part < PARTS; part = nextPart.getAndIncrement()) {
                write(parts[part].images, parts[part].undo);
                unfinishedParts.decrementAndGet();
            }
        }

        void write(IntArrayList some, ByteSink undo) {
            for (int from = 0; from < some.size(); from += PREFETCHED) {
                int count = Math.min(PREFETCHED, some.size() - from);
                touch(some, from, count);
                for (int i = 0; i < count; i++) {
                    int image = some.getInt(from + i);
                    MemoryTable table = tables.table(images[image + TABLE]);
                    int key = images[image + KEY];
                    int length = images[image + KEY_LENGTH];
                    keys[i].set(source, key, length, table.hash(source, key, length));
                    access.willWrite(table, keys[i], source, images[image + VALUE], images[image + VALUE_LENGTH]);
                }
                access.prefetch();
                for (int i = 0; i < count; i++) {
                    writeOne(some.getInt(from + i), keys[i], undo);
                    keys[i].set(NOTHING, 0, 0, RowKey.UNHASHED);
                }
            }
        }

        /** The images themselves have left the cache by now, or are in another core's. */
        private void touch(IntArrayList some, int from, int count) {
            int sum = 0;
            for (int i = 0; i < count; i++) {
                int image = some.getInt(from + i);
                int first = images[image + KEY];
                int last = images[image + VALUE] + images[image + VALUE_LENGTH] - 1;
                sum += source[first]
                        + source[Math.min(first + 64, last)]
                        + source[Math.min(first + 128, last)]
                        + source[last];
            }
            Touches.keep(sum);
        }

        /** Every latch is held for one write alone, so one that is met is soon free. */
        private void writeOne(int image, RowKey key, ByteSink undo) {
            int undoAt = undo.size();
            int table = images[image + TABLE];
            while (tables.write(access, table, key, source, images[image + VALUE], images[image + VALUE_LENGTH], undo)
                    == TableAccess.BUSY) {
                undo.truncate(undoAt);
                access.releaseLatches();
            }
            access.releaseLatches();
        }
    }
}
