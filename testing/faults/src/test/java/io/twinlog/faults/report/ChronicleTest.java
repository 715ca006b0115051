package io.twinlog.faults.report;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.faults.report.Chronicle.Result.State;
import java.io.PrintWriter;
import java.io.Writer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ChronicleTest {
    @ParameterizedTest
    @CsvSource({"PASSED, true", "FAILED, false", "SKIPPED, false"})
    void aRunPassesOnlyIfEveryScenarioDid(State scenario, boolean passes) {
        Chronicle chronicle = new Chronicle(new PrintWriter(Writer.nullWriter()));

        chronicle.result("power-loss", 0, scenario, "");
        chronicle.result("history", 0, State.PASSED, "");

        assertThat(chronicle.passed()).isEqualTo(passes);
    }
}
