package io.twinlog.bench.wave;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bench.load.Driver;
import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.Findings;
import io.twinlog.bench.wave.FakeStore.Flaw;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class DeviceTrafficTest {
    private static final int DEVICES = 2000;

    private final WaveOptions options = new WaveOptions();
    private final Findings wrong = new Findings();
    private int liveAtEnd;

    DeviceTrafficTest() {
        options.seed = 7;
        options.devices = DEVICES;
        options.threads = 2;
        options.strangerShare = 0.01;
    }

    private Figures runAcrossReset(Flaw flaw) {
        Tenancies tenancies = new Tenancies();
        Suspensions suspensions = new Suspensions(wrong);
        try (FakeStore store = new FakeStore(tenancies, flaw);
                Driver driver = new Driver(
                        IntStream.range(0, options.lanes())
                                .mapToObj(
                                        lane -> new DeviceTraffic(options, lane, store, tenancies, suspensions, wrong))
                                .toList(),
                        options,
                        wrong)) {
            driver.settle(_ -> {});
            Figures before = driver.run(40_000, Duration.ofMillis(250), _ -> {});
            var _ = CompletableFuture.runAsync(
                    store::reset, CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS));
            while (tenancies.resets() == 0) {
                driver.run(40_000, Duration.ofMillis(250), _ -> {});
            }
            driver.settle(_ -> {});
            assertThat(driver.failures().examples()).isEmpty();
            liveAtEnd = store.liveDevices();
            return before;
        }
    }

    @Test
    void acceptsASoundStore() {
        Figures figures = runAcrossReset(Flaw.NONE);
        assertThat(wrong.examples()).isEmpty();
        assertThat(figures.committed()).isBetween(9_700L, 10_300L);
        assertThat(figures.refusals()).isPositive();
    }

    /** Arrivals are drawn by the answers so far. So only few may be open, or a pause of the store's thread would shift the balance. */
    @Test
    void keepsItsDevicesLive() {
        options.inFlight = 64;
        runAcrossReset(Flaw.NONE);
        assertThat(wrong.examples()).isEmpty();
        assertThat(liveAtEnd).isBetween(DEVICES * 9 / 10, DEVICES * 11 / 10);
    }

    @Test
    void acceptsASoundStoreOnOneKey() {
        options.oneKey = true;
        runAcrossReset(Flaw.NONE);
        assertThat(wrong.examples()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(value = Flaw.class, mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void catchesAStoreThat(Flaw flaw) {
        runAcrossReset(flaw);
        assertThat(wrong.count()).isPositive();
    }
}
