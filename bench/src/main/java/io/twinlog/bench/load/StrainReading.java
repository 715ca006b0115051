package io.twinlog.bench.load;

import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/** The counters at one moment. Two readings give the {@link Strain} between them. */
final class StrainReading {
    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final String CLIENT_THREAD = "twinlog-client-";

    /** Among the counts in the first line of /proc/stat. The later ones repeat parts of these. */
    private static final int STOLEN = 7;

    private final long nanos = System.nanoTime();
    private final Map<Long, Long> clientNanos = clientNanos();
    private final long[] ticks = ticks();
    private final Map<Long, Long> laneNanos;

    StrainReading(LaneThreads crew) {
        laneNanos = crew.busyNanos();
    }

    Strain since(StrainReading before) {
        double elapsed = (double) Math.max(1, nanos - before.nanos);
        long allTicks = Arrays.stream(ticks).sum() - Arrays.stream(before.ticks).sum();
        return new Strain(
                Math.min(1, mostGrowth(before.laneNanos, laneNanos) / elapsed),
                Math.min(1, mostGrowth(before.clientNanos, clientNanos) / elapsed),
                (double) (ticks[STOLEN] - before.ticks[STOLEN]) / Math.max(1, allTicks));
    }

    private static long mostGrowth(Map<Long, Long> before, Map<Long, Long> after) {
        return after.entrySet().stream()
                .mapToLong(thread -> thread.getValue() - before.getOrDefault(thread.getKey(), 0L))
                .reduce(0, Math::max);
    }

    private static Map<Long, Long> clientNanos() {
        Map<Long, Long> used = new HashMap<>();
        for (ThreadInfo thread : THREADS.getThreadInfo(THREADS.getAllThreadIds())) {
            if (thread != null && thread.getThreadName().startsWith(CLIENT_THREAD)) {
                used.put(thread.getThreadId(), THREADS.getThreadCpuTime(thread.getThreadId()));
            }
        }
        return used;
    }

    private static long[] ticks() {
        try {
            return Pattern.compile(" +")
                    .splitAsStream(Files.readAllLines(Path.of("/proc/stat")).getFirst())
                    .skip(1)
                    .limit(STOLEN + 1)
                    .mapToLong(Long::parseLong)
                    .toArray();
        } catch (IOException notLinux) {
            return new long[STOLEN + 1];
        }
    }
}
