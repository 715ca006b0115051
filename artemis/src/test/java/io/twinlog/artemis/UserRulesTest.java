package io.twinlog.artemis;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.twinlog.client.Columns;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.client.ActiveMQClient;
import org.apache.activemq.artemis.api.core.client.ClientSessionFactory;
import org.apache.activemq.artemis.api.core.client.ServerLocator;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** What a user's row allows, on a real broker that caches its logins for Artemis's default time. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UserRulesTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int BAD_ID = 2;
    private static final int BAD_USER = 4;

    // Python's hashlib made these.
    private static final String OF_KEY = "2c70e12b7a0646f92279f427c7b38e7334d8e5389cff167a1dc30e73f826b683";
    private static final String OF_OTHER = "d9298a10d1b0735837dc4bd85dac641b0f3cef27a47e5d53a54f2f3f5b2fcffa";
    private static final String SALTED_OF_NEW =
            "pbkdf2-sha256:1000:0011223344556677:c8e3bcdc7d64889c0457f3a4da601c2a68ad0fb91b7832aa592db2d57d6328f1";

    private static final List<AutoCloseable> OPENED = new ArrayList<>();
    private static Twinlog db;
    private static BrokerProcess broker;

    @BeforeAll
    static void start(@TempDir Path folder) throws IOException {
        LocalCluster cluster = opened(BrokerProcess.startTwinlog(folder.resolve("cluster"), 1));
        db = opened(Twinlog.options(cluster.seatAddresses()).timeout(PATIENCE).connect());
        broker = opened(new BrokerProcess(folder, "broker", String.join(",", cluster.seatAddresses())));
        broker.await(BrokerProcess.State.READY);
    }

    @AfterAll
    static void stop() throws Exception {
        for (AutoCloseable part : OPENED) {
            part.close();
        }
    }

    enum Change {
        DELETED,
        DISABLED,
        NEW_PASSWORD,
        LOST_A_ROLE
    }

    @ParameterizedTest
    @EnumSource
    void idleConnectionsOfEveryProtocolEndWithWhatTheirUserHad(Change change) throws Exception {
        String user = change.name();
        putUser(user, OF_KEY, "devices");
        putUser("bystander", OF_KEY, "devices");
        BareClient bystander = admitted("bystander", "bystander", "key");
        BareClient device = admitted(user, user, "key");
        assertThat(device.subscribe("news")).isTrue();
        ClientSessionFactory factory = coreConnection(user);
        await("a session", () -> getsASession(factory, user));
        RemotingConnection withASession = factory.getConnection();
        RemotingConnection withNone = coreConnection(user).getConnection();
        assertThat(List.of(withASession, withNone)).noneMatch(RemotingConnection::isDestroyed);

        switch (change) {
            case DELETED -> db.delete("mqtt_users", with("name", user));
            case DISABLED -> db.put("mqtt_users", row(user, OF_KEY, "devices").and("enabled", false));
            case NEW_PASSWORD -> putUser(user, OF_OTHER, "devices");
            case LOST_A_ROLE -> putUser(user, OF_KEY, "others");
        }
        if (change != Change.LOST_A_ROLE) {
            assertThat(getsASession(coreConnection("bystander"), user)).isFalse();
            assertThat(answer("next", user, "key")).isEqualTo(BAD_USER);
        }

        await("the MQTT connection closes", () -> !device.isLive());
        await("the CORE connection closes", () -> hasEnded(withASession));
        // With no session, its check may come after the change, and then a lost role was never its own.
        await("one with no session closes", () -> hasEnded(withNone) || change == Change.LOST_A_ROLE);
        assertThat(bystander.publish("news", "still here")).isTrue();
    }

    @Test
    void aRoleThatWasLostBetweenTwoConnectionsIsNotRemembered() throws Exception {
        putUser("demoted", OF_KEY, "devices");
        try (BareClient first = admitted("demoted", "demoted", "key")) {
            assertThat(first.subscribe("secrets")).isTrue();
        }
        await("the release", () -> db.get("mqtt_clients", with("id", "demoted")).isEmpty());
        putUser("demoted", OF_KEY, "");

        assertThat(admitted("demoted", "demoted", "key").subscribe("secrets")).isFalse();
    }

    @Test
    void aDeletedUsersKeyKeepsNoConnectionThoughArtemisRemembersIt() throws Exception {
        putUser("gone", OF_KEY, "devices");
        admitted("gone", "gone", "key").close();
        await("the release", () -> db.get("mqtt_clients", with("id", "gone")).isEmpty());
        db.delete("mqtt_users", with("name", "gone"));

        assertThatThrownBy(() -> coreConnection("gone")).isInstanceOf(ActiveMQException.class);
        assertThatThrownBy(() -> coreConnection("gone").createSession("gone", "key", false, true, true, false, 0))
                .isInstanceOf(ActiveMQException.class);
    }

    @Test
    void aPasswordIsRotatedWithoutDroppingADevice() throws Exception {
        putUser("rotated", OF_KEY.toUpperCase(Locale.ROOT), "devices");
        BareClient old = admitted("old", "rotated", "key");
        putUser("rotated", OF_KEY + ", no-hash, " + SALTED_OF_NEW, "devices");
        BareClient moved = admitted("moved", "rotated", "new");
        assertThat(old.publish("news", "still here")).isTrue();
        broker.awaitLog("no hash of a known form");

        putUser("rotated", SALTED_OF_NEW, "devices");
        await("the old password's connection closes", () -> !old.isLive());
        assertThat(answer("old", "rotated", "key")).isEqualTo(BAD_USER);
        assertThat(moved.publish("news", "still here")).isTrue();
    }

    @Test
    void aUserWithPatternsTakesItsOwnIdsAndNoOthers() throws Exception {
        putUser("squatter", OF_KEY, "devices");
        db.put(
                "mqtt_users",
                row("pumps", OF_KEY, "devices").and("enabled", true).and("clientIds", "valve, pump-*"));
        BareClient squatter = admitted("pump-1", "squatter", "key");

        BareClient pump = admitted("pump-1", "pumps", "key");
        assertThat(squatter.isLive()).isFalse();
        assertThat(answer("pump-1", "squatter", "key")).isEqualTo(BAD_ID);
        assertThat(answer("meter-1", "pumps", "key")).isEqualTo(BAD_ID);
        assertThat(pump.isLive()).isTrue();
    }

    @Test
    void anIdWhoseRowIsMissingDoesNotGoToAnotherUserOfItsBroker() throws Exception {
        putUser("owner", OF_KEY, "devices");
        putUser("rival", OF_KEY, "devices");
        BareClient owner = admitted("unlisted", "owner", "key");
        db.delete("mqtt_clients", with("id", "unlisted"));

        assertThat(answer("unlisted", "rival", "key")).isEqualTo(BAD_ID);
        assertThat(owner.isLive()).isTrue();
    }

    private static void putUser(String name, String keyHash, String roles) {
        db.put("mqtt_users", row(name, keyHash, roles).and("enabled", true));
    }

    private static Columns row(String name, String keyHash, String roles) {
        return with("name", name).and("keyHash", keyHash).and("roles", roles);
    }

    private static MqttMessage connect(String clientId, String user, String password) {
        return MqttMessageBuilders.connect()
                .clientId(clientId)
                .username(user)
                .password(password.getBytes(UTF_8))
                .cleanSession(true)
                .build();
    }

    private static BareClient admitted(String clientId, String user, String password) throws IOException {
        return opened(BareClient.admitted(broker.port, connect(clientId, user, password)));
    }

    private static int answer(String clientId, String user, String password) throws IOException {
        return opened(new BareClient(broker.port))
                .send(connect(clientId, user, password))
                .answer();
    }

    private static ClientSessionFactory coreConnection(String user) throws Exception {
        ServerLocator locator = opened(ActiveMQClient.createServerLocator("tcp://127.0.0.1:" + broker.port));
        locator.setConnectionCredentials(user, "key");
        return locator.createSessionFactory();
    }

    /** A right user is refused too if Twinlog takes over a second. */
    private static boolean getsASession(ClientSessionFactory factory, String user) {
        try {
            opened(factory.createSession(user, "key", false, true, true, false, 0));
            return true;
        } catch (ActiveMQException refusal) {
            assertThat(refusal).isInstanceOf(ActiveMQSecurityException.class);
            return false;
        }
    }

    /** Its factory must not be asked, since that would connect again. */
    private static boolean hasEnded(RemotingConnection connection) {
        return connection == null || connection.isDestroyed();
    }

    private static void await(String what, BooleanSupplier condition) {
        assertThat(Waiting.until(condition, PATIENCE)).as(what).isTrue();
    }

    private static <T extends AutoCloseable> T opened(T part) {
        OPENED.add(0, part);
        return part;
    }
}
