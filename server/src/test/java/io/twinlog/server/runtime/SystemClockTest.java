package io.twinlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SystemClockTest {
    private static final long HOUR = TimeUnit.HOURS.toNanos(1);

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
