package io.twinlog.node.watches;

import io.twinlog.cluster.Logs;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;
import io.twinlog.storage.offheap.ByteRing;
import io.twinlog.transactions.state.OldRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The latest applied entries of the memory log, with the rows that they replaced. Records are numbered from one. */
final class ChangeHistory implements AutoCloseable {
    /** @param end with the last disk commit that was published by then */
    record Applied(byte[] entry, Version end) {}

    private static final int HEAD_BYTES = 3 * Long.BYTES;

    private final Logs logs;
    /** The entry itself stays in the log's window; a record holds its index there, where it ends and its undo. */
    private final ByteRing ring;

    private long next = 1;

    /** That of all its records. */
    private long epoch;

    ChangeHistory(Logs logs, long capacityBytes) {
        this.logs = logs;
        this.ring = new ByteRing(capacityBytes);
    }

    /** The number that the next record will have. */
    long next() {
        return next;
    }

    void add(long logIndex, Version end, OldRows oldRows) {
        epoch = end.epoch();
        ByteSink header = new ByteSink(64 + oldRows.parts().length)
                .writeLong(logIndex)
                .writeLong(end.position())
                .writeLong(end.diskIndex());
        oldRows.writeHeader(header);
        List<ByteSource> pieces = new ArrayList<>(oldRows.shares());
        pieces.addFirst(new ByteSource(header.array(), 0, header.size()));
        ring.append(next++, pieces);
    }

    /** Null if the record, or its entry, is no longer kept. */
    @Nullable
    Applied get(long number) {
        byte[] record = ring.getStart(number, HEAD_BYTES);
        if (record == null) {
            return null;
        }
        ByteSource in = new ByteSource(record);
        byte[] entry = logs.memoryEntry(in.readLong());
        return entry == null ? null : new Applied(entry, new Version(epoch, in.readLong(), in.readLong()));
    }

    /** For a record that is kept. They may be many times the size of its entry, and this copies them. */
    OldRows oldRows(long number) {
        byte[] record = Objects.requireNonNull(ring.get(number));
        return OldRows.read(new ByteSource(record, HEAD_BYTES, record.length - HEAD_BYTES));
    }

    /** The first record kept that reaches past this position, or {@link #next} if there is none. */
    long firstAfter(long position) {
        long low = 1;
        long high = next;
        while (low < high) {
            long middle = (low + high) >>> 1;
            byte[] record = ring.getStart(middle, HEAD_BYTES);
            if (record == null || new ByteSource(record, Long.BYTES, Long.BYTES).readLong() <= position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    long bytes() {
        return ring.sizeInBytes();
    }

    void resize(long bytes) {
        ring.resize(bytes);
    }

    void clear() {
        ring.clear();
    }

    @Override
    public void close() {
        ring.close();
    }
}
