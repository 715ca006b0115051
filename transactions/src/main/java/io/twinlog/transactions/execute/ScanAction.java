package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Redaction;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.Sieve;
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
 * @param chosen null for all columns
 */
record ScanAction(
        int step,
        TableRef rows,
        @Nullable Table redacted,
        TableRef scanned,
        @Nullable IndexedColumns indexed,
        Bounds bounds,
        @Nullable RowFilter filter,
        @Nullable ChosenColumns chosen,
        int limit,
        boolean quiet)
        implements Action {
    /** A filtered page tests so many rows for each that it may return, within bounds. */
    private static final int TESTED_PER_ROW = 10;

    private static final int LEAST_TESTED = 1000;

    @Override
    public void run(CallFrame frame, Workspace workspace, ByteSink result) {
        int start = result.size();
        int rowsAt = Results.beginRows(result, step, rows.id(), chosen == null ? null : chosen.slots());
        Page page = new Page(
                result, limit, redacted == null ? null : value -> frame.redact(redacted, value, workspace), chosen);
        boolean complete;
        byte[] last = null;
        if (filter != null) {
            int tested = filter.rowsFor(Math.clamp((long) TESTED_PER_ROW * limit, LEAST_TESTED, Limits.SCAN_ROWS));
            last = visitPassing(filter, frame, workspace, tested, Limits.SCAN_BYTES, page);
            complete = last == null;
        } else if (chosen != null) {
            // The last row may not show the columns of the order.
            ByteSink position = new ByteSink();
            complete = visit(
                    bounds.range(frame),
                    workspace,
                    limit,
                    Limits.SCAN_BYTES,
                    position,
                    noting(position, workspace, page));
            last = complete ? null : position.toByteArray();
        } else {
            complete = visit(bounds.range(frame), workspace, limit, Limits.SCAN_BYTES, null, page);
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
        KeyRange range = bounds.range(frame, test.begin(frame));
        Quota tested = new Quota(mostRows, mostBytes);
        IntConsumer onFilled = tested::addBytes;
        RowVisitor testing = (row, keyLength, valueLength) -> tested.take(keyLength + valueLength)
                && (!test.passes(frame, workspace, row, keyLength, valueLength, onFilled)
                        || visitor.visit(row, keyLength, valueLength));
        ByteSink last = new ByteSink();
        return visit(range, workspace, mostRows, mostBytes, last, noting(last, workspace, testing))
                ? null
                : last.toByteArray();
    }

    /** Keeps the position of the last row that the visitor has taken. */
    private RowVisitor noting(ByteSink position, Workspace workspace, RowVisitor visitor) {
        return (row, keyLength, valueLength) -> {
            if (!visitor.visit(row, keyLength, valueLength)) {
                return false;
            }
            position.truncate(0);
            if (indexed != null) {
                indexed.append(workspace.oldColumns.set(row, 0, row, keyLength, valueLength), position);
            }
            position.writeRaw(row, 0, keyLength);
            return true;
        };
    }

    /**
     * Returns false if there are more rows than the visitor took. It takes no more than the maximums.
     *
     * @param position is moved past entries of an index whose rows the sieve has spared the visitor
     */
    private boolean visit(
            KeyRange range,
            Workspace workspace,
            int mostRows,
            int mostBytes,
            @Nullable ByteSink position,
            RowVisitor visitor) {
        int expected = Math.min(mostRows, Limits.COUNT_ROWS) + 1;
        if (indexed == null) {
            return workspace.visit(rows, range, expected, false, visitor);
        }
        KeyList keys = workspace.foundKeys;
        keys.clear();
        Quota entries = new Quota(mostRows, mostBytes);
        Sieve sieve = range.sieve();
        ByteSink spared = new ByteSink(0);
        boolean complete = workspace.visit(scanned, range, expected, false, (entry, keyLength, valueLength) -> {
            if (!entries.take(keyLength + valueLength)) {
                return false;
            }
            spared.truncate(0);
            if (sieve == null || sieve.matches(entry)) {
                keys.add(entry, indexed.rowKeyStart(entry, 0), keyLength);
            } else {
                spared.writeRaw(entry, 0, keyLength);
            }
            return true;
        });
        if (!visitRows(keys, workspace, visitor)) {
            return false;
        } else if (position != null && spared.size() > 0) {
            position.truncate(0);
            position.writeRaw(spared.array(), 0, spared.size());
        }
        return complete;
    }

    private boolean visitRows(KeyList keys, Workspace workspace, RowVisitor visitor) {
        ByteSink row = workspace.foundRow;
        for (int i = 0; i < keys.size(); i++) {
            keys.prefetchFrom(i, rows, workspace);
            RowKey key = keys.get(i);
            row.clear();
            int valueLength = workspace.get(rows, key, false, row.writeRaw(key.array(), 0, key.length()));
            if (valueLength != Writes.NONE && !visitor.visit(row.array(), key.length(), valueLength)) {
                return false;
            }
        }
        return true;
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
        private final @Nullable ChosenColumns chosen;

        Page(ByteSink result, int limit, @Nullable UnaryOperator<byte[]> redaction, @Nullable ChosenColumns chosen) {
            super(limit, Limits.SCAN_BYTES);
            this.result = result;
            this.redaction = redaction;
            this.chosen = chosen;
        }

        @Override
        public boolean visit(byte[] row, int keyLength, int valueLength) {
            boolean fits = take(keyLength + valueLength);
            if (fits && redaction != null) {
                byte[] value = redaction.apply(Arrays.copyOfRange(row, keyLength, keyLength + valueLength));
                result.writeBytes(row, 0, keyLength)
                        .writeBytes(chosen == null ? value : chosen.cut(value, 0, value.length));
            } else if (fits && chosen != null) {
                result.writeBytes(row, 0, keyLength).writeBytes(chosen.cut(row, keyLength, valueLength));
            } else if (fits) {
                result.writeBytes(row, 0, keyLength).writeBytes(row, keyLength, valueLength);
            }
            return fits;
        }
    }
}
