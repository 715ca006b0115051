package io.twinlog.artemis;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageBuilders.ConnectBuilder;
import io.netty.handler.codec.mqtt.MqttMessageBuilders.PublishBuilder;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.MqttPropertyType;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.FreePorts;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clients of a real broker that close before their CONNACK. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DepartedClientsTest {
    /** The SHA-256 of "secret". */
    private static final String KEY_HASH = "2bb80d537b1da3e38bd30361aa855686bde0eacd7162fef6a25fe97bf527a25b";

    private static final MqttMessage RELEASE = new MqttMessage(
            new MqttFixedHeader(MqttMessageType.PUBREL, false, MqttQoS.AT_LEAST_ONCE, false, 0),
            MqttMessageIdVariableHeader.from(7));

    private static Path folder;
    private static LocalCluster cluster;
    private static Twinlog db;
    private static BrokerProcess broker;

    @BeforeAll
    static void start(@TempDir Path given) throws IOException {
        folder = given;
        cluster = BrokerProcess.startTwinlog(folder.resolve("cluster"), 1);
        db = Twinlog.options(cluster.seatAddresses())
                .timeout(Duration.ofMinutes(1))
                .connect();
        int ports = FreePorts.find(5);
        broker = BrokerProcess.clustered(folder, "only", String.join(",", cluster.seatAddresses()), ports, ports + 4)
                .await(BrokerProcess.State.READY);
        for (String user : List.of("ada", "tardy", "tardy2")) {
            db.put(
                    "mqtt_users",
                    with("name", user)
                            .and("keyHash", KEY_HASH)
                            .and("enabled", true)
                            .and("roles", "devices"));
        }
    }

    @AfterAll
    static void stop() {
        broker.close();
        db.close();
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource({"MQTT_3_1_1,true", "MQTT_3_1_1,false", "MQTT_5,true", "MQTT_5,false"})
    void aMessageOfQos2IsDeliveredOnceThoughItsIdIsInUse(MqttVersion version, boolean sentBefore) throws Exception {
        String id = version + "-" + sentBefore;
        ConnectBuilder device = lasting(id).protocolVersion(version);
        try (BareClient reader = readerOf(id);
                BareClient old = admitted(device)) {
            if (sentBefore) {
                assertThat(old.send(once(id).build()).next(MqttMessageType.PUBREC))
                        .isPresent();
                assertThat(reader.receive()).isEqualTo("once");
            }
            sendAndLeave(device.build(), once(id).build(), BareClient.message(id, "left"));
            assertThat(reader.receive()).isEqualTo("left");

            try (BareClient next = admitted(device)) {
                exchange(next, id);
                assertThat(next.publish(id, "end")).isTrue();
            }
            if (!sentBefore) {
                assertThat(reader.receive()).isEqualTo("once");
            }
            assertThat(reader.receive()).isEqualTo("end");
        }
    }

    /** The broker sees a connection late if it was paused, and the device went on elsewhere. */
    @ParameterizedTest
    @CsvSource({"MQTT_3_1_1,false", "MQTT_5,true"})
    void aCopyThatIsReadAfterItsExchangeHasEndedIsNotDelivered(MqttVersion version, boolean cleanStart)
            throws Exception {
        String id = "late-" + version;
        try (BareClient reader = readerOf(id)) {
            try (BareClient next = admitted(lasting(id).protocolVersion(version))) {
                exchange(next, id);
            }
            awaitRelease(id);
            sendAndLeave(
                    lasting(id)
                            .protocolVersion(version)
                            .cleanSession(cleanStart)
                            .build(),
                    once(id).build(),
                    BareClient.message(id, "end"));
            assertThat(reader.receive()).isEqualTo("once");
            assertThat(reader.receive()).isEqualTo("end");
        }
    }

    @Test
    void aCopyOnALinkThatDiedWithNoCloseIsNotDelivered() throws Exception {
        ConnectBuilder device = lasting("silent").username("tardy");
        try (BareClient reader = readerOf("silent");
                BareClient dead = new BareClient(broker.port)) {
            dead.send(device.build(), once("silent").build(), BareClient.message("silent", "end"));
            broker.awaitLog("A tardy login has begun");
            try (BareClient next = admitted(device)) {
                exchange(next, "silent");
            }
            awaitRelease("silent");
            Files.createFile(folder.resolve("tardy"));
            assertThat(reader.receive()).isEqualTo("once");
            assertThat(reader.receive()).isEqualTo("end");
        }
    }

    @Test
    void aCleanStartThatWasGivenUpLeavesTheDevicesLaterSession() throws Exception {
        try (BareClient reader = readerOf("overtaken");
                BareClient givenUp = new BareClient(broker.port)) {
            givenUp.send(as("overtaken").username("tardy2").build(), BareClient.message("overtaken", "late"));
            broker.awaitLog("A tardy2 login has begun");
            givenUp.hangUp();
            try (BareClient next = admitted(lasting("overtaken"))) {
                assertThat(next.subscribe("kept")).isTrue();
            }
            awaitRelease("overtaken");
            Files.createFile(folder.resolve("tardy2"));
            assertThat(reader.receive()).isEqualTo("late");
        }
        try (BareClient back = new BareClient(broker.port)) {
            assertThat(back.send(lasting("overtaken").build()).next(MqttMessageType.CONNACK))
                    .map(answer ->
                            ((MqttConnAckMessage) answer).variableHeader().isSessionPresent())
                    .contains(true);
        }
    }

    @ParameterizedTest
    @CsvSource({"MQTT_3_1_1,0,false,will", "MQTT_5,0,false,will", "MQTT_5,3600,false,end", "MQTT_5,0,true,end"})
    void theWillOfASessionThatIsNotKeptIsPublishedOnlyIfItIsDue(
            MqttVersion version, int delay, boolean disconnects, String heard) throws Exception {
        String id = "will-" + version + delay + disconnects;
        MqttMessage connect = lasting(id)
                .protocolVersion(version)
                .willFlag(true)
                .willTopic(id)
                .willMessage("will".getBytes(UTF_8))
                .willProperties(property(MqttPropertyType.WILL_DELAY_INTERVAL, delay))
                .build();
        MqttMessage last = disconnects
                ? MqttMessageBuilders.disconnect()
                        .properties(property(MqttPropertyType.SESSION_EXPIRY_INTERVAL, 60))
                        .build()
                : MqttMessage.PINGREQ;
        try (BareClient reader = readerOf(id)) {
            sendAndLeave(connect, BareClient.message(id, "left"), last);
            assertThat(reader.receive()).isEqualTo("left");
            try (BareClient next = admitted(lasting(id))) {
                assertThat(next.publish(id, "end")).isTrue();
            }
            assertThat(reader.receive()).isEqualTo(heard);
        }
    }

    @Test
    void aMessageOfQos2ThatWillNotBeSentAgainIsDelivered() throws Exception {
        try (BareClient reader = readerOf("clean");
                BareClient owner = admitted(as("clean"))) {
            sendAndLeave(as("clean").build(), once("clean").build());
            assertThat(reader.receive()).isEqualTo("once");
            assertThat(owner.isLive()).isTrue();
        }
    }

    @Test
    void aMessageThatIsLeftOutStillSetsItsTopicAlias() throws Exception {
        MqttProperties alias = property(MqttPropertyType.TOPIC_ALIAS, 1);
        try (BareClient reader = readerOf("aliased")) {
            sendAndLeave(
                    lasting("aliased").protocolVersion(MqttVersion.MQTT_5).build(),
                    once("aliased").properties(alias).build(),
                    once("").properties(alias)
                            .qos(MqttQoS.AT_MOST_ONCE)
                            .payload(Unpooled.copiedBuffer("next", UTF_8))
                            .build());
            assertThat(reader.receive()).isEqualTo("next");
        }
    }

    @Test
    void aBacklogThatOverflowsTheMemoryIsDeliveredInOrder() throws Exception {
        String padding = " ".repeat(8000);
        long count = BacklogRoom.MEMORY_BYTES * 5 / 4 / padding.length();
        try (BareClient reader = readerOf("long");
                BareClient device = new BareClient(broker.port)) {
            FutureTask<Integer> answer = new FutureTask<>(() -> {
                device.send(as("long").build(), BareClient.message("long", 0 + padding));
                for (int i = 1; i < count; i++) {
                    device.send(BareClient.message("long", i + padding));
                }
                return device.answer();
            });
            new Thread(answer).start();
            for (int i = 0; i < count; i++) {
                assertThat(reader.receive()).isEqualTo(i + padding);
            }
            assertThat(answer.get()).isZero();
            assertThat(device.isLive()).isTrue();
        }
    }

    @Test
    void aMessageOfQos2IsDeliveredIfItsSessionEndsWithItsConnection() throws Exception {
        try (BareClient reader = readerOf("brief")) {
            sendAndLeave(
                    as("brief")
                            .protocolVersion(MqttVersion.MQTT_5)
                            .cleanSession(false)
                            .build(),
                    once("brief").build(),
                    BareClient.message("brief", "end"));
            assertThat(reader.receive()).isEqualTo("once");
        }
    }

    @Test
    void aDevicesNextConnectionDoesNotCutItsBacklogShort() throws Exception {
        String padding = " ".repeat(8000);
        try (BareClient reader = readerOf("hasty");
                BareClient device = new BareClient(broker.port);
                BareClient next = new BareClient(broker.port)) {
            device.send(as("hasty").build(), BareClient.message("stalled", padding));
            for (long sent = 0; sent < BacklogRoom.MEMORY_BYTES * 5 / 4; sent += padding.length()) {
                device.send(BareClient.message("unread", padding));
            }
            assertThat(device.send(BareClient.message("hasty", "last")).answer())
                    .isZero();
            device.hangUp();

            String former = connectionOf("hasty");
            next.send(as("hasty").build(), BareClient.message("hasty", "next"));
            assertThat(Waiting.until(() -> !connectionOf("hasty").equals(former), Duration.ofMinutes(1)))
                    .isTrue();
            Files.createFile(folder.resolve("flow"));
            assertThat(reader.receive()).isEqualTo("last");
            assertThat(reader.receive()).isEqualTo("next");
        }
    }

    private static String connectionOf(String id) {
        return db.get("mqtt_clients", with("id", id)).orElseThrow().getString("connection");
    }

    private static void awaitRelease(String id) {
        assertThat(Waiting.until(() -> db.get("mqtt_clients", with("id", id)).isEmpty(), Duration.ofMinutes(1)))
                .isTrue();
    }

    private static void exchange(BareClient device, String topic) throws IOException {
        assertThat(device.send(once(topic).build()).next(MqttMessageType.PUBREC))
                .isPresent();
        assertThat(device.send(RELEASE).next(MqttMessageType.PUBCOMP)).isPresent();
    }

    private static PublishBuilder once(String topic) {
        return MqttMessageBuilders.publish()
                .topicName(topic)
                .qos(MqttQoS.EXACTLY_ONCE)
                .messageId(7)
                .payload(Unpooled.copiedBuffer("once", UTF_8));
    }

    private static ConnectBuilder as(String clientId) {
        return MqttMessageBuilders.connect()
                .username("ada")
                .password("secret".getBytes(UTF_8))
                .clientId(clientId)
                .cleanSession(true);
    }

    private static ConnectBuilder lasting(String clientId) {
        return as(clientId).cleanSession(false).properties(property(MqttPropertyType.SESSION_EXPIRY_INTERVAL, 3600));
    }

    private static MqttProperties property(MqttPropertyType type, int value) {
        MqttProperties properties = new MqttProperties();
        properties.add(new MqttProperties.IntegerProperty(type.value(), value));
        return properties;
    }

    private static BareClient readerOf(String topic) throws IOException {
        BareClient reader = admitted(as("reader-" + topic));
        assertThat(reader.subscribe(topic)).isTrue();
        return reader;
    }

    private static BareClient admitted(ConnectBuilder connect) throws IOException {
        return BareClient.admitted(broker.port, connect.build());
    }

    /** The broker is paused, so the close has arrived when it reads the CONNECT. */
    private static void sendAndLeave(MqttMessage... packets) throws Exception {
        broker.freeze();
        try (BareClient device = new BareClient(broker.port)) {
            device.send(packets);
        } finally {
            broker.wake();
        }
    }
}
