package io.twinlog.server.runtime;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the parts of a node, whatever fails. An embedded node often ends because its application has filled the heap, and
 * closing needs a little of that too.
 */
public final class Teardown {
    private static final Logger LOG = LoggerFactory.getLogger(Teardown.class);
    private static final int ROOM_BYTES = 1 << 20;
    private static final long PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
    /** A part that fails this often is not short of heap, and more tries would not help. */
    private static final int MOST_TRIES = 20;

    /** A field, so that the compiler cannot leave the allocation out. */
    @SuppressWarnings("UnusedVariable")
    private volatile byte @Nullable [] room;

    /** Make it in advance. The first use of a class needs room too, so it uses here all that it needs in order to wait. */
    public Teardown() {
        awaitRoom();
        pause(0);
    }

    /** Never throws. While the heap is full it waits, since a part that is half closed may not close at all. */
    public void close(AutoCloseable part) {
        for (int tries = 1; ; tries++) {
            awaitRoom();
            try {
                part.close();
                return;
            } catch (Exception | Error failure) {
                if (!(failure instanceof OutOfMemoryError) || tries == MOST_TRIES) {
                    warn(failure);
                    return;
                }
                pause(PAUSE_NANOS);
            }
        }
    }

    private void awaitRoom() {
        while (true) {
            try {
                room = new byte[ROOM_BYTES];
                room = null;
                return;
            } catch (OutOfMemoryError full) {
                pause(PAUSE_NANOS);
            }
        }
    }

    private static void pause(long nanos) {
        LockSupport.parkNanos(nanos);
    }

    private static void warn(Throwable failure) {
        try {
            LOG.warn("A part of the node did not close", failure);
        } catch (OutOfMemoryError full) {
            // The other parts matter more than the message.
        }
    }
}
