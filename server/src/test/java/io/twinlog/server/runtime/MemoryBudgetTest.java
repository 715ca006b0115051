package io.twinlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.twinlog.bugs.KnownBug;
import io.twinlog.storage.offheap.AddressSpace;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MemoryBudgetTest {
    @ParameterizedTest
    @CsvSource({"1024, 896", "1536, 1344", "2048, 1792", "2560, 2048", "65536, 2048"})
    void theDefaultFitsWhatIsAvailable(long availableMib, long chosenMib) {
        MemoryBudget budget = MemoryBudget.within(availableMib << 20, null);

        assertThat(budget.totalBytes() - budget.unlentBytes()).isEqualTo(chosenMib << 20);
        assertThat(budget.totalBytes()).isLessThanOrEqualTo(availableMib << 20);
    }

    @ParameterizedTest
    @CsvSource({"1024, 268", "1536, 576", "2048, 1251"})
    void theDefaultHasRoomForTheTablesThatRelease03Took(long availableMib, long tableMib) {
        assertThat(MemoryBudget.within(availableMib << 20, null).memoryTableBytes() >> 20)
                .isEqualTo(tableMib);
    }

    @ParameterizedTest
    @CsvSource({"1024, 2g", "512, 1g", "512,"})
    void aSettingThatCannotFitIsRefused(long availableMib, String setting) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> MemoryBudget.within(availableMib << 20, setting))
                .withMessageContaining("only " + availableMib + " MiB");
    }

    @ParameterizedTest
    @CsvSource({"1024, 145", "1536, 576", "2048, 1006", "2560, 1251"})
    void theTablesOfANewClusterLeaveAnEighthOfTheContainerFree(long availableMib, long tableMib) {
        assertThat(MemoryBudget.within(availableMib << 20, null).cautiousTableBytes() >> 20)
                .isEqualTo(tableMib);
    }

    @Test
    @KnownBug(journal = "a-node-can-pass-its-memory", failsWith = "what full tables leave of the container")
    void soDoThoseOfAnUpgradedOne() {
        long limit = 2L << 30;

        assertThat(limit - MemoryBudget.within(limit, null).totalBytes())
                .as("what full tables leave of the container")
                .isPositive();
    }

    @Test
    void aNodeDoesNotStartWithMoreThanItsMachineHas() {
        assertThatIllegalArgumentException()
                .isThrownBy(new SettingsBuilder("n1", "n1=127.0.0.1:7400").memory("9999999g")::build)
                .withMessageContainingAll("--memory", "container or machine");
    }

    @Test
    void theLimitOfAParentGroupCounts(@TempDir Path root) throws IOException {
        assertThat(ParentGroups.lowestLimit(root)).isEqualTo(Long.MAX_VALUE);
        Path own = Files.createDirectories(root.resolve("sys/fs/cgroup/stores.slice/twinlog.service"));
        Files.writeString(
                Files.createDirectories(root.resolve("proc/self")).resolve("cgroup"),
                "0::/stores.slice/twinlog.service\n");
        Files.writeString(own.resolve("memory.max"), "max\n");
        Files.writeString(own.resolveSibling("memory.max"), "1610612736\n");

        assertThat(ParentGroups.lowestLimit(root)).isEqualTo(1536L << 20);
    }

    @Test
    void theTablesAreNeverGivenMoreThanTheirAddresses() {
        assertThat(new MemoryBudget(512L << 30).sharedBytes()).isLessThan(AddressSpace.BYTES);
    }
}
