package io.twinlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryBudgetTest {
    @ParameterizedTest
    @CsvSource({"1024, 1024", "1536, 1344", "2048, 2048", "65536, 2048"})
    void theDefaultFitsWhatIsAvailable(long availableMib, long chosenMib) {
        assertThat(MemoryBudget.within(availableMib << 20, null).totalBytes()).isEqualTo(chosenMib << 20);
    }

    @ParameterizedTest
    @CsvSource({"1024, 2g", "512, 1g", "512,"})
    void aSettingThatCannotFitIsRefused(long availableMib, String setting) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> MemoryBudget.within(availableMib << 20, setting))
                .withMessageContaining("only " + availableMib + " MiB");
    }

    @Test
    void aNodeDoesNotStartWithMoreThanItsMachineHas() {
        assertThatIllegalArgumentException()
                .isThrownBy(new SettingsBuilder("n1", "n1=127.0.0.1:7400").memory("9999999g")::build)
                .withMessageContainingAll("--memory", "container or machine");
    }
}
