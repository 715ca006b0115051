package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSource;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.offheap.Touches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Images of memory rows that are still to be written, in the log's order. Images overwrite, so only those of one key must
 * keep that order. Each therefore belongs to a part that depends on its key alone, and parts may be written side by side.
 */
final class RowImages {
    private static final int FIRST_CAPACITY = 256;
    private static final int MOST_KEPT_IMAGES = 32 << 10;
    private static final ByteSource NOTHING = new ByteSource(new byte[0]);

    // An image is these numbers.
    private static final int SOURCE = 0;
    private static final int TABLE = 1;
    private static final int HASH = 2;
    private static final int KEY = 3;
    private static final int KEY_LENGTH = 4;
    private static final int VALUE = 5;
    private static final int VALUE_LENGTH = 6;
    private static final int FIELDS = 7;

    private final MemoryTables tables;
    private final List<byte[]> sources = new ArrayList<>();
    private int[] images = new int[FIRST_CAPACITY * FIELDS];
    private byte[] parts = new byte[FIRST_CAPACITY];
    private ByteSource unread = NOTHING;
    private Writes writes = new Writes(NOTHING);
    private int count;
    private long mostOldBytes;

    RowImages(MemoryTables tables) {
        this.tables = tables;
    }

    /** Which of so many appliers writes a part. */
    static int ownerOf(int part, int appliers) {
        return (part * appliers) >> MemoryTable.PART_BITS;
    }

    /** Says which array the next images lie in, and returns its number. */
    int addSource(byte[] array) {
        sources.add(array);
        unread = new ByteSource(array);
        writes = new Writes(unread);
        return sources.size() - 1;
    }

    /** Adds the memory rows among the writes that lie here in the last source, after any that it has added. */
    void add(int offset, int length) {
        unread.skip(offset - unread.position());
        while (unread.position() < offset + length && writes.next()) {
            if (writes.onDisk()) {
                continue;
            }
            if (count == parts.length) {
                images = Arrays.copyOf(images, 2 * count * FIELDS);
                parts = Arrays.copyOf(parts, 2 * count);
            }
            MemoryTable table = tables.table(writes.tableId());
            int hash = table.hash(writes.array(), writes.keyOffset(), writes.keyLength());
            int at = count * FIELDS;
            images[at + SOURCE] = sources.size() - 1;
            images[at + TABLE] = writes.tableId();
            images[at + HASH] = hash;
            images[at + KEY] = writes.keyOffset();
            images[at + KEY_LENGTH] = writes.keyLength();
            images[at + VALUE] = writes.valueOffset();
            images[at + VALUE_LENGTH] = writes.valueLength();
            parts[count++] = (byte) table.partOf(hash, writes.array(), writes.keyOffset(), writes.keyLength());
            mostOldBytes += table.noteValueLength(writes.valueLength());
        }
    }

    int count() {
        return count;
    }

    int sourceCount() {
        return sources.size();
    }

    /** The rows that the images replace are no larger than this together. */
    long mostOldBytes() {
        return mostOldBytes;
    }

    int part(int image) {
        return parts[image];
    }

    byte[] parts(int from, int to) {
        return Arrays.copyOfRange(parts, from, to);
    }

    int sourceOf(int image) {
        return images[image * FIELDS + SOURCE];
    }

    int tableId(int image) {
        return images[image * FIELDS + TABLE];
    }

    /** Points the key to the image's. The value lies in the same array. */
    void readKey(int image, RowKey key) {
        int at = image * FIELDS;
        key.set(sources.get(images[at + SOURCE]), images[at + KEY], images[at + KEY_LENGTH], images[at + HASH]);
    }

    int valueOffset(int image) {
        return images[image * FIELDS + VALUE];
    }

    int valueLength(int image) {
        return images[image * FIELDS + VALUE_LENGTH];
    }

    /** Loads some images into the processor's cache. They have left it by now, or are in another core's. */
    void touch(int[] some, int number) {
        int sum = 0;
        for (int i = 0; i < number; i++) {
            int at = some[i] * FIELDS;
            byte[] source = sources.get(images[at + SOURCE]);
            int first = images[at + KEY];
            int last = images[at + VALUE] + images[at + VALUE_LENGTH] - 1;
            sum += source[first]
                    + source[Math.min(first + 64, last)]
                    + source[Math.min(first + 128, last)]
                    + source[last];
        }
        Touches.keep(sum);
    }

    void clear() {
        if (parts.length > MOST_KEPT_IMAGES) {
            images = new int[FIRST_CAPACITY * FIELDS];
            parts = new byte[FIRST_CAPACITY];
        }
        sources.clear();
        unread = NOTHING;
        writes = new Writes(NOTHING);
        count = 0;
        mostOldBytes = 0;
    }
}
