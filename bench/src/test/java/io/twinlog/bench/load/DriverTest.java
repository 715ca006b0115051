package io.twinlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class DriverTest {
    private final LoadOptions options = new LoadOptions();

    private Figures run(Duration length, Consumer<Call> store) {
        options.threads = 1;
        Traffic traffic = new Traffic() {
            @Override
            public double arrivalsPerSecond(double rate) {
                return rate;
            }

            @Override
            public Call arrive() {
                return new Call() {
                    @Override
                    protected boolean send() {
                        store.accept(this);
                        return true;
                    }

                    @Override
                    protected void check() {}

                    @Override
                    protected boolean attemptFailed(ErrorCode code) {
                        return code.retryable();
                    }
                };
            }
        };
        try (Driver driver = new Driver(List.of(traffic), options, new Findings())) {
            return driver.run(1000, length, _ -> {});
        }
    }

    @Test
    void aStallCountsAgainstEveryCallThatWasDueDuringIt() {
        AtomicInteger calls = new AtomicInteger();
        Figures figures = run(Duration.ofMillis(500), call -> {
            if (calls.incrementAndGet() == 10) {
                Waiting.sleep(Duration.ofMillis(400));
            }
            call.succeed();
        });
        assertThat(figures.committed()).isEqualTo(500);
        assertThat(figures.p50Ms()).isGreaterThan(100);
        assertThat(figures.maxGapMs()).isGreaterThan(399);
    }

    @Test
    void aLaneThatCannotKeepUpIsReportedAsFull() {
        Figures figures = run(Duration.ofMillis(200), call -> {
            Waiting.sleep(Duration.ofMillis(10));
            call.succeed();
        });
        assertThat(figures.strain().lane()).isGreaterThan(0.5);
        assertThat(new Strain(0.95, 0.2, 0).summary()).contains("lane 95%", "FULL");
        assertThat(new Strain(0.2, 0.95, 0).driverIsFull()).isTrue();
        assertThat(new Strain(0.5, 0.5, 0.95).driverIsFull()).isFalse();
    }

    @Test
    void aRefusalThatIsNeverMadeGoodIsAMiss() {
        options.deadlineMs = 100;
        options.inFlight = 4;
        Figures figures = run(Duration.ofMillis(200), call -> call.fail(ErrorCode.OVERLOADED.failure("busy")));
        assertThat(figures.committed()).isZero();
        assertThat(figures.failed()).isEqualTo(200);
        assertThat(figures.p50Ms()).isGreaterThanOrEqualTo(100);
    }
}
