package io.twinlog.core.transactions;

import io.twinlog.core.memory.RowKey;
import io.twinlog.core.memory.RowVisitor;
import io.twinlog.core.state.IndexedColumns;
import io.twinlog.core.state.TableRef;
import io.twinlog.core.state.Writes;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Redaction;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.Table;
import java.util.Arrays;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A step that returns one page of rows, in the order of the key or of an index.
 *
 * @param redacted the table, if its rows must be {@linkplain Redaction redacted}
 * @param scanned the table itself, or the index
 * @param indexed null unless it scans an index
 */
record ScanAction(
        int step,
        TableRef rows,
        @Nullable Table redacted,
        TableRef scanned,
        @Nullable IndexedColumns indexed,
        Bounds bounds,
        int limit,
        boolean quiet)
        implements Action {
    @Override
    public void run(Frame frame, Workspace workspace, ByteSink result) {
        int start = result.size();
        int rowsAt = Results.beginRows(result, step, rows.id());
        Page page =
                new Page(result, limit, redacted == null ? null : value -> frame.redact(redacted, value, workspace));
        boolean complete = indexed == null
                ? workspace.visit(rows, bounds.range(frame), limit + 1, false, page)
                : scanIndex(indexed, frame, workspace, page);
        if (page.count > 0) {
            frame.foundSome(step);
        }
        if (quiet) {
            result.truncate(start);
        } else {
            Results.endRows(result, rowsAt, page.count, !complete);
        }
    }

    /** Returns false if there are more rows than the page holds. */
    private boolean scanIndex(IndexedColumns columns, Frame frame, Workspace workspace, Page page) {
        KeyList keys = workspace.foundKeys;
        keys.clear();
        Quota entries = new Quota(limit);
        boolean complete =
                workspace.visit(scanned, bounds.range(frame), limit + 1, false, (entry, keyLength, valueLength) -> {
                    boolean fits = entries.take(keyLength + valueLength);
                    if (fits) {
                        keys.add(entry, columns.rowKeyStart(entry, 0), keyLength);
                    }
                    return fits;
                });
        ByteSink row = workspace.foundRow;
        for (int i = 0; i < keys.size(); i++) {
            keys.prefetchFrom(i, rows, workspace);
            RowKey key = keys.get(i);
            row.clear();
            int valueLength = workspace.get(rows, key, false, row.writeRaw(key.array(), 0, key.length()));
            if (valueLength != Writes.NONE && !page.visit(row.array(), key.length(), valueLength)) {
                return false;
            }
        }
        return complete;
    }

    /** Counts rows against the limits of one page. */
    private static class Quota {
        private final int limit;
        private long bytes;
        int count;

        Quota(int limit) {
            this.limit = limit;
        }

        final boolean take(int rowBytes) {
            if (count == limit || bytes >= Limits.SCAN_BYTES) {
                return false;
            }
            bytes += rowBytes;
            count++;
            return true;
        }
    }

    /** Writes rows straight into the result. */
    private static final class Page extends Quota implements RowVisitor {
        private final ByteSink result;
        private final @Nullable UnaryOperator<byte[]> redaction;

        Page(ByteSink result, int limit, @Nullable UnaryOperator<byte[]> redaction) {
            super(limit);
            this.result = result;
            this.redaction = redaction;
        }

        @Override
        public boolean visit(byte[] row, int keyLength, int valueLength) {
            boolean fits = take(keyLength + valueLength);
            if (fits && redaction != null) {
                byte[] value = Arrays.copyOfRange(row, keyLength, keyLength + valueLength);
                result.writeBytes(row, 0, keyLength).writeBytes(redaction.apply(value));
            } else if (fits) {
                result.writeBytes(row, 0, keyLength).writeBytes(row, keyLength, valueLength);
            }
            return fits;
        }
    }
}
