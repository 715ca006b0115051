package io.twinlog.artemis;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SettingsTest {
    private static final List<String> SEATS = List.of("n1:7400", "n2:7400", "n3:7400");

    @Test
    void aBrokerGoesOnAtASeatThatItWasNotGiven() {
        Settings settings = Settings.read(Map.of("connect", "n1:7400"));
        Settings.Entrance next =
                settings.after(settings.entrances().get(0), "n2:7400: it belongs to another cluster", SEATS);
        assertThat(next.address()).as("the next address").isEqualTo("n2:7400");
    }

    @Test
    void afterARestoreABrokerDoesNotBeginAtTheSeatThatWasLeftBehind() {
        Settings settings = Settings.read(Map.of("connect", "n1:7400, n2:7400,n3:7400"));
        Settings.Entrance first = settings.entrances().get(0);
        assertThat(first.address()).isEqualTo("n1:7400");

        Settings.Entrance named = settings.after(first, "incompatible: n3:7400: it belongs to another cluster", SEATS);
        assertThat(named.address()).isEqualTo("n3:7400");
        String byAnotherName = "incompatible: 10.0.0.2:7400: it belongs to another cluster";
        assertThat(settings.after(first, byAnotherName, SEATS).address()).isEqualTo("n2:7400");
        assertThat(settings.after(named, byAnotherName, SEATS)).isEqualTo(first);
    }
}
