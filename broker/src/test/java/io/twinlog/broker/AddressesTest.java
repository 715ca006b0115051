package io.twinlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class AddressesTest {
    private static final List<String> SEATS = List.of("n1:7400", "n2:7400", "n3:7400");

    @Test
    void aBrokerGoesOnAtASeatThatItWasNotGiven() {
        Addresses given = new Addresses(List.of("n1:7400"));

        String next = given.after("n1:7400", "n2:7400: it belongs to another cluster", SEATS);

        assertThat(given.beginningAt(next)).containsExactly("n2:7400", "n1:7400");
    }

    @Test
    void afterARestoreABrokerDoesNotBeginAtTheSeatThatWasLeftBehind() {
        Addresses given = new Addresses(SEATS);
        String named = given.after("n1:7400", "incompatible: n3:7400: it belongs to another cluster", SEATS);
        assertThat(given.beginningAt(named)).containsExactly("n3:7400", "n1:7400", "n2:7400");

        String byAnotherName = "incompatible: 10.0.0.2:7400: it belongs to another cluster";
        assertThat(given.after("n1:7400", byAnotherName, SEATS)).isEqualTo("n2:7400");
        assertThat(given.after(named, byAnotherName, SEATS)).isEqualTo("n1:7400");
    }
}
