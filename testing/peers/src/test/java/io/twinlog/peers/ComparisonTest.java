package io.twinlog.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ComparisonTest {
    /** The other two stores are programs that the build does not bring. */
    @Test
    void jraftPassesTheCheckerAndIsDrawn(@TempDir Path folder) {
        Path chart = folder.resolve("chart.svg");
        int exitCode = Comparison.command()
                .execute(
                        "--stores=jraft",
                        "--nodes=1",
                        "--seconds=1",
                        "--devices=1000",
                        "--users=100",
                        "--chart=" + chart);
        assertThat(exitCode).isZero();
        assertThat(chart).content().contains("SOFAJRaft", "<circle");
    }
}
