package io.twinlog.artemis;

import static io.twinlog.artemis.Fleet.await;
import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.MqttPropertyType;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.twinlog.artemis.Fleet.Artemis;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.filter.Filter;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.server.Queue;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A device with a session that lasts, and two brokers for it to move between. Each test has its own ID and topic. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class MovingDevice {
    enum Brokers {
        SEPARATE,
        CLUSTERED
    }

    static Fleet fleet;
    static List<Artemis> separate;
    static List<Artemis> clustered;

    final String id = "d" + UUID.randomUUID();
    final String topic = "t" + id;
    Artemis home = separate.get(0);
    Artemis away = separate.get(1);

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        fleet = new Fleet(folder);
        separate = List.of(fleet.startBroker("north"), fleet.startBroker("south"));
        clustered = fleet.startPair("east", "west");
    }

    @AfterAll
    static void stop() throws Exception {
        fleet.stop();
    }

    void use(Brokers brokers) {
        if (brokers == Brokers.CLUSTERED) {
            home = clustered.get(0);
            away = clustered.get(1);
        }
    }

    Store storeOfTheDevice() {
        return TwinlogPlugin.storeOf(
                        "fleet", MQTTStateManager.getInstance(home.server()).getConnectedClient(id))
                .orElseThrow();
    }

    MoveTimes leaveABacklog(String filter) throws IOException {
        return leaveABacklog(filter, List.of("backlog"));
    }

    MoveTimes leaveABacklog(String filter, List<String> texts) throws IOException {
        BareClient device = connect(home, false);
        assertThat(device.subscribe(filter)).isTrue();
        MoveTimes times = storeOfTheDevice().shelf.moves();
        leave(device);
        for (String text : texts) {
            publish(home, text);
        }
        awaitAProbe(times);
        return times;
    }

    /** Or the messages so far would be set aside if the news of a move were slow. */
    void awaitAProbe(MoveTimes times) {
        long next = home.server().getStorageManager().generateID();
        await(() -> times.firstInDoubt() > next);
    }

    void leave(BareClient device) throws IOException {
        device.close();
        awaitAbsence(id);
    }

    static void awaitAbsence(String clientId) {
        await(() -> fleet.db.get("fleet_clients", with("id", clientId)).isEmpty());
    }

    void publish(Artemis broker, String text) throws IOException {
        assertThat(fleet.device(broker, "p" + UUID.randomUUID(), "office").publish(topic, text))
                .isTrue();
    }

    /** It keeps the messages that come before the SUBACK. */
    static void subscribe(BareClient device, String filter) throws IOException {
        device.send(MqttMessageBuilders.subscribe()
                .messageId(2)
                .addSubscription(MqttQoS.AT_MOST_ONCE, filter)
                .build());
        device.await(MqttMessageType.SUBACK);
    }

    List<Queue> queues() {
        return new Permissions(home.server()).queuesOn(SimpleString.of(topic));
    }

    void awaitRetirement() {
        await(() -> queues().stream().anyMatch(queue -> isShut(queue.getFilter())));
    }

    static boolean isShut(Filter filter) {
        return filter.getFilterString().toString().startsWith("FALSE");
    }

    /** A move shows in that queue only once the journal has stored it, which can be after its source has gone. */
    List<String> awaitUndelivered() {
        await(() -> !undelivered().isEmpty());
        return undelivered();
    }

    List<String> undelivered() {
        Queue aside = home.server().locateQueue(RetiredQueues.UNDELIVERED);
        List<String> texts = new ArrayList<>();
        if (aside != null) {
            aside.flushExecutor();
            try (var all = aside.browserIterator()) {
                all.forEachRemaining(reference -> {
                    Message message = reference.getMessage();
                    if (topic.equals(message.getAnnotationString(Message.HDR_ORIGINAL_ADDRESS))) {
                        texts.add(message.toCore()
                                .getReadOnlyBodyBuffer()
                                .byteBuf()
                                .toString(UTF_8));
                    }
                });
            }
        }
        return texts;
    }

    BareClient connect(Artemis broker, boolean findsASession) throws IOException {
        BareClient device =
                fleet.opened(BareClient.admitted(broker.port(), lasting().build()));
        assertThat(device.hasSession()).as("whether a session is present").isEqualTo(findsASession);
        return device;
    }

    MqttMessageBuilders.ConnectBuilder lasting() {
        MqttProperties anHour = new MqttProperties();
        anHour.add(new MqttProperties.IntegerProperty(MqttPropertyType.SESSION_EXPIRY_INTERVAL.value(), 3600));
        return MqttMessageBuilders.connect()
                .protocolVersion(MqttVersion.MQTT_5)
                .properties(anHour)
                .clientId(id)
                .username("office")
                .password("key".getBytes(UTF_8));
    }
}
