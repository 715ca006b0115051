package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowVisitor;
import io.twinlog.storage.memory.SlicedScan;
import io.twinlog.storage.memory.TableAccess;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Consecutive rows of a {@link MemoryCopy}'s part, which one thread reads while nobody writes. */
final class CopyRun {
    private static final byte[] START = {};

    /**
     * Rows of one table. The steps count only if that is hashed.
     *
     * @param after null, or a key in the first step
     */
    record Range(int tableId, MemoryTable table, SlicedScan scan, int firstStep, int endStep, byte @Nullable [] after) {
        Range between(int first, int end) {
            return new Range(tableId, table, scan, first, end, first == firstStep ? after : null);
        }
    }

    private final List<Range> ranges;
    private final int stripe;
    private final int stripes;
    private final int mostBytes;
    private final CRC32C keyHash = new CRC32C();
    private ByteSink rows = new ByteSink(0);
    private byte @Nullable [] next;
    private long readBytes;

    CopyRun(List<Range> ranges, int stripe, int stripes, int mostBytes) {
        this.ranges = ranges;
        this.stripe = stripe;
        this.stripes = stripes;
        this.mostBytes = mostBytes;
    }

    void read(TableAccess access) {
        rows = new ByteSink(mostBytes + mostBytes / 8);
        for (int i = 0; i < ranges.size() && next == null; i++) {
            read(access, ranges.get(i));
        }
    }

    /** In the form of {@link Writes}. */
    ByteSink rows() {
        return rows;
    }

    /** The cursor at which it was full, or null if it reached the end of its ranges. */
    byte @Nullable [] next() {
        return next;
    }

    private void read(TableAccess access, Range range) {
        boolean byParts = range.table().isHashed();
        long id = range.tableId();
        RowVisitor reader = (row, keyLength, valueLength) -> {
            if (byParts || stripes == 1 || stripeOf(row, keyLength) == stripe) {
                rows.writeVarLong(id << 1).writeBytes(row, 0, keyLength);
                rows.writeOptionalBytes(row, keyLength, valueLength);
            }
            readBytes += keyLength + valueLength;
            if (rows.size() >= mostBytes || readBytes >= 2L * mostBytes) {
                // A cursor has the slice bits, plus one, above its table's id.
                next = new ByteSink()
                        .writeVarLong(((range.scan().sliceBits() + 1L) << Integer.SIZE) | id)
                        .writeBytes(row, 0, keyLength)
                        .toByteArray();
            }
            return next == null;
        };
        if (byParts) {
            range.scan()
                    .visit(
                            access,
                            range.table(),
                            part -> part % stripes == stripe,
                            range.firstStep(),
                            range.endStep(),
                            range.after(),
                            reader);
        } else {
            access.scan(range.table(), START, null, range.after(), false, reader);
        }
    }

    private long stripeOf(byte[] row, int keyLength) {
        keyHash.reset();
        keyHash.update(row, 0, keyLength);
        return keyHash.getValue() % stripes;
    }
}
