package io.twinlog.transactions.diskrows;

import io.twinlog.ports.Store;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.transactions.state.DiskKeys;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Something that must come from the table store: one row if {@code to} is null, otherwise the start of a range. The
 * keys are the store's, and a range descends as in {@link Store#scan}.
 */
public record FetchRequest(byte[] from, byte @Nullable [] to, int rows) {
    static final Comparator<FetchRequest> BY_KEYS = Comparator.comparing(FetchRequest::from, Arrays::compareUnsigned)
            .thenComparing(FetchRequest::to, Arrays::compareUnsigned);

    /** Two that ask for the same compare as equal. */
    public static final Comparator<FetchRequest> ORDER = BY_KEYS.thenComparingInt(FetchRequest::rows);

    private static final int OVERHEAD = 128;

    /** About what it takes of the heap, in a queue or with its answer. */
    public long bytes() {
        return (long) OVERHEAD + from.length + (to == null ? 0 : to.length);
    }

    /** The higher bound of a range may be the start of the next table. */
    int tableId() {
        return DiskKeys.tableOf(to != null && Store.descends(from, to) ? to : from);
    }

    public void write(ByteSink out) {
        out.writeBytes(from).writeOptionalBytes(to).writeVarLong(rows);
    }

    public static FetchRequest read(ByteSource in) {
        return new FetchRequest(in.readBytes(), in.readOptionalBytes(), in.readVarInt());
    }
}
