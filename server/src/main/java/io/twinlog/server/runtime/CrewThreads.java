package io.twinlog.server.runtime;

import io.twinlog.server.port.Crew;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The {@link Crew} on real threads. Each takes the next part that nobody has, warms up for it, and waits for its turn.
 * Nobody waits long for a thread that is late, as it may be on a busy host: whoever is ready runs that part cold.
 */
final class CrewThreads implements Crew, AutoCloseable {
    /** How long a part that is due waits for the thread that is warming up for it. */
    private static final long PATIENCE_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

    /** Waking from sleep takes about as long as a part, so a thread sleeps only behind an unusually long one. */
    private static final long SPIN_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

    private static final long NAP_NANOS = TimeUnit.MICROSECONDS.toNanos(50);

    private static final class Relay {
        final int parts;
        final WarmUp warmUp;
        final IntConsumer run;
        /** The loop keeps the first part, since it is the only one awake. */
        final AtomicInteger nextToWarm = new AtomicInteger(1);

        /** Twice the number of the part that is due, plus one while it runs. */
        final AtomicInteger baton = new AtomicInteger();

        /** Written and read only under the baton. */
        @Nullable
        Throwable thrown;

        Relay(int parts, WarmUp warmUp, IntConsumer run) {
            this.parts = parts;
            this.warmUp = warmUp;
            this.run = run;
        }

        void takePart(int member) {
            for (int part; (part = nextToWarm.getAndIncrement()) < parts; ) {
                if (baton.get() <= 2 * part) {
                    warmUp.warm(member, part);
                    finish(part, part);
                }
            }
        }

        /** Returns once the last part has run. This thread is ready for its own part, if that is not negative. */
        void finish(int last, int own) {
            int seen = -1;
            long seenAt = 0;
            for (int now; (now = baton.get()) / 2 <= last; ) {
                if (now != seen) {
                    seen = now;
                    seenAt = System.nanoTime();
                }
                long waited = System.nanoTime() - seenAt;
                if (now % 2 == 0 && (now / 2 == own || waited > PATIENCE_NANOS)) {
                    tryToRun(now / 2);
                } else if (waited > SPIN_NANOS) {
                    LockSupport.parkNanos(NAP_NANOS);
                } else {
                    Thread.onSpinWait();
                }
            }
        }

        private void tryToRun(int part) {
            if (baton.compareAndSet(2 * part, 2 * part + 1)) {
                try {
                    run.accept(part);
                } catch (Throwable bug) {
                    thrown = bug;
                }
                baton.set(2 * (thrown == null ? part + 1 : parts));
            }
        }
    }

    private final List<Thread> mates;
    private volatile @Nullable Relay current;
    private volatile boolean closed;

    /** @param size the loop included */
    CrewThreads(int size) {
        mates = IntStream.range(1, size)
                .mapToObj(member -> Thread.ofPlatform().name("crew").daemon().start(() -> serve(member)))
                .toList();
    }

    @Override
    public int size() {
        return mates.size() + 1;
    }

    @Override
    public void relay(int parts, WarmUp warmUp, IntConsumer run) {
        Relay relay = new Relay(parts, warmUp, run);

        current = relay;
        for (int i = 0; i < Math.min(mates.size(), parts - 1); i++) {
            LockSupport.unpark(mates.get(i));
        }
        warmUp.warm(0, 0);
        relay.finish(0, 0);
        relay.takePart(0);
        relay.finish(parts - 1, -1);
        current = null;
        if (relay.thrown != null) {
            throw new IllegalStateException("a part of the loop's work failed", relay.thrown);
        }
    }

    private void serve(int member) {
        while (!closed) {
            Relay relay = current;
            if (relay != null) {
                relay.takePart(member);
            }
            LockSupport.park();
        }
    }

    @Override
    public void close() {
        closed = true;
        mates.forEach(LockSupport::unpark);
    }
}
