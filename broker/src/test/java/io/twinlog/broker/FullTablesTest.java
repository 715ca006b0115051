package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.STRING;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twinlog.broker.ConnectionListener.Why;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.protocol.ErrorCode;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 240, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FullTablesTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final byte[] KEY = "key".getBytes(UTF_8);

    @Test
    void aConnectionWhoseRowHasNoRoomIsStillKickedAndRevoked(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(
                        folder,
                        NodeSpec.onLoopback(1).stream()
                                .map(node -> node.withFlags(List.of("--memory", "1g")))
                                .toList());
                Twinlog db = cluster.client().timeout(PATIENCE).connect()) {
            Broker before = open(cluster);
            before.ready().join();
            db.put(
                    "mqtt_users",
                    with("name", "ada")
                            .and("keyHash", PasswordHash.of(KEY, 1).text())
                            .and("enabled", true));
            Resumption pump = admit(before, "pump");
            Resumption valve = admit(before, "valve");
            before.close();
            fill(db);

            try (Broker after = open(cluster)) {
                CompletableFuture<Why> pumpsEnd = new CompletableFuture<>();
                CompletableFuture<Why> valvesEnd = new CompletableFuture<>();
                assertThat(after.resume(pump, pumpsEnd::complete)).succeedsWithin(PATIENCE);
                assertThat(after.resume(valve, valvesEnd::complete)).succeedsWithin(PATIENCE);

                new Devices(db, "mqtt").kick("pump");
                assertThat(pumpsEnd.join()).isEqualTo(Why.KICKED);
                db.delete("mqtt_users", with("name", "ada"));
                assertThat(valvesEnd.join()).isEqualTo(Why.USER);
            }
        }
    }

    private static Broker open(LocalCluster cluster) {
        return Broker.of(
                        "b1",
                        cluster.seatAddresses(),
                        seats -> Twinlog.options(seats).timeout(PATIENCE))
                .open();
    }

    private static Resumption admit(Broker broker, String clientId) {
        return broker.admit(new Request(clientId, "ada", KEY, null), why -> {})
                .join()
                .resumption();
    }

    private static void fill(Twinlog db) {
        db.tables()
                .create(memoryTable("ballast")
                        .key("id", STRING)
                        .column("text", STRING)
                        .build());
        for (int size : List.of(200_000, 10_000, 500, 1)) {
            Throwable refusal = null;
            while (refusal == null || !Rows.is(refusal, ErrorCode.MEMORY_FULL)) {
                refusal = catchThrowable(() -> db.put(
                        "ballast", with("id", UUID.randomUUID().toString()).and("text", "x".repeat(size))));
            }
        }
    }
}
