package io.twinlog.server.transport;

import io.twinlog.protocol.wire.Wire;
import io.twinlog.server.port.HeapGauge;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that requests fill between the socket and the node. Large frames have an allowance of their own, so
 * that a few slow senders of them cannot hold up everyday traffic.
 */
final class RequestMemory {
    /** A frame of tiny terms can take this many times its size once decoded, up to a limit on a program's terms. */
    private static final int DECODED_FACTOR = 16;

    private static final long DECODED_PROGRAM_BYTES = 24 << 20;
    /** A connection may always have this much waiting, so that a modest client passes a crowd. */
    private static final int FREE_BYTES = 24 << 10;

    private static final int HOLD_BACK_CHECKS = 10;
    private static final long CHECK_MILLIS = 25;

    private final Allowance usual = new Allowance(64 << 20);
    private final Allowance large = new Allowance(96 << 20);

    private final Loop loop;
    private final HeapGauge heap;

    RequestMemory(Loop loop, HeapGauge heap) {
        this.loop = loop;
        this.heap = heap;
    }

    /** Room for one frame. The allowance is null for a free one. */
    record Loan(@Nullable Allowance allowance, long bytes) {
        boolean take(Runnable granted) {
            return allowance == null || allowance.take(bytes, granted);
        }

        /** One loan to repay in place of both; null if they are from different allowances. */
        @Nullable
        Loan plus(Loan later) {
            if (allowance == null || later.allowance == null) {
                return allowance == null ? later : this;
            }
            return allowance == later.allowance ? new Loan(allowance, bytes + later.bytes) : null;
        }

        void repay() {
            if (allowance != null) {
                allowance.giveBack(bytes);
            }
        }
    }

    /**
     * On the loop, once the node has had the frame. While the heap is full the next large frame would only be refused and
     * sent again, so it is better left in its socket for a while.
     */
    void repayUsed(Loan loan) {
        if (loan.allowance() == large) {
            repayWhenRoom(loan, HOLD_BACK_CHECKS);
        } else {
            loan.repay();
        }
    }

    private void repayWhenRoom(Loan loan, int checksLeft) {
        if (checksLeft == 0 || heap.hasRoomFor(loan.bytes())) {
            loan.repay();
        } else {
            var _ = loop.events()
                    .schedule(() -> repayWhenRoom(loan, checksLeft - 1), CHECK_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    boolean isShort() {
        return usual.hasWaiters() || large.hasWaiters();
    }

    Loan loanFor(int frameLength, long backlogBytes) {
        long bytes = Math.min((long) frameLength * DECODED_FACTOR, frameLength + DECODED_PROGRAM_BYTES);
        if (backlogBytes + bytes <= FREE_BYTES) {
            return new Loan(null, bytes);
        }
        return new Loan(frameLength <= 2 * Wire.BATCH_BYTES ? usual : large, bytes);
    }
}
