package io.twinlog.peers.instant;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

@Timeout(300)
class DriverCostTest {
    @ParameterizedTest
    @ValueSource(strings = {"--claim", "--brokers=2"})
    void theStandInPassesTheChecker(String option) {
        int exitCode = new CommandLine(new DriverCost())
                .execute(option, "--rate=5000", "--seconds=1", "--warmup-seconds=0", "--devices=500", "--users=100");
        assertThat(exitCode).isZero();
    }
}
