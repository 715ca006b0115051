package io.twinlog.server.warmup;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.Seat;
import io.twinlog.ports.HeapGauge;
import io.twinlog.server.runtime.SystemClock;
import io.twinlog.server.security.Tokens;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProfileTrainingTest {
    @Test
    void itsCallsSucceedAndAFailureDoesNotCostTheCache() {
        String token = Tokens.generate();
        try (ToyServer server = new ToyServer("auto", token, _ -> {})) {
            Seat seat = server.listen();
            server.start(List.of(seat), new SystemClock(), HeapGauge.NONE);
            Options cluster = Twinlog.options(List.of(seat.address())).token(token);
            try (Twinlog db = cluster.timeout(Duration.ofMinutes(1)).connect()) {
                db.tables().create(memoryTable("users").key("id", INT64).build());
                assertThat(ProfileTraining.run(cluster, 2_000)).isFalse();

                db.tables().drop("users");
                assertThat(ProfileTraining.run(cluster, 2_000)).isTrue();
            }
        }
    }
}
