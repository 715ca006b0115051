package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class SettingsTest {
    @Test
    void spacesAroundAddressesAreIgnored() {
        assertThat(Settings.read(Map.of("connect", " n1:7400, n2:7400 ,n3:7400 "))
                        .addresses())
                .containsExactly("n1:7400", "n2:7400", "n3:7400");
    }
}
