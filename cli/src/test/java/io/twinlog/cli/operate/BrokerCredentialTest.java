package io.twinlog.cli.operate;

import static io.twinlog.cli.operate.Fixtures.PATIENCE;
import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.broker.Broker;
import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.ConnectionListener.Why;
import io.twinlog.broker.Devices;
import io.twinlog.broker.Request;
import io.twinlog.broker.Secrets;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.bugs.KnownBug;
import io.twinlog.cli.Main;
import io.twinlog.client.Options;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What {@code twinlog brokers add} gives a broker is enough, and no more. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class BrokerCredentialTest {
    private static final byte[] PASSWORD = "key".getBytes(UTF_8);

    private Path folder;
    private LocalCluster cluster;
    private Twinlog root;
    private Twinlog east;
    private byte[] earlierKey;

    @BeforeAll
    void start(@TempDir Path temporary) throws IOException {
        folder = temporary;
        cluster = Fixtures.upWithCredentials(folder, 1);
        root = optionsOf("root").connect();
        BrokerTables.create(root, "mqtt").join();
        earlierKey = Secrets.of(root, "mqtt", "east").join();
        addBroker("east");
        addBroker("west");
        east = optionsOf("east").connect();
    }

    @AfterAll
    void stop() {
        east.close();
        root.close();
        cluster.close();
    }

    private Options optionsOf(String credential) {
        return Twinlog.options(cluster.seatAddresses())
                .tokenFile(folder.resolve(credential + ".token"))
                .timeout(PATIENCE);
    }

    private void addBroker(String name) {
        Fixtures.run(
                Main.subcommands().get("brokers").get(),
                "add %s --to %s --connect %s --token-file %s --timeout-ms 60000"
                        .formatted(
                                name,
                                folder.resolve(name + ".token"),
                                cluster.seatAddresses().getFirst(),
                                folder.resolve("root.token")));
    }

    @Test
    void itAdmitsADeviceWithASessionAndALimitAndHearsOfItsKick() {
        root.put(
                "mqtt_users",
                with("name", "ada")
                        .and("enabled", true)
                        .and("clientIds", "pump")
                        .and("keyHash", PasswordHash.of(PASSWORD, 0).text()));
        root.put("mqtt_policies", with("subject", "user:ada").and("maxConnections", 1));
        try (Broker broker = Broker.of("east", cluster.seatAddresses(), _ -> optionsOf("east"))
                .open()) {
            CompletableFuture<Why> closed = new CompletableFuture<>();
            broker.admit(new Request("pump", "ada", PASSWORD, null, true, false, true), closed::complete)
                    .join();
            new Devices(root, "mqtt").kick("pump");
            assertThat(closed.join()).isEqualTo(Why.KICKED);
        }
    }

    /** A new table fails this until somebody has decided what brokers may do with it. */
    @Test
    void itOnlyReadsWhatOperatorsDecideAndSeesNoOtherKey() {
        List<String> tables = root.tables().schema().tables().stream()
                .map(Table::name)
                .filter(name -> name.startsWith("mqtt_"))
                .toList();

        assertThat(tables.stream().filter(table -> !isAllowed(steps -> steps.scan(Scan.of(table)))))
                .hasSize(3)
                .allMatch(table -> table.startsWith("mqtt_secret") || table.equals("mqtt_tenants"));
        assertThat(List.of("mqtt_users", "mqtt_policies", "mqtt_kicks", "mqtt_bans"))
                .noneMatch(table -> isAllowed(steps -> steps.deletePrefix(table, with("none", ""))));
        assertThatThrownBy(() -> Secrets.of(east, "mqtt", "west").join())
                .hasMessageContaining("twinlog brokers add west");
    }

    @Test
    @KnownBug(journal = "a-brokers-token-covers-whole-tables", failsWith = "whether it can list the hashes")
    void itCannotListTheHashesOfAllUsers() {
        assertThat(isAllowed(steps -> steps.scan(Scan.of("mqtt_users"))))
                .as("whether it can list the hashes")
                .isFalse();
    }

    @Test
    void theBrokerKeepsTheKeyOfItsTickets() {
        assertThat(Secrets.of(east, "mqtt", "east").join()).isEqualTo(earlierKey);
    }

    private boolean isAllowed(Consumer<Steps> program) {
        Steps steps = new Steps();
        program.accept(steps);
        try {
            var _ = east.run(steps);
            return true;
        } catch (TwinlogException refusal) {
            return refusal.code() != ErrorCode.FORBIDDEN;
        }
    }
}
