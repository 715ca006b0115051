package io.twinlog.client;

import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.Version;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures how old a copy may be. A read that begins at some moment returns a version that covers every transaction
 * acknowledged before it. Once the copy has reached that version, it is current as of that moment. This holds whatever
 * is slow or cut off: the node, the network or this process. Only {@link #ageNanos} may be used outside the mailbox.
 */
final class Currency {
    private static final long READ_TIMEOUT_NANOS = 2000 * Timing.MS;
    private static final int MOST_MARKS = 64;

    private record Mark(Version version, long askedAt) {}

    private final Timing timing;
    private final Reads reads;
    private final Mailbox mailbox;
    private final Deque<Mark> unreached = new ArrayDeque<>();
    private Version reached = Version.ZERO;
    /** Until when a read may be on its way. A flag could stay set for good, if a full heap lost the answer. */
    private long askingUntil = Long.MIN_VALUE;

    private volatile long currentAt;

    Currency(Calls calls, Mailbox mailbox) {
        this.timing = calls.timing();
        this.reads =
                new Reads(new Calls(calls.client(), READ_TIMEOUT_NANOS, 0, calls.node(), calls.wanted(), null), false);
        this.mailbox = mailbox;
    }

    long ageNanos() {
        return timing.wary() - currentAt;
    }

    /** Starts a read, unless one is on its way. One that fails only lets the copy grow older. */
    void measure() {
        if (timing.now() >= askingUntil) {
            askingUntil = timing.now() + 2 * READ_TIMEOUT_NANOS;
            long askedAt = timing.wary();
            reads.run(
                    Prepared.NOTHING,
                    Arguments.none(),
                    (result, unusedError) -> mailbox.execute(() -> {
                        askingUntil = Long.MIN_VALUE;
                        if (result != null) {
                            mark(result.version(), askedAt);
                        }
                    }));
        }
    }

    /** Takes the version of a read that began at this time, by the wary clock. */
    void mark(Version version, long askedAt) {
        if (unreached.size() == MOST_MARKS) {
            unreached.removeLast();
        }
        unreached.add(new Mark(version, askedAt));
        reach(reached);
    }

    /** The copy now holds every change up to this version. */
    void reach(Version version) {
        reached = version;
        while (!unreached.isEmpty() && unreached.getFirst().version.compareTo(version) <= 0) {
            currentAt = Math.max(currentAt, unreached.removeFirst().askedAt);
        }
    }
}
