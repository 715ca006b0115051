package io.twinlog.artemis;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.twinlog.broker.Users;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.eclipse.paho.client.mqttv3.IMqttToken;
import org.eclipse.paho.client.mqttv3.MqttAsyncClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.MqttException;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Three brokers and three nodes, each a process, and Eclipse Paho as the devices. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ThreeBrokersTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int IDS = 12;

    /** Paho can lose a connect's token if the socket closes just after the answer, so this asks its state. */
    private static final class Paho extends MqttAsyncClient {
        Paho(int port, String clientId) throws MqttException {
            super("tcp://127.0.0.1:" + port, clientId, new MemoryPersistence());
        }

        boolean hasEnded() {
            return comms.isDisconnected();
        }
    }

    private record Device(Paho mqtt, BrokerProcess broker, IMqttToken connecting) {
        boolean awaitAnswer() {
            assertThat(Waiting.until(() -> mqtt.isConnected() || mqtt.hasEnded(), PATIENCE))
                    .isTrue();
            return mqtt.isConnected();
        }

        int refusal() {
            return catchThrowableOfType(MqttException.class, () -> connecting.waitForCompletion(PATIENCE.toMillis()))
                    .getReasonCode();
        }

        boolean isConnected() {
            return mqtt.isConnected();
        }
    }

    private static final List<BrokerProcess> BROKERS = new ArrayList<>();
    private static Path folder;
    private static LocalCluster cluster;
    private static Twinlog db;

    private final List<Device> devices = new ArrayList<>();

    @BeforeAll
    static void start(@TempDir Path given) throws IOException {
        folder = given;
        cluster = BrokerProcess.startTwinlog(folder.resolve("cluster"), 3);
        db = Twinlog.options(cluster.seatAddresses()).timeout(PATIENCE).connect();
        for (int number = 0; number < 3; number++) {
            BROKERS.add(newBroker("b" + number));
        }
        BROKERS.forEach(ThreeBrokersTest::awaitReady);
        addUser("ada", true, "devices");
    }

    private static BrokerProcess newBroker(String name) throws IOException {
        return new BrokerProcess(folder, name, String.join(",", cluster.seatAddresses()));
    }

    private static BrokerProcess awaitReady(BrokerProcess broker) {
        return broker.await(BrokerProcess.State.READY);
    }

    private static void addUser(String name, boolean enabled, String roles) {
        db.put(
                "mqtt_users",
                with("name", name)
                        .and(
                                "keyHash",
                                PasswordHash.of("key".getBytes(UTF_8), PasswordHash.DEFAULT_ROUNDS)
                                        .text())
                        .and("enabled", enabled)
                        .and("roles", roles));
    }

    @AfterEach
    void leavingDevicesLeaveNoRow() throws MqttException {
        for (Device device : devices) {
            if (device.isConnected()) {
                device.mqtt().disconnect(0).waitForCompletion(PATIENCE.toMillis());
            }
            device.mqtt().close(true);
        }
        devices.clear();
        awaitAgreement(0);
    }

    @AfterAll
    static void stop() {
        BROKERS.forEach(BrokerProcess::close);
        db.close();
        cluster.close();
    }

    private Device connect(int broker, String clientId, String user, String key) {
        try {
            Paho mqtt = new Paho(BROKERS.get(broker).port, clientId);
            MqttConnectOptions options = new MqttConnectOptions();
            options.setMqttVersion(MqttConnectOptions.MQTT_VERSION_3_1_1);
            options.setUserName(user);
            options.setPassword(key.toCharArray());
            Device device = new Device(mqtt, BROKERS.get(broker), mqtt.connect(options));
            devices.add(device);
            return device;
        } catch (MqttException e) {
            throw new IllegalStateException(e);
        }
    }

    /** A device that is refused for want of a lock manager tries again, as a real one does. */
    private List<Device> connectAll(int broker) {
        return IntStream.range(0, IDS)
                .mapToObj(id -> {
                    Device device;
                    do {
                        device = connect(broker, "dev-" + id, "ada", "key");
                    } while (!device.awaitAnswer());
                    return device;
                })
                .toList();
    }

    /** The table names exactly the devices that are connected, so each ID is live once. */
    private void awaitAgreement(int live) {
        boolean agreed = Waiting.until(() -> connected().size() == live && owners().equals(connected()), PATIENCE);
        assertThat(agreed)
                .as("connected: %s, owners: %s", connected(), owners())
                .isTrue();
    }

    private List<String> connected() {
        return devices.stream()
                .filter(Device::isConnected)
                .map(device -> device.mqtt().getClientId() + " at " + device.broker().name)
                .sorted()
                .toList();
    }

    private static List<String> owners() {
        return db.reads().scan(Scan.of("mqtt_clients")).rows().stream()
                .map(row -> row.getString("id") + " at " + row.getString("broker"))
                .sorted()
                .toList();
    }

    @Test
    void onlyAnEnabledUserWithItsKeyDisplacesADevice() throws Exception {
        addUser("eve", false, "devices");
        Device owner = connectAll(0).get(0);
        for (Map.Entry<String, String> login :
                Map.of("ada", "wrong", "eve", "key", "nobody", "key").entrySet()) {
            Device intruder = connect(1, "dev-0", login.getKey(), login.getValue());
            assertThat(intruder.awaitAnswer()).isFalse();
            assertThat(intruder.refusal()).isEqualTo(MqttException.REASON_CODE_FAILED_AUTHENTICATION);
        }
        Device tooLong = connect(1, "x".repeat(20_000), "ada", "key");
        assertThat(tooLong.awaitAnswer()).isFalse();
        assertThat(tooLong.refusal()).isEqualTo(MqttException.REASON_CODE_INVALID_CLIENT_ID);
        assertThat(owner.isConnected()).isTrue();
        awaitAgreement(IDS);
    }

    @Test
    void theRolesInTwinlogDecideWhoMayUseATopic() throws Exception {
        addUser("guest", true, "");
        Device ada = connect(0, "dev-0", "ada", "key");
        Device guest = connect(0, "dev-1", "guest", "key");
        assertThat(ada.awaitAnswer() && guest.awaitAnswer()).isTrue();

        CompletableFuture<String> received = new CompletableFuture<>();
        ada.mqtt()
                .subscribe("news", 1, (topic, message) -> received.complete(message.toString()))
                .waitForCompletion();
        ada.mqtt().publish("news", "hello".getBytes(UTF_8), 1, false);
        assertThat(received).succeedsWithin(PATIENCE).isEqualTo("hello");

        IMqttToken refused = guest.mqtt().subscribe("news", 1);
        refused.waitForCompletion();
        assertThat(refused.getGrantedQos()).containsExactly(0x80);
    }

    @Test
    void ofConnectionsThatRaceForAnIdExactlyOneStays() {
        for (int round = 0; round < 5; round++) {
            // Two of the four go to the same broker.
            IntStream.range(0, 4 * IDS)
                    .mapToObj(number -> connect(number % 3, "dev-" + number / 4, "ada", "key"))
                    .toList()
                    .forEach(Device::awaitAnswer);
            awaitAgreement(IDS);
        }
    }

    /** Some are refused for want of a lock manager, so not every ID need be live. */
    @Test
    void aRaceAcrossAFailoverLeavesNoIdLiveTwice() {
        String manager = cluster.awaitLockManager();
        for (int number = 0; number < 6 * IDS; number++) {
            connect(number % 3, "dev-" + number / 3 % IDS, "ada", "key");
            if (number == 3 * IDS) {
                cluster.kill(manager);
            }
        }
        devices.forEach(Device::awaitAnswer);
        assertThat(Waiting.until(() -> owners().equals(connected()), PATIENCE))
                .as("the table names exactly the connected devices")
                .isTrue();
        assertThat(connected()).isNotEmpty();
        cluster.start(manager);
        cluster.awaitReady();
    }

    @Test
    void aDeadBrokersRowsGoButNotOneThatWasTakenOverSince() throws Exception {
        connectAll(0);
        BROKERS.get(0).close();
        assertThat(connect(1, "dev-0", "ada", "key").awaitAnswer()).isTrue();

        awaitAgreement(1);
        BROKERS.set(0, awaitReady(newBroker("b0")));
    }

    @Test
    void anMqtt5ClientIsToldThatItsSessionWasTakenOver() throws IOException {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), BROKERS.get(0).port)) {
            // A CONNECT as dev-0, for the user ada.
            socket.getOutputStream()
                    .write(HexFormat.of()
                            .parseHex("101c00044d51545405c2003c00" + "00056465762d30" + "0003616461" + "00036b6579"));
            byte[] head = socket.getInputStream().readNBytes(2);
            assertThat(head[0]).isEqualTo((byte) 0x20);
            assertThat(socket.getInputStream().readNBytes(head[1])[1]).isZero();

            assertThat(connect(1, "dev-0", "ada", "key").awaitAnswer()).isTrue();
            assertThat(socket.getInputStream().readAllBytes()).startsWith(0xE0).contains(0x8E);
        }
    }

    @Test
    void theIdsOfABrokerThatDiesOrStopsAreFreed() throws Exception {
        connectAll(0);
        BROKERS.get(0).close();
        awaitAgreement(0);

        BROKERS.set(0, awaitReady(newBroker("b0")));
        connectAll(0);
        BROKERS.get(0).stop();
        assertThat(owners()).isEmpty();
        BROKERS.set(0, awaitReady(newBroker("b0")));
    }

    @Test
    void aBrokerThatOutsleepsItsLeaseKeepsOnlyTheDevicesThatStayed() throws Exception {
        List<Device> sleepers = connectAll(1);
        BROKERS.get(1).freeze();
        assertThat(Waiting.until(() -> owners().isEmpty(), PATIENCE)).isTrue();
        Device mover = connect(2, "dev-0", "ada", "key");
        assertThat(mover.awaitAnswer()).isTrue();
        BROKERS.get(1).wake();

        awaitAgreement(IDS);
        assertThat(mover.isConnected()).isTrue();
        assertThat(sleepers.subList(1, IDS)).allMatch(Device::isConnected);
    }

    @Test
    void aFailoverAndAResetDropNobodyAndTakeoversWorkAfterEach() {
        List<Device> first = connectAll(0);
        String manager = cluster.awaitLockManager();
        cluster.kill(manager);
        awaitAgreement(IDS);
        assertThat(first).allMatch(Device::isConnected);
        List<Device> second = connectAll(1);
        awaitAgreement(IDS);
        cluster.start(manager);
        cluster.awaitReady();

        long epoch = db.epoch();
        cluster.kill("n1", "n2");
        cluster.start("n1", "n2");
        cluster.awaitReady();
        awaitAgreement(IDS);
        assertThat(db.epoch()).isGreaterThan(epoch);
        assertThat(second).allMatch(Device::isConnected);

        List<Device> third = connectAll(2);
        awaitAgreement(IDS);
        assertThat(third).allMatch(Device::isConnected);
    }

    @Test
    void aBrokerAdmitsAgainOnceItsNodesHaveBecomeAnotherCluster() {
        connectAll(0);
        db.close();
        cluster.kill("n1", "n2", "n3");
        cluster.wipe("n1", "n2", "n3");
        cluster.start("n1", "n2", "n3");
        cluster.awaitReady();
        db = Twinlog.options(cluster.seatAddresses()).timeout(PATIENCE).connect();
        new Users("mqtt", warning -> {}).create(db).join();
        addUser("ada", true, "devices");

        for (int broker = 0; broker < BROKERS.size(); broker++) {
            int asked = broker;
            assertThat(Waiting.until(
                            () -> connect(asked, "dev-" + asked, "ada", "key").awaitAnswer(), PATIENCE))
                    .as("the broker admits a device")
                    .isTrue();
        }
        awaitAgreement(BROKERS.size());
    }

    @Test
    void aBadPropertyStopsThePluginAndIsNamed() {
        assertThatThrownBy(() -> new TwinlogPlugin().init(Map.of())).hasMessageContaining("connect");
        assertThatThrownBy(() -> new TwinlogPlugin().init(Map.of("connect", "a:1", "ttl", "3")))
                .hasMessageContaining("no property ttl");
        assertThatThrownBy(() -> new TwinlogPlugin().init(Map.of("connect", "a:1", "ttlMs", "3s")))
                .hasMessageContaining("ttlMs");
    }
}
