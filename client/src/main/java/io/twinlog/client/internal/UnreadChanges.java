package io.twinlog.client.internal;

import io.twinlog.protocol.Reply;
import java.util.concurrent.atomic.AtomicLong;

/** Bounds the changes that a client's listeners have yet to finish with. One batch fits when there is no other. */
final class UnreadChanges implements ChangeQuota {
    private static final long WATCH_BYTES = 16 << 20;
    private static final long CLIENT_BYTES = 64 << 20;
    /** Past this nothing queues behind a busy listener, so that a few stalled ones cannot take the whole of the room. */
    private static final long QUEUEING_BYTES = CLIENT_BYTES / 2;
    /** A watch whose listener keeps up gets batches this small, however far behind the others are. */
    private static final long SMALL_BYTES = Reply.Changes.SMALL_BYTES;

    private final AtomicLong total = new AtomicLong();

    @Override
    public boolean hasRoom(long held, long bytes) {
        long all = total.get();
        return held == 0
                ? bytes <= SMALL_BYTES || all == 0 || all + bytes <= CLIENT_BYTES
                : held + bytes <= WATCH_BYTES && all + bytes <= QUEUEING_BYTES;
    }

    /** Watches that resume together must fit together, or most would be sent their batch only to decline it again. */
    @Override
    public boolean mayResume(long declinedBytes, long promisedToOthers) {
        return hasRoom(0, declinedBytes)
                && (promisedToOthers == 0 || total.get() + promisedToOthers + declinedBytes <= CLIENT_BYTES);
    }

    @Override
    public void add(long bytes) {
        total.addAndGet(bytes);
    }
}
