package io.twinlog.client.core;

import io.twinlog.protocol.Reply;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Bounds the changes that a client's listeners have yet to finish with. One batch fits when there is no other. */
final class UnreadChanges {
    private static final long WATCH_BYTES = 16 << 20;
    private static final long CLIENT_BYTES = 64 << 20;
    /** Past this nothing queues behind a busy listener, so that a few stalled ones cannot take the whole of the room. */
    private static final long QUEUEING_BYTES = CLIENT_BYTES / 2;
    /** A watch whose listener keeps up gets batches this small, however far behind the others are. */
    private static final long SMALL_BYTES = 64 << 10;

    private static final int OVERHEAD_BYTES = 128;

    private final AtomicLong total = new AtomicLong();

    boolean hasRoom(Subscription watch, long bytes) {
        long own = watch.unreadBytes.get();
        long all = total.get();
        return own == 0
                ? bytes <= SMALL_BYTES || all == 0 || all + bytes <= CLIENT_BYTES
                : own + bytes <= WATCH_BYTES && all + bytes <= QUEUEING_BYTES;
    }

    /** Watches that resume together must fit together, or most would be sent their batch only to decline it again. */
    boolean mayResume(Subscription watch, long promisedToOthers) {
        return watch.unreadBytes.get() == 0
                && hasRoom(watch, watch.declinedBytes)
                && (promisedToOthers == 0 || total.get() + promisedToOthers + watch.declinedBytes <= CLIENT_BYTES);
    }

    /** Any thread may call it. The amount is negative when a listener has finished. */
    void add(Subscription watch, long bytes) {
        total.addAndGet(bytes);
        watch.unreadBytes.addAndGet(bytes);
    }

    static long weigh(Reply.Changes batch) {
        long bytes = OVERHEAD_BYTES;
        for (Reply.Change change : batch.changes()) {
            bytes += OVERHEAD_BYTES + change.key().length + length(change.oldValue()) + length(change.newValue());
        }
        return bytes;
    }

    private static int length(byte @Nullable [] value) {
        return value == null ? 0 : value.length;
    }
}
