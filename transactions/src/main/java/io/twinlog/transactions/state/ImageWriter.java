package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.TableAccess;
import java.util.Arrays;
import java.util.stream.Stream;

/** One applier: it writes the {@link RowImages} of the parts that it owns, and keeps the rows that they replace. */
final class ImageWriter {
    /** The rows of this many images are loaded into the processor's cache together. */
    private static final int PREFETCHED = 128;

    private static final int KEPT_OLD_BYTES = 2 << 20;
    private static final byte[] NOTHING = {};

    private final MemoryTables tables;
    private final TableAccess access;
    private final RowKey[] keys = Stream.generate(RowKey::new).limit(PREFETCHED).toArray(RowKey[]::new);
    private final int[] chosen = new int[PREFETCHED];
    private final ByteSink oldRows = new ByteSink();
    /** Where each source's old rows end, or zero if it has none. */
    private int[] oldRowsEnds = {};

    private RowImages images;
    private int number;
    private int appliers;
    private int next;
    private int oldRowsTaken;

    ImageWriter(MemoryTables tables, TableAccess access) {
        this.tables = tables;
        this.access = access;
        this.images = new RowImages(tables);
    }

    /** Makes it one of so many appliers of these images. */
    void begin(RowImages toWrite, int ownNumber, int allAppliers) {
        images = toWrite;
        number = ownNumber;
        appliers = allAppliers;
        next = 0;
        oldRowsTaken = 0;
        if (oldRowsEnds.length < images.sourceCount()) {
            oldRowsEnds = new int[2 * images.sourceCount()];
        }
        Arrays.fill(oldRowsEnds, 0, images.sourceCount(), 0);
    }

    /** Writes at most so many of its images, and returns whether any are left. */
    boolean write(int most) {
        for (int left = most; left > 0 && next < images.count(); ) {
            int count = choose(Math.min(left, PREFETCHED));
            prefetch(count);
            for (int i = 0; i < count; i++) {
                writeOne(chosen[i], keys[i]);
            }
            left -= count;
        }
        if (next < images.count()) {
            return true;
        }
        for (int i = Math.min(images.count(), PREFETCHED) - 1; i >= 0; i--) {
            keys[i].set(NOTHING, 0, 0, RowKey.UNHASHED);
        }
        access.leaveParts();
        return false;
    }

    /** The rows that it replaced for one source. Sources are asked for in their order. */
    ByteSource takeOldRows(int source) {
        int start = oldRowsTaken;
        oldRowsTaken = Math.max(start, oldRowsEnds[source]);
        return new ByteSource(oldRows.array(), start, oldRowsTaken - start);
    }

    /** Lets go of the old rows, which may be large. */
    void end() {
        oldRows.clear(KEPT_OLD_BYTES);
    }

    private int choose(int most) {
        int count = 0;
        int image = next;
        for (int end = images.count(); image < end && count < most; image++) {
            // Whose an image is is as good as random, so this has no branch.
            chosen[count] = image;
            count += ((RowImages.ownerOf(images.part(image), appliers) ^ number) - 1) >>> 31;
        }
        next = image;
        return count;
    }

    private void prefetch(int count) {
        // A lone applier reads the images one after another, which the processor sees for itself.
        if (appliers > 1) {
            images.touch(chosen, count);
        }
        for (int i = 0; i < count; i++) {
            int image = chosen[i];
            images.readKey(image, keys[i]);
            MemoryTable table = tables.table(images.tableId(image));
            access.willWrite(table, keys[i], keys[i].array(), images.valueOffset(image), images.valueLength(image));
        }
        access.prefetch();
    }

    /** A latch is held for one write alone, so one that is met is soon free. */
    private void writeOne(int image, RowKey key) {
        int id = images.tableId(image);
        TableAccess way = appliers == 1 ? access : access.forOwnKey(tables.table(id), key);
        int start = oldRows.size();
        while (tables.write(way, id, key, key.array(), images.valueOffset(image), images.valueLength(image), oldRows)
                == TableAccess.BUSY) {
            oldRows.truncate(start);
            way.releaseLatches();
        }
        way.releaseLatches();
        oldRowsEnds[images.sourceOf(image)] = oldRows.size();
    }
}
