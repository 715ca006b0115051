package io.twinlog.core.transactions;

import io.twinlog.core.memory.RowVisitor;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.program.Step;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A step that counts what a scan would find. By an index it reads only the entries.
 *
 * @param limit the most rows in a page, or {@link Step.Count#ALL}
 */
record CountAction(ScanAction scan, int limit) implements Action {
    @Override
    public void run(Frame frame, Workspace workspace, ByteSink result) {
        Counter counter = new Counter();
        int expected = limit == Step.Count.ALL ? Limits.SCAN_ROWS : limit + 1;
        boolean complete = workspace.visit(scan.scanned(), scan.bounds().range(frame), expected, false, counter);
        if (counter.count > 0) {
            frame.foundSome(scan.step());
        }
        if (!scan.quiet()) {
            Results.writeTally(result, scan.step(), scan.rows().id(), counter.count, complete ? null : counter.last);
        }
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
