package io.twinlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SettingsBuilderTest {
    @ParameterizedTest
    @CsvSource({"100, 1000", "400, 1000", "5000, 12500"})
    void theLimitOnAFlushGrowsWithTheSilence(long silenceMs, long flushMs) throws IOException {
        ServerSettings settings = new SettingsBuilder("n1", "n1=127.0.0.1:7400")
                .data(Path.of("unused"))
                .memory("1g")
                .silenceMs(silenceMs)
                .build();

        assertThat(settings.cluster().timing().diskStall()).isEqualTo(Duration.ofMillis(flushMs));
    }
}
