package io.twinlog.artemis;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageBuilders.ConnectBuilder;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.MqttPropertyType;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.twinlog.broker.Logins;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.client.Columns;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.FreePorts;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import javax.security.auth.Subject;
import javax.security.auth.login.LoginException;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.client.ActiveMQClient;
import org.apache.activemq.artemis.api.core.client.ClientSession;
import org.apache.activemq.artemis.api.core.client.ServerLocator;
import org.apache.activemq.artemis.core.config.Configuration;
import org.apache.activemq.artemis.core.config.impl.ConfigurationImpl;
import org.apache.activemq.artemis.core.management.impl.ManagementRemotingConnection;
import org.apache.activemq.artemis.core.remoting.CloseListener;
import org.apache.activemq.artemis.core.security.CheckType;
import org.apache.activemq.artemis.core.security.Role;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.ActiveMQServers;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.apache.activemq.artemis.spi.core.security.ActiveMQSecurityManager;
import org.apache.activemq.artemis.spi.core.security.jaas.JaasCallbackHandler;
import org.apache.activemq.artemis.spi.core.security.jaas.RolePrincipal;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two brokers that form a cluster, speak a second protocol, have {@link Neighbors}, and log their users in again five times a second. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusteredBrokersTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final byte[] KEY = "key".getBytes(UTF_8);
    private static final int UNAVAILABLE = 3;
    private static final int USE_ANOTHER_SERVER = 0x9C;

    private static Path folder;
    private static LocalCluster cluster;
    private static Twinlog db;
    private static BrokerProcess east;
    private static BrokerProcess west;

    private final List<AutoCloseable> opened = new ArrayList<>();

    @BeforeAll
    static void start(@TempDir Path given) throws IOException {
        folder = given;
        cluster = BrokerProcess.startTwinlog(folder.resolve("cluster"), 1);
        db = Twinlog.options(cluster.seatAddresses()).timeout(PATIENCE).connect();
        int ports = FreePorts.find(8);
        String connect = String.join(",", cluster.seatAddresses());
        east = BrokerProcess.clustered(folder, "east", connect, ports, ports + 4);
        west = BrokerProcess.clustered(folder, "west", connect, ports + 4, ports);
        List.of(east, west)
                .forEach(broker -> broker.await(BrokerProcess.State.READY).await(BrokerProcess.State.BRIDGED));
        putUser("ada", KEY, true, "devices");
        // They may take any ID, so that only the refusal under test keeps them from displacing ada.
        for (String user : List.of("slow", "limited", "single", "pair", "dropped", "intercepted", "barred")) {
            db.put("mqtt_users", row(user, KEY, true, "devices").and("clientIds", "*"));
        }
    }

    @AfterEach
    void closeClients() throws Exception {
        for (AutoCloseable client : opened) {
            client.close();
        }
    }

    @AfterAll
    static void stop() {
        List.of(east, west).forEach(BrokerProcess::close);
        db.close();
        cluster.close();
    }

    @Test
    void connectedClientsLoseNothingWhileTwinlogIsDown() throws Exception {
        BareClient reader = admitted(east.port, as("reader"));
        BareClient writer = admitted(
                east.port, as("writer").willFlag(true).willTopic("outage").willMessage("gone".getBytes(UTF_8)));
        putUser("app", KEY, true, "devices");
        putUser("newcomer", KEY, true, "devices");
        ClientSession app = eventually(() -> coreSession("app"));
        cluster.pause("n1");
        try {
            assertThatThrownBy(() -> coreSession("newcomer")).isInstanceOf(ActiveMQSecurityException.class);
            assertThat(connect(east.port, as("late")).answer()).isEqualTo(UNAVAILABLE);
            east.awaitLog("MQTT clients are being refused");
            assertThatThrownBy(() -> coreSession("app")).isInstanceOf(ActiveMQSecurityException.class);

            assertThat(reader.subscribe("outage")).isTrue();
            assertThat(writer.publish("outage", "kept")).isTrue();
            assertThat(reader.receive()).isEqualTo("kept");
            app.createProducer("outage").send(app.createMessage(true).writeBodyBufferBytes("core".getBytes(UTF_8)));
            assertThat(reader.receive()).contains("core");
            writer.close();
            assertThat(reader.receive()).isEqualTo("gone");
        } finally {
            cluster.resume("n1");
        }
        admitted(east.port, as("late").username("newcomer"));
    }

    @Test
    void aClientThatSendsAndLeavesIsHeardButDisplacesNobody() throws Exception {
        BareClient reader = admitted(east.port, as("listener"));
        assertThat(reader.subscribe("readings")).isTrue();
        for (int i = 0; i < 10; i++) {
            sendAndLeave(as("sensor"), "reading " + i);
            assertThat(reader.receive()).isEqualTo("reading " + i);
        }

        BareClient next;
        east.freeze();
        try {
            sendAndLeave(as("moved"), "held up");
            connect(east.port, as("moved")).close();
            next = admitted(west.port, as("moved"));
        } finally {
            east.wake();
        }
        assertThat(reader.receive()).isEqualTo("held up");
        assertStays(next, "moved", west);
    }

    @Test
    void aClientThatSendsAndLeavesIsHeardThoughItsOldConnectionHasItsUsersLastSession() throws Exception {
        BareClient reader = admitted(east.port, as("meter-reader"));
        assertThat(reader.subscribe("readings")).isTrue();
        admitted(east.port, as("meter").username("single"));
        east.freeze();
        try {
            sendAndLeave(as("meter").username("single"), "first");
            sendAndLeave(as("meter").username("single"), "second");
        } finally {
            east.wake();
        }
        assertThat(List.of(reader.receive(), reader.receive())).containsExactlyInAnyOrder("first", "second");
    }

    @Test
    void aClientThatSendsAndLeavesIsHeardThoughItsNextConnectionHasItsUsersLastSession() throws Exception {
        putUser("tardy", KEY, true, "devices");
        BareClient reader = admitted(east.port, as("gauge-reader"));
        assertThat(reader.subscribe("readings")).isTrue();
        sendAndLeave(as("gauge").username("tardy"), "overtaken");
        east.awaitLog("A tardy login has begun");
        BareClient next = admitted(east.port, as("gauge").username("tardy"));
        Files.createFile(folder.resolve("tardy"));

        assertThat(reader.receive()).isEqualTo("overtaken");
        assertThat(connect(east.port, as("other-gauge").username("tardy")).answer())
                .isEqualTo(5);
        assertThatThrownBy(() -> coreSession("tardy")).isInstanceOf(ActiveMQException.class);
        assertStays(next, "gauge", east);
    }

    @Test
    void withoutEpollAClientThatHasLeftBehindManyPacketsDisplacesNobody() throws Exception {
        BareClient reader = admitted(east.port, as("collector"));
        assertThat(reader.subscribe("backlog")).isTrue();
        BareClient next;
        east.freeze();
        try {
            try (BareClient sensor = connect(east.port + 3, as("talkative"))) {
                for (int i = 0; i < 20; i++) {
                    sensor.send(BareClient.message("backlog", i + " ".repeat(1000)));
                }
            }
            next = admitted(west.port, as("talkative"));
        } finally {
            east.wake();
        }
        for (int i = 0; i < 20; i++) {
            assertThat(reader.receive().strip()).isEqualTo(Integer.toString(i));
        }
        assertStays(next, "talkative", west);
    }

    @Test
    void clientsThatPassTheirUsersLimitTogetherDisplaceNobody() throws Exception {
        List<BareClient> owners = new ArrayList<>();
        List<BareClient> crowd = new ArrayList<>();
        for (int i = 0; i < 10; i++) {
            owners.add(admitted(west.port, as("crowded" + i)));
        }
        east.freeze();
        try {
            for (int i = 0; i < owners.size(); i++) {
                crowd.add(connect(east.port, as("crowded" + i).username("pair")));
            }
        } finally {
            east.wake();
        }
        List<Integer> answers = new ArrayList<>();
        for (BareClient client : crowd) {
            answers.add(client.answer());
        }
        assertThat(answers).isSubsetOf(0, UNAVAILABLE, 5).contains(5);
        for (int i = 0; i < owners.size(); i++) {
            if (answers.get(i) != 0) {
                assertStays(owners.get(i), "crowded" + i, west);
            }
        }
    }

    @Test
    void anIdleConnectionOfADeletedUserGetsNothingOfALaterUsers() throws Exception {
        byte[] otherKey = "other".getBytes(UTF_8);
        putUser("reused", KEY, true, "devices");
        BareClient old = admitted(east.port, as("old").username("reused"));
        db.delete("mqtt_users", with("name", "reused"));
        putUser("reused", otherKey, true, "devices");
        BareClient later = admitted(east.port, as("later").username("reused").password(otherKey));

        eventually(() -> {
            assertThat(later.publish("private", "mine")).isTrue();
            return assertThat(old.isLive()).isFalse();
        });
    }

    @Test
    void aUserWithNoRightsCannotTakeAnothersId() throws Exception {
        putUser("stranger", KEY, true, "");
        BareClient owner = admitted(east.port, as("adas"));
        eventually(() -> assertThat(
                        connect(west.port, as("adas").username("stranger")).answer())
                .isNotEqualTo(UNAVAILABLE));
        assertStays(owner, "adas", east);
    }

    @Test
    void aLoginStaysInUseWhenAnotherBrokerOfItsJvmStops() throws Exception {
        ActiveMQServer broker =
                ActiveMQServers.newActiveMQServer(new ConfigurationImpl().setJMXManagementEnabled(false), false);
        List<TwinlogPlugin> plugins = List.of(new TwinlogPlugin(), new TwinlogPlugin());
        for (TwinlogPlugin plugin : plugins) {
            plugin.init(Map.of("connect", String.join(",", cluster.seatAddresses())));
            plugin.registered(broker);
            opened.add(() -> plugin.unregistered(broker));
        }
        RemotingConnection connection = new ManagementRemotingConnection() {
            /** The plugin knows a connection only while that keeps its listener, as real ones do. */
            @Override
            public void addCloseListener(CloseListener listener) {
                opened.add(listener::connectionClosed);
            }
        };
        plugins.get(1).afterCreateConnection(connection);
        putUser("lasting", KEY, true, "devices");
        Logins logins =
                TwinlogPlugin.storeOf("mqtt", connection).orElseThrow().broker.logins();
        eventually(() -> assertThat(logins.open("lasting", KEY, null, () -> {}).verdict())
                .succeedsWithin(PATIENCE));
        plugins.get(0).unregistered(broker);

        // In an outage only a login that is in use succeeds.
        cluster.pause("n1");
        try {
            assertThat(logIn("lasting", "mqtt", connection).getPrincipals()).contains(new RolePrincipal("devices"));
            assertThatThrownBy(() -> logIn("lasting", "mqtt", null)).isInstanceOf(LoginException.class);
        } finally {
            cluster.resume("n1");
        }
        assertThatThrownBy(() -> logIn("lasting", "unrelated", connection)).isInstanceOf(LoginException.class);
    }

    @Test
    void anAcceptorsStopEndsTheAdmissionsThatHoldPackets() throws Exception {
        int port = FreePorts.find(1);
        TwinlogPlugin plugin = new TwinlogPlugin();
        plugin.init(Map.of("connect", String.join(",", cluster.seatAddresses()), "timeoutMs", "60000"));
        Configuration configuration = new ConfigurationImpl()
                .setJMXManagementEnabled(false)
                .addAcceptorConfiguration("mqtt", "tcp://127.0.0.1:" + port + "?protocols=MQTT");
        configuration.registerBrokerPlugin(plugin);
        HeldLogins logins = new HeldLogins();
        ActiveMQServer broker = ActiveMQServers.newActiveMQServer(configuration, null, logins, false);
        opened.add(() -> logins.answer.complete(true));
        opened.add(broker::stop);
        broker.start();
        BareClient device = new BareClient(port);
        opened.add(device);
        device.send(as("stranded").build(), BareClient.message("news", "held"));
        assertThat(logins.asked).succeedsWithin(PATIENCE);

        broker.getRemotingService().getAcceptor("mqtt").stop();
        logins.answer.complete(true);

        Intake intake = TwinlogPlugin.storeOf("mqtt", null).orElseThrow().intake;
        for (int place = 1; place <= Intake.WINDOW; place++) {
            assertThat(intake.newTicket().await(Intake.Step.VETTING))
                    .as("place " + place)
                    .succeedsWithin(PATIENCE);
        }
    }

    private static final class HeldLogins implements ActiveMQSecurityManager {
        final CompletableFuture<Boolean> asked = new CompletableFuture<>();
        final CompletableFuture<Boolean> answer = new CompletableFuture<>();

        @Override
        public boolean validateUser(String user, String password) {
            asked.complete(true);
            return answer.join();
        }

        @Override
        public boolean validateUserAndRole(String user, String password, Set<Role> roles, CheckType type) {
            return true;
        }
    }

    private static Subject logIn(String user, String tables, RemotingConnection connection) throws LoginException {
        Subject subject = new Subject();
        TwinlogLoginModule module = new TwinlogLoginModule();
        module.initialize(
                subject, new JaasCallbackHandler(user, "key", connection), Map.of(), Map.of("tables", tables));
        assertThat(module.login() && module.commit()).isTrue();
        return subject;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aGuestThatBecameAUserEndsWithThatUser(boolean inAnOutage) throws Exception {
        String user = "visitor-" + inAnOutage;
        ClientSession session;
        if (inAnOutage) {
            putUser(user, KEY, true, "devices");
            cluster.pause("n1");
        }
        try {
            session = coreSession(user);
        } finally {
            cluster.resume("n1");
        }
        putUser(user, KEY, true, "devices");
        RemotingConnection connection = session.getSessionFactory().getConnection();
        eventually(() -> {
            session.createQueue(QueueConfiguration.of(user));
            return session.createConsumer(user);
        });

        db.delete("mqtt_users", with("name", user));
        eventually(() -> assertThat(connection.isDestroyed())
                .as("the end of the connection")
                .isTrue());
    }

    @Test
    void aDeviceThatMovesWithASlowBacklogDisplacesItsOldConnectionAtItsFirstTry() throws Exception {
        // A broker that is itself late may refuse, so each try is another device's first.
        eventually(() -> {
            String id = "mover" + System.nanoTime();
            admitted(east.port, as(id));
            BareClient moved = new BareClient(west.port);
            opened.add(moved);
            moved.send(as(id).build(), BareClient.message("unread", " ".repeat(1000)));
            for (int i = 0; i < 15; i++) {
                Thread.sleep(100);
                moved.send(BareClient.message("unread", " ".repeat(1000)));
            }
            return assertThat(moved.answer()).isZero();
        });
    }

    @Test
    void anAssignedIdIsLiveOnce() throws Exception {
        BareClient first = connect(east.port, as("").protocolVersion(MqttVersion.MQTT_5));
        MqttConnAckMessage answer =
                (MqttConnAckMessage) first.next(MqttMessageType.CONNACK).orElseThrow();
        String id = (String) answer.variableHeader()
                .properties()
                .getProperty(MqttPropertyType.ASSIGNED_CLIENT_IDENTIFIER.value())
                .value();

        assertStays(first, id, east);
        admitted(west.port, as(id));
        assertThat(first.next(MqttMessageType.DISCONNECT)).isPresent();
    }

    @Test
    void aKeyNeedNotBeTextAndItsGarbledFormIsNoKey() throws Exception {
        byte[] key = {(byte) 0xC8, (byte) 0xFF, (byte) 0xD1};
        putUser("binary", key, true, "devices");
        assertThat(admitted(east.port, as("binary").username("binary").password(key))
                        .publish("news", "hello"))
                .isTrue();
        assertThatThrownBy(() -> coreSession("binary", new String(key, UTF_8)))
                .isInstanceOf(ActiveMQSecurityException.class);
    }

    @Test
    void aClientThatArtemisRefusesDisplacesNobody() throws Exception {
        BareClient owner = admitted(east.port, as("wanted"));
        MqttProperties method = new MqttProperties();
        method.add(new MqttProperties.StringProperty(MqttPropertyType.AUTHENTICATION_METHOD.value(), "SCRAM-SHA-256"));
        for (BrokerProcess broker : List.of(west, east)) {
            assertThat(connect(
                                    broker.port,
                                    as("wanted")
                                            .protocolVersion(MqttVersion.MQTT_5)
                                            .properties(method))
                            .answer())
                    .isEqualTo(0x8C);
            assertThat(connect(broker.port, as("wanted").username("limited")).answer())
                    .isNotZero();
            assertThat(connect(broker.port, as("wanted").username("intercepted"))
                            .answer())
                    .isNotZero();
        }
        assertStays(owner, "wanted", east);
    }

    @Test
    void aClientThatAnotherPluginRefusesDisplacesNobody() throws Exception {
        BareClient owner = admitted(east.port, as("contested"));
        assertThat(connect(west.port, as("contested").username("barred")).answer())
                .isNotZero();
        for (int i = 0; i < 20; i++) {
            assertThat(connect(west.port, as("contested").username("dropped")).answer())
                    .isNotZero();
        }
        assertStays(owner, "contested", east);
    }

    @Test
    void aClientWhoseConnectionAnotherPluginDestroysIsNotHeard() throws Exception {
        putUser("destroyed", KEY, true, "devices");
        BareClient reader = admitted(east.port, as("auditor"));
        assertThat(reader.subscribe("readings")).isTrue();
        for (int i = 0; i < 10; i++) {
            try (BareClient refused = new BareClient(east.port)) {
                refused.send(as("unwanted").username("destroyed").build(), BareClient.message("readings", "refused"));
                assertThat(refused.answer()).isNotZero();
            }
            sendAndLeave(as("welcome"), "accepted");
            assertThat(reader.receive()).isEqualTo("accepted");
        }
    }

    @Test
    void aClientThatARouterSendsAwayDisplacesNobody() throws Exception {
        BareClient owner = admitted(east.port, as("foreign"));
        assertThat(connect(west.port + 2, as("foreign").protocolVersion(MqttVersion.MQTT_5))
                        .answer())
                .isEqualTo(USE_ANOTHER_SERVER);
        assertStays(owner, "foreign", east);
        assertStays(admitted(west.port + 2, as("at-home")), "at-home", west);
    }

    @Test
    void aUserNameThatIsTooLongIsABadUser() throws Exception {
        assertThat(connect(east.port, as("short").username("x".repeat(9000))).answer())
                .isEqualTo(4);
    }

    @Test
    void whereLinksMayNotBeStolenTheFirstConnectionStays() throws Exception {
        BareClient first = admitted(east.port + 1, as("first"));
        assertThat(connect(east.port + 1, as("first")).answer()).isNotZero();
        assertThat(connect(west.port + 1, as("first")).answer()).isNotZero();
        assertStays(first, "first", east);

        first.send(MqttMessage.DISCONNECT).next(MqttMessageType.DISCONNECT);
        admitted(east.port + 1, as("first"));
    }

    @Test
    void aSlowConnectThatWasGivenUpDoesNotEvictTheNext() throws Exception {
        BareClient first = connect(east.port, as("impatient").username("slow"));
        east.awaitLog("A slow login has begun");
        first.close();
        BareClient second = admitted(east.port, as("impatient"));
        Files.createFile(folder.resolve("answer"));
        Thread.sleep(1000);
        assertStays(second, "impatient", east);
    }

    @Test
    void ofTwoConnectionsThatOverlapOneStays() throws Exception {
        List<List<BareClient>> pairs = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            List<BareClient> pair = List.of(connect(east.port, as("twin" + i)), connect(west.port, as("twin" + i)));
            pair.get(0).answer();
            pair.get(1).answer();
            pairs.add(pair);
        }
        Thread.sleep(1000);
        eventually(() -> assertThat(pairs)
                .allMatch(pair -> pair.get(0).isLive() != pair.get(1).isLive()));
    }

    private static void assertStays(BareClient device, String clientId, BrokerProcess broker) throws Exception {
        assertThat(Waiting.until(
                        () -> db.get("mqtt_clients", with("id", clientId)).isPresent() || !device.isLive(), PATIENCE))
                .isTrue();
        assertThat(db.get("mqtt_clients", with("id", clientId)).map(row -> row.getString("broker")))
                .as("the owner of " + clientId)
                .contains(broker.name);
        assertThat(device.isLive()).as("the owner of " + clientId).isTrue();
    }

    private static void putUser(String name, byte[] key, boolean enabled, String roles) {
        db.put("mqtt_users", row(name, key, enabled, roles));
    }

    private static Columns row(String name, byte[] key, boolean enabled, String roles) {
        return with("name", name)
                .and(
                        "keyHash",
                        PasswordHash.of(key, PasswordHash.DEFAULT_ROUNDS).text())
                .and("enabled", enabled)
                .and("roles", roles);
    }

    private static ConnectBuilder as(String clientId) {
        return MqttMessageBuilders.connect()
                .clientId(clientId)
                .cleanSession(true)
                .username("ada")
                .password(KEY);
    }

    private BareClient connect(int port, ConnectBuilder connect) throws IOException {
        BareClient client = new BareClient(port);
        opened.add(client);
        return client.send(connect.build());
    }

    private BareClient admitted(int port, ConnectBuilder connect) throws IOException {
        BareClient client = BareClient.admitted(port, connect.build());
        opened.add(client);
        return client;
    }

    private static void sendAndLeave(ConnectBuilder connect, String text) throws IOException {
        try (BareClient sensor = new BareClient(east.port)) {
            sensor.send(connect.build(), BareClient.message("readings", text), MqttMessage.DISCONNECT);
        }
    }

    private ClientSession coreSession(String user) throws Exception {
        return coreSession(user, "key");
    }

    private ClientSession coreSession(String user, String password) throws Exception {
        ServerLocator locator = ActiveMQClient.createServerLocator("tcp://127.0.0.1:" + east.port)
                .setUseTopologyForLoadBalancing(false);
        opened.add(locator);
        return locator.createSessionFactory().createSession(user, password, false, true, true, false, 0);
    }

    private static <T> T eventually(Callable<T> attempt) throws Exception {
        for (long end = System.nanoTime() + PATIENCE.toNanos(); ; Thread.sleep(50)) {
            try {
                return attempt.call();
            } catch (AssertionError | ActiveMQSecurityException | LoginException notYet) {
                if (System.nanoTime() > end) {
                    throw notYet;
                }
            }
        }
    }
}
