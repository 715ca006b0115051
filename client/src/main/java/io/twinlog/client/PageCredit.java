package io.twinlog.client;

import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.Command.ReadChanges;

/**
 * How much of the change log a reader asks for at once. It gets one page for each round trip, so a distant one needs large pages to
 * keep up, and one on a narrow link needs small ones to get any in time. Its connection grants a near one none of this.
 */
final class PageCredit {
    private static final long QUICK_NANOS = 1500 * Timing.MS;

    private int bytes = ReadChanges.USUAL_BYTES;

    int bytes() {
        return bytes;
    }

    /** @param isFull whether the page ended before the changes did */
    void onPage(boolean isFull, long tookNanos) {
        if (tookNanos > 2 * QUICK_NANOS) {
            bytes = Math.max(ReadChanges.USUAL_BYTES, bytes / 2);
        } else if (isFull && tookNanos < QUICK_NANOS) {
            bytes = Math.min(ReadChanges.MOST_CREDIT_BYTES, 2 * bytes);
        }
    }

    void reset() {
        bytes = ReadChanges.USUAL_BYTES;
    }
}
