package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SettingsTest {
    @Test
    @KnownBug(journal = "b7-broker-knows-only-the-seat-left-behind", failsWith = "the next address")
    void aBrokerGoesOnAtASeatThatItWasNotGiven() {
        Settings settings = Settings.read(Map.of("connect", "n1:7400"));
        Settings.Entrance next = settings.after(settings.entrances().get(0), "n2:7400: it belongs to another cluster");
        assertThat(next.address()).as("the next address").isEqualTo("n2:7400");
    }

    @Test
    void afterARestoreABrokerDoesNotBeginAtTheSeatThatWasLeftBehind() {
        Settings settings = Settings.read(Map.of("connect", "n1:7400, n2:7400,n3:7400"));
        Settings.Entrance first = settings.entrances().get(0);
        assertThat(first.address()).isEqualTo("n1:7400");

        Settings.Entrance named = settings.after(first, "incompatible: n3:7400: it belongs to another cluster");
        assertThat(named.address()).isEqualTo("n3:7400");
        String byAnotherName = "incompatible: 10.0.0.2:7400: it belongs to another cluster";
        assertThat(settings.after(first, byAnotherName).address()).isEqualTo("n2:7400");
        assertThat(settings.after(named, byAnotherName)).isEqualTo(first);
    }
}
