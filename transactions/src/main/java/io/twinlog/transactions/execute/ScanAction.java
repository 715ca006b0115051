package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Redaction;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.Table;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.RowVisitor;
import io.twinlog.transactions.state.IndexedColumns;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.Writes;
import java.util.Arrays;
import java.util.function.IntConsumer;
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
        @Nullable RowFilter filter,
        int limit,
        boolean quiet)
        implements Action {
    /** A filtered page tests so many rows for each that it may return, within bounds. */
    private static final int TESTED_PER_ROW = 10;

    private static final int LEAST_TESTED = 1000;

    @Override
    public void run(CallFrame frame, Workspace workspace, ByteSink result) {
        int start = result.size();
        int rowsAt = Results.beginRows(result, step, rows.id());
        Page page =
                new Page(result, limit, redacted == null ? null : value -> frame.redact(redacted, value, workspace));
        boolean complete;
        byte[] last = null;
        if (filter == null) {
            complete = visit(frame, workspace, limit, Limits.SCAN_BYTES, page);
        } else {
            int tested = filter.rowsFor(Math.clamp((long) TESTED_PER_ROW * limit, LEAST_TESTED, Limits.SCAN_ROWS));
            last = visitPassing(filter, frame, workspace, tested, Limits.SCAN_BYTES, page);
            complete = last == null;
        }
        frame.foundRows(step, page.count);
        if (quiet) {
            result.truncate(start);
        } else {
            Results.endRows(result, rowsAt, page.count, !complete);
            Results.addPosition(result, last);
        }
    }

    /** Tests rows up to either maximum. Returns the position of the last that was dealt with, or null if there are no more. */
    byte @Nullable [] visitPassing(
            RowFilter test, CallFrame frame, Workspace workspace, int mostRows, int mostBytes, RowVisitor visitor) {
        test.loadLiterals(frame);
        Quota tested = new Quota(mostRows, mostBytes);
        IntConsumer onFilled = tested::addBytes;
        ByteSink last = new ByteSink();
        boolean complete = visit(frame, workspace, mostRows, mostBytes, (row, keyLength, valueLength) -> {
            if (!tested.take(keyLength + valueLength)
                    || (test.passes(frame, workspace, row, keyLength, valueLength, onFilled)
                            && !visitor.visit(row, keyLength, valueLength))) {
                return false;
            }
            last.truncate(0);
            if (indexed != null) {
                indexed.append(row, 0, row, keyLength, valueLength, last);
            }
            last.writeRaw(row, 0, keyLength);
            return true;
        });
        return complete ? null : last.toByteArray();
    }

    /** Returns false if there are more rows than the visitor took. It takes no more than the maximums. */
    private boolean visit(CallFrame frame, Workspace workspace, int mostRows, int mostBytes, RowVisitor visitor) {
        int expected = Math.min(mostRows, Limits.COUNT_ROWS) + 1;
        return indexed == null
                ? workspace.visit(rows, bounds.range(frame), expected, false, visitor)
                : scanIndex(indexed, frame, workspace, new Quota(mostRows, mostBytes), expected, visitor);
    }

    private boolean scanIndex(
            IndexedColumns columns,
            CallFrame frame,
            Workspace workspace,
            Quota entries,
            int expected,
            RowVisitor page) {
        KeyList keys = workspace.foundKeys;
        keys.clear();
        boolean complete =
                workspace.visit(scanned, bounds.range(frame), expected, false, (entry, keyLength, valueLength) -> {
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
        private final int mostBytes;
        private long bytes;
        int count;

        Quota(int limit, int mostBytes) {
            this.limit = limit;
            this.mostBytes = mostBytes;
        }

        final void addBytes(int more) {
            bytes += more;
        }

        final boolean take(int rowBytes) {
            if (count == limit || bytes >= mostBytes) {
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
            super(limit, Limits.SCAN_BYTES);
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
