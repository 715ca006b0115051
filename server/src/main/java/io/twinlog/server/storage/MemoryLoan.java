package io.twinlog.server.storage;

import java.util.concurrent.TimeUnit;

/**
 * How much of its node's spare memory the table store takes for its memtables. Larger flushes spare a load most of its merges, and
 * are of no use at other times. Only the loop uses it.
 */
final class MemoryLoan {
    /** The tables are flushed for each 24 MiB of the disk log anyway. Two sets of memtables for that much take about this. */
    private static final long MOST_BYTES = 128 << 20;

    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long BYTES_OF_A_BUSY_PERIOD = 8 << 20;
    private static final int PERIODS_KEPT = 10;

    private long periodBeganNanos;
    private long writtenBytes;
    private long keptUntilNanos = Long.MIN_VALUE;

    void onWritten(long bytes) {
        writtenBytes += bytes;
    }

    /** It moves in large steps, since each change of a memtable's size is a write to the disk. */
    long wantedOf(long offeredBytes, long nowNanos) {
        if (writtenBytes >= BYTES_OF_A_BUSY_PERIOD) {
            keptUntilNanos = nowNanos + PERIODS_KEPT * PERIOD_NANOS;
        }
        if (writtenBytes >= BYTES_OF_A_BUSY_PERIOD || nowNanos - periodBeganNanos >= PERIOD_NANOS) {
            periodBeganNanos = nowNanos;
            writtenBytes = 0;
        }
        return nowNanos < keptUntilNanos ? Long.highestOneBit(Math.min(offeredBytes, MOST_BYTES)) : 0;
    }
}
