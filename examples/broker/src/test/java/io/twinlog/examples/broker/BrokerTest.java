package io.twinlog.examples.broker;

import static io.twinlog.client.Columns.with;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.eclipse.paho.client.mqttv3.MqttClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.MqttException;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three broker processes on a cluster of three, driven by the Paho MQTT client. */
class BrokerTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private static LocalCluster cluster;
    private static Twinlog db;
    private static String key;
    private static final List<BrokerProcess> brokers = new ArrayList<>();
    private final List<MqttClient> devices = new CopyOnWriteArrayList<>();

    private record BrokerProcess(Process process, int port) {
        static BrokerProcess start() throws IOException {
            ProcessBuilder builder = new ProcessBuilder(
                    Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                    "-Xmx128m",
                    Broker.class.getName(),
                    String.join(",", cluster.seatAddresses()),
                    "listen",
                    "0");
            builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
            Process process =
                    builder.redirectError(ProcessBuilder.Redirect.INHERIT).start();
            String line = process.inputReader().readLine();
            return new BrokerProcess(process, Integer.parseInt(line.substring(line.lastIndexOf(' ') + 1)));
        }

        void signal(String name) throws Exception {
            assertThat(new ProcessBuilder("sh", "-c", "kill -" + name + " " + process.pid())
                            .start()
                            .waitFor())
                    .isZero();
        }
    }

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        cluster = LocalCluster.up(folder, 3);
        db = Twinlog.options(cluster.seatAddresses()).timeout(PATIENCE).connect();
        key = Users.add(db, "ada");
        for (int i = 0; i < 3; i++) {
            brokers.add(BrokerProcess.start());
        }
    }

    @AfterAll
    static void stop() {
        brokers.forEach(broker -> broker.process.destroyForcibly());
        db.close();
        cluster.close();
    }

    @AfterEach
    void everyRowGoesWithItsDevice() throws MqttException {
        for (MqttClient device : devices) {
            if (device.isConnected()) {
                device.disconnect(0);
            }
            device.close(true);
        }
        eventually(() ->
                rows(Programs.CLIENTS).isEmpty() && rows(Programs.CONNECTIONS).isEmpty());
    }

    @Test
    void aWrongKeyIsRefusedAndDisplacesNobody() throws Exception {
        MqttClient owner = connect(0, "dev-1");
        List<Row> before = rows(Programs.CLIENTS);
        MqttException refusal = catchThrowableOfType(MqttException.class, () -> connect(1, "dev-1", "guess"));
        assertThat(refusal.getReasonCode()).isEqualTo(MqttException.REASON_CODE_FAILED_AUTHENTICATION);
        assertThat(rows(Programs.CLIENTS)).hasSize(1).isEqualTo(before);
        assertThat(owner.isConnected()).isTrue();
    }

    @Test
    void aTakeoverDisconnectsTheLoserOnAnyBroker() throws Exception {
        MqttClient loser = connect(0, "dev-1");
        for (int broker : List.of(1, 1, 2, 0)) {
            MqttClient displaced = loser;
            MqttClient winner = connect(broker, "dev-1");
            eventually(() -> !displaced.isConnected());
            assertThat(winner.isConnected()).isTrue();
            loser = winner;
        }
        assertSettlesWith(List.of("dev-1"));
    }

    @Test
    void racingTakeoversAcrossAFailoverLeaveOneDeviceForEachId() throws Exception {
        List<String> ids = IntStream.range(0, 6).mapToObj(i -> "dev-" + i).toList();
        String lockManager = cluster.awaitLockManager();
        List<CompletableFuture<?>> racers = IntStream.range(0, 3)
                .<CompletableFuture<?>>mapToObj(
                        broker -> CompletableFuture.runAsync(() -> race(broker, ids), Thread.ofPlatform()::start))
                .toList();
        eventually(() -> devices.size() >= ids.size());
        cluster.restart(lockManager);
        racers.forEach(CompletableFuture::join);
        assertSettlesWith(ids);
        cluster.awaitReady();
    }

    private void race(int broker, List<String> ids) {
        Random random = new Random(broker);
        for (int round = 0; round < 3; round++) {
            int first = random.nextInt(ids.size());
            for (int i = 0; i < ids.size(); i++) {
                // A device can be displaced before it has been told that it was admitted.
                tryToConnect(broker, ids.get((first + i) % ids.size()));
            }
        }
    }

    @Test
    void aDeadBrokersRowsGoButNotThoseTakenOverSince() throws Exception {
        connect(0, "moves");
        connect(0, "stays-away");
        brokers.get(0).process.destroyForcibly().waitFor();
        connect(1, "moves");
        assertSettlesWith(List.of("moves"));
        brokers.set(0, BrokerProcess.start());
    }

    @Test
    void aBrokerThatIsPausedPastItsLeaseKeepsItsDevices() throws Exception {
        List<String> ids = IntStream.range(10, 40).mapToObj(i -> "dev-" + i).toList();
        for (String id : ids) {
            connect(0, id);
        }
        MqttClient moved = devices.getFirst();

        brokers.get(0).signal("STOP");
        try {
            eventually(() -> rows(Programs.CLIENTS).isEmpty()
                    && rows(Programs.CONNECTIONS).isEmpty());
            connect(1, moved.getClientId());
        } finally {
            brokers.get(0).signal("CONT");
        }

        assertSettlesWith(ids);
        assertThat(moved.isConnected()).isFalse();
    }

    @Test
    void afterAResetOpenSocketsAreRegisteredAgainAndADoubleIsDropped() throws Exception {
        List<MqttClient> kept = List.of(connect(0, "kept-0"), connect(1, "kept-1"), connect(2, "kept-2"));
        MqttClient stranded = connect(0, "contested");
        long epoch = db.reads().scan(Scan.of(Programs.CLIENTS)).version().epoch();

        brokers.get(0).signal("STOP");
        try {
            cluster.restart("n1", "n2");
            cluster.awaitReady();
            eventually(() -> tryToConnect(1, "contested"));
            assertThat(stranded.isConnected()).isTrue();
        } finally {
            brokers.get(0).signal("CONT");
        }

        assertSettlesWith(List.of("contested", "kept-0", "kept-1", "kept-2"));
        assertThat(db.epoch()).isGreaterThan(epoch);
        assertThat(stranded.isConnected()).isFalse();
        assertThat(kept).allMatch(MqttClient::isConnected);
    }

    /** The live sockets and both tables come to hold each of these IDs exactly once. */
    private void assertSettlesWith(List<String> ids) {
        eventually(() -> liveIds().equals(ids)
                && rows(Programs.CLIENTS).stream()
                        .map(row -> row.getString("id"))
                        .sorted()
                        .toList()
                        .equals(ids)
                && rows(Programs.CONNECTIONS).size() == ids.size());
        for (Row client : rows(Programs.CLIENTS)) {
            var owner = with("broker", client.value("broker")).and("connection", client.value("connection"));
            assertThat(db.get(Programs.CONNECTIONS, owner)).isPresent();
        }
    }

    private List<String> liveIds() {
        return devices.stream()
                .filter(MqttClient::isConnected)
                .map(MqttClient::getClientId)
                .sorted()
                .toList();
    }

    private static List<Row> rows(String table) {
        return db.reads().list(Scan.of(table)).toList();
    }

    private void eventually(BooleanSupplier condition) {
        assertThat(Waiting.until(condition, PATIENCE))
                .as(() -> "live: " + liveIds() + ", registered: " + rows(Programs.CLIENTS))
                .isTrue();
    }

    private boolean tryToConnect(int broker, String clientId) {
        try {
            connect(broker, clientId);
            return true;
        } catch (MqttException refused) {
            return false;
        }
    }

    private MqttClient connect(int broker, String clientId) throws MqttException {
        return connect(broker, clientId, key);
    }

    private MqttClient connect(int broker, String clientId, String password) throws MqttException {
        MqttConnectOptions options = new MqttConnectOptions();
        options.setMqttVersion(MqttConnectOptions.MQTT_VERSION_3_1_1);
        options.setUserName("ada");
        options.setPassword(password.toCharArray());
        OneSocket sockets = new OneSocket();
        options.setSocketFactory(sockets);
        MqttClient device =
                new MqttClient("tcp://127.0.0.1:" + brokers.get(broker).port, clientId, new MemoryPersistence());
        devices.add(device);
        device.setTimeToWait(PATIENCE.toMillis());
        try {
            device.connect(options);
        } catch (MqttException e) {
            // Paho can miss the end of a connection that is closed just as it opens, and go on waiting.
            if (e.getReasonCode() == MqttException.REASON_CODE_CLIENT_TIMEOUT) {
                assertThat(sockets.socket.isClosed())
                        .as("the broker has answered or hung up")
                        .isTrue();
                devices.remove(device);
            }
            throw e;
        }
        return device;
    }
}
