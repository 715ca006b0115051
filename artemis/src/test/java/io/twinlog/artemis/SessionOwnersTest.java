package io.twinlog.artemis;

import static io.twinlog.artemis.Fleet.await;
import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.twinlog.artemis.Fleet.Artemis;
import io.twinlog.broker.Heir;
import io.twinlog.broker.Heirs;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.activemq.artemis.core.persistence.config.PersistedKeyValuePair;
import org.apache.activemq.artemis.core.persistence.impl.journal.AbstractJournalStorageManager;
import org.apache.activemq.artemis.core.persistence.impl.journal.BatchingIDGenerator;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who gets the sessions that a broker stored without the plugin. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SessionOwnersTest {
    private static Fleet fleet;
    private static Artemis east;
    private static Artemis west;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        fleet = new Fleet(folder);
        fleet.addUser("ada", "#");
        fleet.addUser("bob", "#");
        List<Artemis> pair = fleet.startPair("east", "west");
        east = pair.get(0);
        west = pair.get(1);
    }

    @AfterAll
    static void stop() throws Exception {
        fleet.stop();
    }

    @Test
    void aSessionFromBeforeThePluginGoesToNobodyUntilItIsAssigned() throws Exception {
        withoutThePlugin(() -> leaveABacklog("meter", "ada"));
        await(() -> fleet.db.get("fleet_sessions", with("client", "meter")).isPresent());
        assertThat(east.server().getStorageManager().getPersistedKeyValuePairs("twinlog.sessions"))
                .containsKey("meter");

        for (Artemis broker : List.of(east, west)) {
            assertRefused(broker, as("meter", "bob").build());
            assertRefused(broker, as("meter", "bob").cleanSession(true).build());
        }
        new Heirs(fleet.db, "fleet").assign("meter", Heir.user("ada"));
        assertRefused(east, as("meter", "bob").build());
        assertThat(onceAdmitted(as("meter", "ada").build()).receive()).isEqualTo("for ada");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStampDoesNotPassToASessionThatReplacedItsOwn(boolean afterACrash) throws Exception {
        String pump = "pump-" + afterACrash;
        String valve = "valve-" + afterACrash;
        leaveABacklog(pump, "ada");
        leaveABacklog(valve, "ada");
        if (afterACrash) {
            goToTheEndOfABatchOfIds();
            fleet.crash(east);
        }
        withoutThePlugin(() -> {
            BareClient.admitted(east.port(), as(pump, "bob").cleanSession(true).build())
                    .hangUp();
            await(() -> StoredSession.of(east.server(), pump).isEmpty());
            leaveABacklog(pump, "bob");
        });

        assertRefused(east, as(pump, "ada").build());
        assertThat(onceAdmitted(as(valve, "ada").build()).receive()).isEqualTo("for ada");
    }

    private static void goToTheEndOfABatchOfIds() {
        var ids = (BatchingIDGenerator)
                ((AbstractJournalStorageManager) east.server().getStorageManager()).getIDGenerator();
        long end = (long) PrivateFields.find(BatchingIDGenerator.class, "nextID", long.class)
                .getVolatile(ids);
        ((AtomicLong) PrivateFields.find(BatchingIDGenerator.class, "counter", AtomicLong.class)
                        .get(ids))
                .set(end - 1_000_000);
        await(() -> Long.parseLong(east.server()
                        .getStorageManager()
                        .getPersistedKeyValuePairs("twinlog.runs")
                        .get("endsAt")
                        .getValue())
                > end - 1_000_000);
    }

    @Test
    void aSessionKeepsTheStampThatAnEarlierReleaseGaveItMeanwhile() throws Exception {
        leaveABacklog("relay", "ada");
        withoutThePlugin(() -> {
            BareClient.admitted(
                            east.port(), as("relay", "ada").cleanSession(true).build())
                    .hangUp();
            await(() -> StoredSession.of(east.server(), "relay").isEmpty());
            leaveABacklog("relay", "ada");
            var journal = east.server().getStorageManager();
            String stamp = journal.getPersistedKeyValuePairs("twinlog.sessions")
                    .get("relay")
                    .getValue();
            journal.storeKeyValuePair(new PersistedKeyValuePair("twinlog.sessions", "relay", stamp));
        });

        assertThat(fleet.opened(BareClient.admitted(
                                east.port(), as("relay", "ada").build()))
                        .receive())
                .isEqualTo("for ada");
    }

    @Test
    void aCleanStartEndsNoSessionThatBeganLaterWithoutThePlugin() throws Exception {
        leaveABacklog("gauge", "ada");
        withoutThePlugin(() -> {
            BareClient.admitted(
                            west.port(), as("gauge", "ada").cleanSession(true).build())
                    .hangUp();
            BareClient.admitted(
                            east.port(), as("gauge", "ada").cleanSession(true).build())
                    .hangUp();
            await(() -> StoredSession.of(east.server(), "gauge").isEmpty());
            leaveABacklog("gauge", "ada");
        });

        new Heirs(fleet.db, "fleet").assign("gauge", Heir.user("ada"));
        BareClient back = onceAdmitted(as("gauge", "ada").build());
        assertThat(back.hasSession()).isTrue();
        assertThat(back.receive()).isEqualTo("for ada");
    }

    @ParameterizedTest
    @ValueSource(strings = {"news", "$share/crew/news"})
    void aCleanSessionThatACrashHasLeftKeepsNobodyOut(String filter) throws Exception {
        String id = "phone" + filter.length();
        try (BareClient member =
                BareClient.admitted(east.port(), as("member", "ada").build())) {
            assertThat(member.subscribe("$share/crew/news")).isTrue();
        }
        BareClient phone = fleet.device(east, id, "ada");
        assertThat(phone.subscribe(filter)).isTrue();
        fleet.crash(east);
        east.server().start();

        BareClient back =
                fleet.opened(BareClient.admitted(east.port(), as(id, "bob").build()));
        assertThat(back.hasSession()).isFalse();
    }

    private static void leaveABacklog(String id, String user) throws IOException {
        try (BareClient device = BareClient.admitted(east.port(), as(id, user).build())) {
            assertThat(device.subscribe(id)).isTrue();
        }
        await(() -> !StoredSession.of(east.server(), id).orElseThrow().state().isAttached());
        assertThat(fleet.device(east, "sender", "office").publish(id, "for " + user))
                .isTrue();
    }

    private static void withoutThePlugin(BrokerTask meanwhile) throws Exception {
        east.server().stop();
        ActiveMQServer plain = fleet.startWithoutThePlugin(east);
        Artemis plugged = east;
        east = new Artemis(plain, plugged.port());
        try {
            meanwhile.run();
        } finally {
            plain.stop();
            east = plugged;
            east.server().start();
        }
    }

    /** It tries again while a broker has yet to list its sessions. */
    private static void assertRefused(Artemis broker, MqttMessage connect) throws IOException {
        Retries retries = new Retries();
        while (true) {
            try (BareClient client = new BareClient(broker.port())) {
                int answer = client.send(connect).answer();
                if (answer != MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE.byteValue()) {
                    assertThat(answer)
                            .isEqualTo(MqttConnectReturnCode.CONNECTION_REFUSED_IDENTIFIER_REJECTED.byteValue());
                    return;
                }
            }
            retries.pauseAfter("the server is unavailable");
        }
    }

    /** A broker hears of an assignment a moment after it is made. */
    private static BareClient onceAdmitted(MqttMessage connect) throws IOException {
        Retries retries = new Retries();
        while (true) {
            BareClient client = new BareClient(east.port());
            int answer = client.send(connect).answer();
            if (answer == 0) {
                return fleet.opened(client);
            }
            client.close();
            retries.pauseAfter(answer);
        }
    }

    private static MqttMessageBuilders.ConnectBuilder as(String clientId, String user) {
        return MqttMessageBuilders.connect().clientId(clientId).username(user).password("key".getBytes(UTF_8));
    }
}
