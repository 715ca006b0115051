package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.INT64;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Arguments;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import io.twinlog.registry.Registry;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class BrokerVersionsTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final byte[] PASSWORD = "key".getBytes(UTF_8);

    @Test
    void anOlderBrokerAdmitsDevicesUntilTheUpgradeIsFinished(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, 1);
                Twinlog db = cluster.client().timeout(PATIENCE).connect();
                Registry old = registryOfRelease07(db).open();
                Broker current = Broker.of(
                                "new",
                                cluster.seatAddresses(),
                                seats -> cluster.client(seats).timeout(PATIENCE))
                        .open()) {
            current.ready().join();
            db.put(
                    "mqtt_users",
                    with("name", "ada")
                            .and("enabled", true)
                            .and("keyHash", PasswordHash.of(PASSWORD, 0).text()));
            BrokerTables.create(db, "mqtt").join();
            admit(old, "a");
            admit(current, "b");
            assertThat(BrokerVersions.olderBrokers(db, "mqtt")).containsExactly("old");
            assertThat(new Devices(db, "mqtt").list()).hasSize(2).allMatch(device -> device.connectedAt() != null);

            BrokerVersions.refuseOlder(db, "mqtt");
            BrokerTables.create(db, "mqtt").join();
            assertThat(BrokerRights.prepare(db, "mqtt", "later")).contains("read:mqtt_users");
            BrokerVersions.refuseOlder(db, "mqtt");

            assertThatThrownBy(() -> admit(old, "c")).hasMessageContaining("connectedAt");
            assertThatThrownBy(() -> registryOfRelease07(db).open()).hasMessageContaining("connectedAt");
            admit(current, "c");

            db.put("mqtt_versions", with("of", "brokers").and("least", BrokerVersions.CURRENT + 1));
            assertThat(Waiting.until(
                            () -> current.versions()
                                    .refusalOf("it", BrokerVersions.CURRENT)
                                    .isPresent(),
                            PATIENCE))
                    .isTrue();
            assertThatThrownBy(() -> admit(current, "d")).hasMessageContaining("this broker has version");
        }
    }

    @Test
    @KnownBug(journal = "an-upgrade-misses-an-old-agent-for-rabbitmq", failsWith = "the older brokers")
    void theLastStepSeesAnOlderAgentThatServesRabbitMq(@TempDir Path folder) {
        try (LocalCluster cluster = LocalCluster.up(folder, 1);
                Twinlog db = cluster.client().timeout(PATIENCE).connect()) {
            BrokerTables.create(db, "mqtt").join();
            // All that such an agent writes for a device.
            db.put("mqtt_last_users", with("client", "pump").and("vhost", "/").and("user", "ada"));

            assertThat(BrokerVersions.olderBrokers(db, "mqtt"))
                    .as("the older brokers")
                    .isNotEmpty();
        }
    }

    private static Registry.Builder registryOfRelease07(Twinlog db) {
        return Registry.of(db, "old").name("mqtt").column("connectedAt", INT64, claim -> claim.arg(0));
    }

    private static void admit(Registry registry, String clientId) {
        registry.arrive()
                .admitAsync(clientId, new Arguments().add(1), why -> {})
                .join();
    }

    private static void admit(Broker broker, String clientId) {
        broker.admit(new Request(clientId, "ada", PASSWORD, null, true, false, false), why -> {})
                .join();
    }
}
