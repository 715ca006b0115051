package io.twinlog.transactions.admission;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.HeapGauge;
import org.junit.jupiter.api.Test;

class HeapMeterTest implements HeapGauge {
    private long allocatedOnThread;
    private boolean full;

    @Override
    public long allocatedBytes() {
        return allocatedOnThread;
    }

    @Override
    public boolean isNearlyFull() {
        return full;
    }

    @Test
    void noticesAFullHeapAfterAMoveToAThreadThatHasAllocatedLess() {
        HeapMeter meter = new HeapMeter(this, () -> 0, () -> {});
        allocatedOnThread = 100L << 30;
        var _ = meter.read();

        full = true;
        for (allocatedOnThread = 0; allocatedOnThread < 4 << 20; allocatedOnThread += 1 << 20) {
            var _ = meter.read();
        }

        assertThat(meter.isNearlyFull()).isTrue();
    }
}
