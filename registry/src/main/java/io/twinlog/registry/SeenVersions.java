package io.twinlog.registry;

import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;

/** The versions that the cluster has given to this broker, and when. Only the event thread adds to them. */
final class SeenVersions {
    private static final long SAMPLE_NANOS = Duration.ofMillis(250).toNanos();
    private static final int MOST_SAMPLES = 256;

    private record Sample(long time, Version version) {}

    private final Deque<Sample> newestFirst = new ArrayDeque<>();
    private volatile Version latest = Version.ZERO;

    synchronized void add(Version version, long now) {
        latest = version;
        if (newestFirst.isEmpty() || now - newestFirst.getFirst().time >= SAMPLE_NANOS) {
            newestFirst.addFirst(new Sample(now, version));
        }
        if (newestFirst.size() > MOST_SAMPLES) {
            newestFirst.removeLast();
        }
    }

    Version latest() {
        return latest;
    }

    /** One that the cluster had reached by then. */
    synchronized Version at(long time) {
        return newestFirst.stream()
                .filter(sample -> time - sample.time >= 0)
                .map(Sample::version)
                .findFirst()
                .orElse(Version.ZERO);
    }
}
