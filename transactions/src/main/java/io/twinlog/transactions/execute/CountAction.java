package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.program.Step;
import io.twinlog.storage.memory.RowVisitor;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A step that counts what a scan would find. By an index it reads only the entries, unless it has a filter.
 *
 * @param limit the most rows in a page, or {@link Step.Count#ALL}
 */
record CountAction(ScanAction scan, int limit) implements Action {
    @Override
    public void run(CallFrame frame, Workspace workspace, ByteSink result) {
        Counter counter = new Counter();
        byte[] last = count(frame, workspace, counter);
        frame.foundRows(scan.step(), counter.count);
        if (!scan.quiet()) {
            Results.writeTally(result, scan.step(), scan.rows().id(), counter.count, last);
        }
    }

    /** Returns where the page ended, or null if there are no more rows. */
    private byte @Nullable [] count(CallFrame frame, Workspace workspace, Counter counter) {
        RowFilter filter = scan.filter();
        if (filter == null) {
            int expected = limit == Step.Count.ALL ? Limits.SCAN_ROWS : limit + 1;
            return workspace.visit(scan.scanned(), scan.bounds().range(frame), expected, false, counter)
                    ? null
                    : counter.last;
        } else if (limit == Step.Count.ALL) {
            return scan.visitPassing(filter, frame, workspace, Integer.MAX_VALUE, Integer.MAX_VALUE, counter);
        }
        int tested = scan.indexed() == null ? limit : Math.min(limit, Limits.SCAN_ROWS);
        return scan.visitPassing(filter, frame, workspace, filter.rowsFor(tested), Limits.COUNT_BYTES, counter);
    }

    private final class Counter implements RowVisitor {
        private int count;
        private long bytes;
        /** It is set once the page is full. */
        private byte @Nullable [] last;

        @Override
        public boolean visit(byte[] row, int keyLength, int valueLength) {
            if (last != null) {
                return false;
            }
            count++;
            bytes += keyLength + valueLength;
            if (limit != Step.Count.ALL && (count == limit || bytes >= Limits.COUNT_BYTES)) {
                last = Arrays.copyOf(row, keyLength);
            }
            return true;
        }
    }
}
