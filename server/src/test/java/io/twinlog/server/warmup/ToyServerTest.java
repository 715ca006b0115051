package io.twinlog.server.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.cluster.Seat;
import io.twinlog.ports.HeapGauge;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.runtime.SystemClock;
import io.twinlog.server.security.Tokens;
import io.twinlog.server.transport.Address;
import java.util.List;
import org.junit.jupiter.api.Test;

class ToyServerTest {
    @Test
    void itListensOnlyOnLoopbackAndTakesOnlyItsOwnToken() {
        String token = Tokens.generate();
        try (ToyServer server = new ToyServer("auto", token, _ -> {})) {
            Seat seat = server.listen();
            server.start(List.of(seat), new SystemClock(), HeapGauge.NONE);
            assertThat(Address.parse(seat.address()).resolve().getAddress().isLoopbackAddress())
                    .isTrue();
            try (Twinlog own = Twinlog.options(List.of(seat.address()))
                            .token(token)
                            .connect();
                    Twinlog stranger = Twinlog.options(List.of(seat.address())).connect()) {
                assertThat(own.tables().schema().tables()).isEmpty();
                assertThatThrownBy(() -> stranger.tables().schema())
                        .isInstanceOfSatisfying(
                                TwinlogException.class,
                                refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.UNAUTHENTICATED));
            }
        }
    }
}
