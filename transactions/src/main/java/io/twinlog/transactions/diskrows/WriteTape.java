package io.twinlog.transactions.diskrows;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.offheap.Tape;
import io.twinlog.transactions.state.Writes;
import java.util.Arrays;

/**
 * Writes in the order of their coming, off the heap. Each is known by its position, and links to the one before it with a like hash.
 * A link that leads before the start is void, so forgetting writes takes no work for each.
 *
 * <p>A write has four words, and then its key and its row. The last write to a row may be <i>marked</i>, and passes that on to the next.
 */
final class WriteTape implements AutoCloseable {
    static final long NONE = 0;

    private static final int BYTES_PER_BUCKET = 256;

    // The places of its words. The first is the link.
    private static final int TABLE_AND_HASH = 8;
    private static final int LENGTHS = 16;
    private static final int STATE = 24;
    private static final int KEY = 32;

    private static final long PLAIN = 0;
    private static final long MARKED = 1;
    private static final long REPLACED = 2;

    private final Tape tape;
    private final int buckets;

    /** The last write of each bucket. They are made at the first write. */
    private long[] heads = new long[1];

    private long start;
    private long lastMarked = NONE;

    WriteTape(long mostBytes) {
        tape = new Tape(mostBytes);
        buckets = Integer.highestOneBit(Math.clamp(mostBytes / BYTES_PER_BUCKET, 1, 1 << 20));
        start = Long.BYTES;
    }

    long start() {
        return start;
    }

    /** Where the next write will lie. */
    long end() {
        return Math.max(start, Tape.wordAtOrAfter(tape.end()));
    }

    long reservedBytes() {
        return tape.reservedBytes();
    }

    private int bucketOf(int tableId, int hash) {
        return (hash + tableId * 0x9E3779B9) & (heads.length - 1);
    }

    int touch(int tableId, int hash) {
        return (int) heads[bucketOf(tableId, hash)];
    }

    /** @param key the write's, with its hash */
    long add(RowKey key, Writes write) {
        if (tape.end() == NONE) {
            heads = new long[buckets];
            var _ = tape.appendWord(0);
        }
        int bucket = bucketOf(write.tableId(), key.hash());
        long state = unlink(bucket, write.tableId(), key);
        long at = tape.appendWord(heads[bucket]);
        heads[bucket] = at;
        var _ = tape.appendWord(pair(write.tableId(), key.hash()));
        var _ = tape.appendWord(pair(key.length(), write.valueLength()));
        var _ = tape.appendWord(state);
        tape.append(key.array(), key.offset(), key.length());
        tape.append(write.array(), write.valueOffset(), Math.max(write.valueLength(), 0));
        lastMarked = state == MARKED ? at : lastMarked;
        return at;
    }

    private static long pair(int high, int low) {
        return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
    }

    /** Takes out the row's last write, or a busy row would make its bucket long. Returns the state that it had. */
    private long unlink(int bucket, int tableId, RowKey key) {
        for (long at = heads[bucket], later = NONE; at >= start; later = at, at = tape.word(at)) {
            if (isOf(at, tableId, key)) {
                if (later == NONE) {
                    heads[bucket] = tape.word(at);
                } else {
                    tape.setWord(later, tape.word(at));
                }
                long state = tape.word(at + STATE);
                tape.setWord(at + STATE, REPLACED);
                return state;
            }
        }
        return PLAIN;
    }

    /** The last write to the row, or {@link #NONE}. The key must have its hash. */
    long find(int tableId, RowKey key) {
        for (long at = heads[bucketOf(tableId, key.hash())]; at >= start; at = tape.word(at)) {
            if (isOf(at, tableId, key)) {
                return at;
            }
        }
        return NONE;
    }

    private boolean isOf(long write, int tableId, RowKey key) {
        if (tape.word(write + TABLE_AND_HASH) != pair(tableId, key.hash()) || keyLength(write) != key.length()) {
            return false;
        }
        byte[] stored = new byte[key.length()];
        tape.read(write + KEY, stored, 0, stored.length);
        return Arrays.equals(stored, 0, stored.length, key.array(), key.offset(), key.offset() + key.length());
    }

    long after(long write) {
        return Tape.wordAtOrAfter(write + KEY + keyLength(write) + Math.max(valueLength(write), 0));
    }

    int tableOf(long write) {
        return (int) (tape.word(write + TABLE_AND_HASH) >> Integer.SIZE);
    }

    private int keyLength(long write) {
        return (int) (tape.word(write + LENGTHS) >> Integer.SIZE);
    }

    private int valueLength(long write) {
        return (int) tape.word(write + LENGTHS);
    }

    void readKey(long write, ByteSink out) {
        read(write + KEY, keyLength(write), out);
    }

    /** Returns its length, or {@link Writes#NONE} for a delete. */
    int readValue(long write, ByteSink out) {
        int length = valueLength(write);
        read(write + KEY + keyLength(write), Math.max(length, 0), out);
        return length;
    }

    private void read(long position, int length, ByteSink out) {
        int at = out.reserve(length);
        tape.read(position, out.array(), at, length);
    }

    boolean isMarked(long write) {
        return tape.word(write + STATE) == MARKED;
    }

    /** Returns false if it is marked already, or is not its row's last. */
    boolean mark(long write) {
        boolean isPlain = tape.word(write + STATE) == PLAIN;
        if (isPlain) {
            tape.setWord(write + STATE, MARKED);
            lastMarked = Math.max(lastMarked, write);
        }
        return isPlain;
    }

    boolean mayHaveMarkedFrom(long position) {
        return lastMarked >= position;
    }

    void forgetBefore(long position) {
        start = position;
        tape.discardBefore(Math.min(position, tape.end()));
    }

    void shrinkTo(long bytes) {
        tape.shrinkTo(bytes);
    }

    @Override
    public void close() {
        tape.close();
    }
}
