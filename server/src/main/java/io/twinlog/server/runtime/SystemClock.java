package io.twinlog.server.runtime;

import com.sun.management.OperatingSystemMXBean;
import io.twinlog.ports.Clock;
import io.twinlog.ports.Uptime;
import java.io.IOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The machine's clocks. */
public final class SystemClock implements Clock {
    private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
    private final long origin = System.nanoTime();
    private final LongSupplier nanosOnEachProcessor;
    private long lastThreadNanos;
    private long lastProcessNanos;
    private long workNanos;

    /** For a node inside an application, whose threads may starve it as another process would. */
    public SystemClock() {
        this(() -> 0);
    }

    SystemClock(LongSupplier nanosOnEachProcessor) {
        this.nanosOnEachProcessor = nanosOnEachProcessor;
    }

    /** For a node that has its process to itself. Its compilers and stores would be as busy on any other machine. */
    public static SystemClock ofWholeProcess() {
        var system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
        return new SystemClock(() -> system.getProcessCpuTime() / system.getAvailableProcessors());
    }

    @Override
    public long nowNanos() {
        return System.nanoTime() - origin;
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public @Nullable Uptime uptime() {
        try {
            // Each namespace of time has an uptime of its own.
            Path offsets = Path.of("/proc/self/timens_offsets");
            String boot = Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
                    + (Files.notExists(offsets) ? "" : Files.readString(offsets));
            String seconds = Files.readString(Path.of("/proc/uptime")).split(" ", -1)[0];
            return new Uptime(
                    UUID.nameUUIDFromBytes(boot.getBytes(StandardCharsets.UTF_8))
                            .getLeastSignificantBits(),
                    new BigDecimal(seconds).movePointRight(3).longValue());
        } catch (IOException | NumberFormatException unknown) {
            return null;
        }
    }

    @Override
    public long workNanos() {
        // The beans of a concurrent collector's "Cycles" count time in which the threads run.
        long pausedMillis = ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
        long threadNanos = threads.getCurrentThreadCpuTime() + TimeUnit.MILLISECONDS.toNanos(pausedMillis);
        long processNanos = nanosOnEachProcessor.getAsLong();
        workNanos += Math.max(threadNanos - lastThreadNanos, processNanos - lastProcessNanos);
        lastThreadNanos = threadNanos;
        lastProcessNanos = processNanos;
        return workNanos;
    }
}
