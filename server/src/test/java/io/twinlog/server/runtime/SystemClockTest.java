package io.twinlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Uptime;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class SystemClockTest {
    private static final long HOUR = TimeUnit.HOURS.toNanos(1);

    @Test
    @EnabledOnOs(OS.LINUX)
    void theUptimeGoesOnFromOneNodeToTheNextAtTheSteadyRate() throws InterruptedException {
        long start = System.nanoTime();
        Uptime first = Objects.requireNonNull(new SystemClock().uptime());
        Thread.sleep(50);
        Uptime second = Objects.requireNonNull(new SystemClock().uptime());
        long atMost = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start);

        assertThat(second.boot()).isEqualTo(first.boot());
        assertThat(second.millis() - first.millis()).isBetween(50 - Uptime.STEP_MILLIS, atMost + Uptime.STEP_MILLIS);
    }

    @Test
    void otherThreadsThatFillTheProcessorsCountAsWorkOnlyWhileTheyDo() {
        AtomicLong onEachProcessor = new AtomicLong();
        SystemClock clock = new SystemClock(onEachProcessor::get);
        long before = clock.workNanos();
        onEachProcessor.addAndGet(HOUR);
        long after = clock.workNanos();
        assertThat(after - before).isEqualTo(HOUR);
        assertThat(clock.workNanos() - after).isBetween(0L, HOUR / 2);
    }
}
