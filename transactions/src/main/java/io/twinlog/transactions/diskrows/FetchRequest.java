package io.twinlog.transactions.diskrows;

import io.twinlog.ports.Store;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Sieve;
import io.twinlog.transactions.state.DiskKeys;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Something that must come from the table store: one row if {@code to} is null, otherwise the start of a range. The
 * keys are the store's, and a range descends as in {@link Store#scan}.
 *
 * @param sieve null unless a range may leave out rows, which needs feature level 7
 */
public record FetchRequest(
        byte[] from,
        byte @Nullable [] to,
        int rows,
        @Nullable Sieve sieve) {
    static final Comparator<FetchRequest> BY_KEYS = Comparator.comparing(FetchRequest::from, Arrays::compareUnsigned)
            .thenComparing(FetchRequest::to, Arrays::compareUnsigned)
            .thenComparing(FetchRequest::sieve, Comparator.nullsFirst(Sieve.ORDER));

    /** Two that ask for the same compare as equal. */
    public static final Comparator<FetchRequest> ORDER = BY_KEYS.thenComparingInt(FetchRequest::rows);

    private static final int OVERHEAD = 128;

    /** No request is for no rows. This count says that a sieve and the true count follow. */
    private static final int SIFTED = 0;

    public FetchRequest(byte[] from, byte @Nullable [] to, int rows) {
        this(from, to, rows, null);
    }

    /** About what it takes of the heap, in a queue or with its answer. */
    public long bytes() {
        return (long) OVERHEAD
                + from.length
                + (to == null ? 0 : to.length)
                + (sieve == null ? 0 : sieve.patternBytes());
    }

    /** The higher bound of a range may be the start of the next table. */
    int tableId() {
        return DiskKeys.tableOf(to != null && Store.descends(from, to) ? to : from);
    }

    public void write(ByteSink out) {
        out.writeBytes(from).writeOptionalBytes(to);
        if (sieve != null) {
            sieve.write(out.writeVarLong(SIFTED));
        }
        out.writeVarLong(rows);
    }

    public static FetchRequest read(ByteSource in) {
        byte[] from = in.readBytes();
        byte[] to = in.readOptionalBytes();
        int rows = in.readVarInt();
        Sieve sieve = rows == SIFTED ? Sieve.read(in) : null;
        return new FetchRequest(from, to, sieve == null ? rows : in.readVarInt(), sieve);
    }
}
