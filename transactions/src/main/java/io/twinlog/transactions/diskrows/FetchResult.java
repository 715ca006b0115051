package io.twinlog.transactions.diskrows;

import io.twinlog.ports.Store;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.StoredRow;
import java.util.List;

/**
 * What the table store held for a {@link FetchRequest}. The store was being written meanwhile, so all that is known of the
 * moment is that it had every commit through {@code oldest} and none after {@code newest}.
 */
public record FetchResult(FetchRequest wanted, Store.Page page, long oldest, long newest) {
    private static final int ROW_OVERHEAD = 64;

    /** About what it takes of the heap, even if it found nothing. */
    public long bytes() {
        // A single row has the key that was wanted, which is counted once.
        long bytes = wanted.bytes() - (wanted.to() == null && !page.rows().isEmpty() ? wanted.from().length : 0);
        for (StoredRow row : page.rows()) {
            bytes += ROW_OVERHEAD + row.key().length + row.value().length;
        }
        return bytes;
    }

    public void write(ByteSink out) {
        wanted.write(out);
        out.writeList(page.rows(), (row, to) -> to.writeBytes(row.key()).writeBytes(row.value()));
        out.writeBoolean(page.more()).writeVarLong(oldest).writeVarLong(newest);
    }

    public static FetchResult read(ByteSource in) {
        FetchRequest wanted = FetchRequest.read(in);
        List<StoredRow> rows = in.readList(from -> new StoredRow(from.readBytes(), from.readBytes()));
        return new FetchResult(wanted, new Store.Page(rows, in.readBoolean()), in.readVarLong(), in.readVarLong());
    }
}
