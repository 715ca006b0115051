package io.twinlog.server.transport;

import io.twinlog.protocol.wire.Wire;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the heap that requests fill between the socket and the node. Large frames have an allowance of their own, so
 * that a few slow senders of them cannot hold up everyday traffic.
 */
final class RequestMemory {
    /** A frame of tiny terms can take this many times its size once decoded, up to a limit on a program's terms. */
    private static final int DECODED_FACTOR = 16;

    private static final long DECODED_PROGRAM_BYTES = 24 << 20;
    /** What it takes to queue a frame, however small. */
    private static final int QUEUED_FRAME_BYTES = 256;
    /** A connection may always have this much waiting, so that a modest client passes a crowd. */
    private static final int FREE_BYTES = 24 << 10;

    private final Allowance usual = new Allowance(64 << 20);
    private final Allowance large = new Allowance(96 << 20);

    /** Room for one frame. The allowance is null for a free one. */
    record Loan(@Nullable Allowance allowance, long bytes) {
        boolean take(Runnable granted) {
            return allowance == null || allowance.take(bytes, granted);
        }

        void repay() {
            if (allowance != null) {
                allowance.giveBack(bytes);
            }
        }
    }

    boolean isShort() {
        return usual.hasWaiters() || large.hasWaiters();
    }

    Loan loanFor(int frameLength, long backlogBytes) {
        long decodedBytes = Math.min((long) frameLength * DECODED_FACTOR, frameLength + DECODED_PROGRAM_BYTES);
        long bytes = QUEUED_FRAME_BYTES + decodedBytes;
        if (backlogBytes + bytes <= FREE_BYTES) {
            return new Loan(null, bytes);
        }
        return new Loan(frameLength <= 2 * Wire.BATCH_BYTES ? usual : large, bytes);
    }
}
