package io.twinlog.artemis;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttFixedHeader;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageIdVariableHeader;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.MqttPropertyType;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttTopicSubscription;
import io.netty.handler.codec.mqtt.MqttUnsubAckMessage;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.twinlog.broker.Login;
import io.twinlog.broker.Logins;
import io.twinlog.broker.passwords.PasswordHash;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.postoffice.Binding;
import org.apache.activemq.artemis.core.postoffice.QueueBinding;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.protocol.mqtt.SubscriptionItem;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.settings.impl.AddressSettings;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose each subscription's queue is, and how long it lasts. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StoredSessionsTest {
    private static final byte[] KEY = "key".getBytes(UTF_8);

    private static Fleet fleet;
    private static Fleet.Artemis east;
    private static Fleet.Artemis west;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        fleet = new Fleet(folder);
        List<Fleet.Artemis> pair = fleet.startPair("east", "west");
        east = pair.get(0);
        west = pair.get(1);
    }

    @AfterAll
    static void stop() throws Exception {
        fleet.stop();
    }

    @Test
    void anEndedSessionGoesThoughItsDeviceNeverReturns() throws Exception {
        sleeper("pump", "plant");
        assertThat(lasting("valve").subscribe("plant")).isTrue();
        fleet.device(west, "pump", "office");
        fleet.device(west, "valve", "office");

        Fleet.await(() -> !hasQueue("pump.plant") && !hasQueue("valve.plant"));
        Fleet.await(() -> fleet.db.get("fleet_sessions", with("client", "pump")).isEmpty());
    }

    @Test
    void aSessionThatEndedWhileItsBrokerWasDownGoesAtItsStartAndLeavesItsGroupsQueue() throws Exception {
        sleeper("first", "$share/night/shifts");
        sleeper("second", "$share/night/shifts");
        sleeper("second", "letters");
        assertThat(fleet.device(east, "boss", "office").publish("shifts", "kept"))
                .isTrue();
        east.server().stop();
        fleet.device(west, "second", "office");
        east.server().start();

        Fleet.await(() -> StoredSession.of(east.server(), "second").isEmpty());
        assertThat(hasQueue("second.letters")).isFalse();
        assertThat(hasQueue("night.shifts")).isTrue();
        assertThat(lasting("first").receive()).isEqualTo("kept");
    }

    @Test
    void aRestartKeepsNoManagerOfSessionsWhoseJournalIsClosed() throws Exception {
        MQTTStateManager first = MQTTStateManager.getInstance(east.server());
        AtomicReference<MQTTStateManager> late = new AtomicReference<>(first);
        // A stop waits for this pool after it has dropped its manager.
        east.server()
                .getThreadPool()
                .execute(() -> Fleet.await(() -> !late.updateAndGet(any -> MQTTStateManager.getInstance(east.server()))
                        .equals(first)));
        east.server().stop();
        east.server().start();

        assertThat(MQTTStateManager.getInstance(east.server())).isNotSameAs(late.get());
    }

    @Test
    void aGroupsQueueLastsUntilItsLastStoredMemberEnds() throws Exception {
        String filter = "$share/workers/tasks";
        sleeper("ada", filter);
        sleeper("bob", filter);
        BareClient guest = fleet.opened(new BareClient(east.port()));
        assertThat(guest.send(as("guest").protocolVersion(MqttVersion.MQTT_5).build())
                        .answer())
                .isZero();
        assertThat(guest.subscribe(filter)).isTrue();
        guest.send(MqttMessageBuilders.unsubscribe()
                .messageId(3)
                .addTopicFilter(filter)
                .build());
        var answer = (MqttUnsubAckMessage) guest.next(MqttMessageType.UNSUBACK).orElseThrow();
        assertThat(answer.payload().unsubscribeReasonCodes()).containsExactly((short) 0);
        assertThat(guest.publish("tasks", "kept")).isTrue();
        fleet.device(west, "bob", "office");
        lasting("bob");

        assertThat(hasQueue("workers.tasks")).isTrue();
        assertThat(lasting("ada").receive()).isEqualTo("kept");
        fleet.device(east, "ada", "office");
        assertThat(hasQueue("workers.tasks")).isFalse();
    }

    @Test
    void noGroupOrOtherIdGetsASessionsQueue() throws Exception {
        sleeper("meter", "news");
        BareClient other = fleet.device(east, "other::meter", "office");
        assertThat(other.publish("news", "own")).isTrue();

        assertThat(other.subscribe("$share/meter/news")).isTrue();
        assertThat(other.subscribe("news")).isTrue();
        assertThat(east.server().locateQueue("meter.news").getConsumerCount()).isZero();
        other.close();
        awaitAbsence("other::meter");
        assertThat(lasting("meter").receive()).isEqualTo("own");
    }

    @Test
    void aClientMayJoinTheGroupThatHasItsName() throws Exception {
        sleeper("helper", "$share/crew/chores");
        assertThat(lasting("crew").subscribe("$share/crew/chores")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"group-first", "own-first", "stored"})
    void aMembersOwnSubscriptionIsApartFromTheGroupThatHasItsName(String id) throws Exception {
        String group = "$share/" + id + "/bills";
        Fleet.Artemis alone = fleet.startBroker(id);
        BareClient member = fleet.opened(BareClient.admitted(alone.port(), as(id).build()));
        var subscribe = MqttMessageBuilders.subscribe().messageId(2);
        List<String> filters = id.equals("own-first") ? List.of("bills", group) : List.of(group, "bills");
        if (id.equals("stored")) {
            assertThat(member.subscribe(group)).isTrue();
            member = fleet.opened(BareClient.admitted(alone.port(), as(id).build()));
            filters = List.of("bills");
        }
        filters.forEach(filter -> subscribe.addSubscription(MqttQoS.AT_MOST_ONCE, filter));
        assertThat(member.send(subscribe.build()).next(MqttMessageType.SUBACK)).isPresent();
        List<Queue> own = new Permissions(alone.server()).queuesOn(SimpleString.of("bills"));
        assertThat(own).hasSize(2);

        assertThat(fleet.device(alone, "beside-" + id, "office").subscribe(group))
                .isTrue();

        assertThat(own).extracting(Queue::getConsumerCount).containsExactlyInAnyOrder(1, 2);
        alone.server().stop();
    }

    @ParameterizedTest
    @ValueSource(strings = {"twin", "colleague"})
    void aStoredSessionThatSharesAQueueWithAGroupGetsItsOwnAtTheStart(String member) throws Exception {
        String group = "$share/twin/bills";
        Fleet.Artemis old = fleet.startBroker("beside-" + member);
        try (BareClient twin =
                BareClient.admitted(old.port(), as("twin").cleanSession(true).build())) {
            assertThat(twin.isLive()).isTrue();
        }
        BareClient.admitted(old.port(), as("twin").build()).close();
        awaitAbsence("twin");
        try (BareClient device = BareClient.admitted(old.port(), as(member).build())) {
            assertThat(device.subscribe(group)).isTrue();
        }
        awaitAbsence(member);
        // As Artemis alone stores it, or a plugin of 0.6.0.
        StoredSession twin = StoredSession.of(old.server(), "twin").orElseThrow();
        twin.state()
                .addSubscription(SubscriptionItem.of(new MqttTopicSubscription("bills", MqttQoS.AT_MOST_ONCE), null));
        twin.manager().storeDurableState(twin.state());
        assertThat(fleet.device(old, "biller", "office").publish("bills", "old"))
                .isTrue();
        for (int start = 0; start < 2; start++) {
            old.server().stop();
            old.server().start();
        }

        BareClient worker = fleet.device(old, "worker", "office");
        worker.send(MqttMessageBuilders.subscribe()
                .messageId(2)
                .addSubscription(MqttQoS.AT_MOST_ONCE, group)
                .build());
        assertThat(worker.receive()).isEqualTo("old");
        assertThat(fleet.device(old, "biller", "office").publish("bills", "new"))
                .isTrue();
        assertThat(worker.receive()).isEqualTo("new");
        assertThat(new Permissions(old.server()).queuesOn(SimpleString.of("bills")))
                .hasSize(2);
        BareClient back =
                fleet.opened(BareClient.admitted(old.port(), as("twin").build()));
        assertThat(List.of(back.receive(), back.receive())).containsExactly("old", "new");
        back.send(MqttMessageBuilders.unsubscribe()
                .messageId(3)
                .addTopicFilter("bills")
                .build());
        assertThat(back.next(MqttMessageType.UNSUBACK)).isPresent();
        assertThat(new Permissions(old.server()).queuesOn(SimpleString.of("bills")))
                .extracting(queue -> queue.getName().toString())
                .containsExactly("twin.bills");
        old.server().stop();
    }

    @Test
    void theLoginOfADelayedWillNeedsItsPasswordButNotItsHash() {
        fleet.addUser("leaver", "#");
        Logins logins =
                TwinlogPlugin.storeOf("fleet", null).orElseThrow().broker.logins();
        Login ended = logins.open("leaver", KEY, "gone", () -> {});
        ended.verdict().join();
        logins.end(ended);

        setPassword("leaver", KEY);
        assertThat(logins.followAgain(ended).verdict().join()).isEqualTo(Login.Verdict.ACCEPTED);
        setPassword("leaver", "new".getBytes(UTF_8));
        assertThat(logins.followAgain(ended).verdict().join()).isEqualTo(Login.Verdict.BAD_USER);
    }

    @Test
    void anEndedSessionThatLingersSharesNoMessagesWithTheNext() throws Exception {
        east.server()
                .getAddressSettingsRepository()
                .addMatch("orders", new AddressSettings().setRedistributionDelay(0));
        sleeper("late", "orders");
        BareClient shop = fleet.device(east, "shop", "office");
        assertThat(shop.publish("orders", "old")).isTrue();
        // A broker that is cut off from Twinlog discards nothing either.
        synchronized (StoredSession.of(east.server(), "late").orElseThrow().state()) {
            BareClient next = fleet.device(west, "late", "office");
            assertThat(next.subscribe("orders")).isTrue();
            awaitConsumers(east, "orders", 1);
            assertThat(shop.publish("orders", "new")).isTrue();

            assertThat(next.receive()).isEqualTo("new");
            Fleet.await(() -> east.server().locateQueue("late.orders").getMessageCount() == 2);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"session", "group", "unmarked"})
    void aSessionAndAGroupOfOneNameShareNoMessagesAcrossBrokers(String first) throws Exception {
        String id = "gauge-" + first;
        String topic = "alerts-" + first;
        String group = "$share/" + id + "/" + topic;
        boolean groupIsFirst = first.equals("group");
        String early = groupIsFirst ? "member-" + first : id;
        sleeper(early, groupIsFirst ? group : topic);
        if (first.equals("unmarked")) {
            east.server()
                    .updateQueue(QueueConfiguration.of(id + "." + topic)
                            .setAddress(topic)
                            .setFilterString("1 = 1"));
            east.server().stop();
            east.server().start();
        }
        BareClient one = lasting(early);
        awaitConsumers(west, topic, 1);
        BareClient other = fleet.device(west, groupIsFirst ? id : "member-" + first, "office");
        assertThat(other.subscribe(groupIsFirst ? topic : group)).isTrue();
        awaitConsumers(east, topic, 2);

        for (Fleet.Artemis broker : List.of(east, west)) {
            assertThat(fleet.device(broker, "siren-" + first + broker.port(), "office")
                            .publish(topic, "fire"))
                    .isTrue();
            assertThat(one.receive()).isEqualTo("fire");
            assertThat(other.receive()).isEqualTo("fire");
        }
    }

    @Test
    void aGroupWhoseNameIsTakenOnOneBrokerGetsEachMessageOnce() throws Exception {
        sleeper("picker", "$share/team/picks");
        // News comes in order, so west then knows that the member has left.
        sleeper("marker", "marks");
        Fleet.await(() -> west.queuesKnownAs("marker.marks") == 1);
        west.server().createQueue(QueueConfiguration.of("team.picks").setAddress("elsewhere"));
        BareClient packer = fleet.device(west, "packer", "office");
        assertThat(packer.subscribe("$share/team/picks")).isTrue();
        awaitConsumers(east, "picks", 1);

        for (Fleet.Artemis broker : List.of(west, east)) {
            assertThat(fleet.device(broker, "clerk" + broker.port(), "office").publish("picks", "one"))
                    .isTrue();
            assertThat(packer.receive()).isEqualTo("one");
            assertThat(broker.server().getPostOffice().getDirectBindings(SimpleString.of("picks")).stream()
                            .map(Binding::getRoutingName)
                            .distinct())
                    .hasSize(1);
        }
        assertThat(east.server().locateQueue("team.picks").getMessageCount()).isZero();
    }

    private static void awaitConsumers(Fleet.Artemis broker, String address, int count) {
        Fleet.await(() -> broker.server()
                        .getPostOffice()
                        .getAllBindings()
                        .filter(any -> any.getAddress().toString().equals(address) && any.isConnected())
                        .mapToInt(queue -> ((QueueBinding) queue).consumerCount())
                        .sum()
                == count);
    }

    private static Store storeOf(String clientOfEast) {
        return TwinlogPlugin.storeOf(
                        "fleet", MQTTStateManager.getInstance(east.server()).getConnectedClient(clientOfEast))
                .orElseThrow();
    }

    @Test
    void aDelayedWillIsDroppedIfItsDeviceIsOrHasBeenOnAnotherBroker() throws Exception {
        BareClient heir = fleet.device(east, "heir", "office");
        assertThat(heir.subscribe("wills")).isTrue();
        DelayedWills wills = storeOf("heir").wills;
        List<String> devices = List.of("mover", "visitor", "lost");
        for (String clientId : devices) {
            leaveAWill(clientId, "wills");
        }

        BareClient.admitted(west.port(), as("visitor").build()).close();
        awaitAbsence("visitor");
        Fleet.await(() -> wills.hasMoved(
                StoredSession.of(east.server(), "visitor").orElseThrow().state()));
        fleet.opened(BareClient.admitted(west.port(), as("mover").build()));
        for (String clientId : devices) {
            // The end of a session makes its will due.
            StoredSession.of(east.server(), clientId).orElseThrow().discard();
        }

        assertThat(heir.receive()).isEqualTo("lost");
    }

    @Test
    void aDelayedWillWaitsOutAnOutageThoughItsSessionEnds() throws Exception {
        BareClient heir = fleet.device(east, "notary", "office");
        assertThat(heir.subscribe("estates")).isTrue();
        List<String> devices = List.of("survivor", "victim");
        for (String clientId : devices) {
            leaveAWill(clientId, "estates");
        }
        var survivor = StoredSession.of(east.server(), "survivor").orElseThrow().state();
        Queue estates = east.server().locateQueue("notary.estates");

        // Its will cannot be sent meanwhile, however long it takes to come back.
        synchronized (survivor) {
            fleet.cluster.pause("n1");
            try {
                for (String clientId : devices) {
                    StoredSession.of(east.server(), clientId).orElseThrow().discard();
                }
            } finally {
                fleet.cluster.resume("n1");
            }
            fleet.opened(BareClient.admitted(west.port(), as("survivor").build()));
            Fleet.await(() -> storeOf("notary").wills.hasMoved(survivor));
        }

        assertThat(heir.receive()).isEqualTo("victim");
        Fleet.await(() -> !storeOf("notary").wills.holdsAny());
        assertThat(estates.getMessagesAdded()).isOne();
    }

    @Test
    void aHeldWillOutlastsARestartAndIsJudgedAfterIt() throws Exception {
        sleeper("executor", "legacies");
        fleet.addUser("former", "#");
        leaveAWill("departed", "legacies");
        leaveAWill("returned", "legacies");
        leaveAWill("revoked", "legacies", "former");
        List<StoredSession> sessions = Stream.of("departed", "returned", "revoked")
                .map(clientId -> StoredSession.of(east.server(), clientId).orElseThrow())
                .toList();
        fleet.cluster.pause("n1");
        try {
            for (StoredSession session : sessions) {
                session.discard();
            }
            assertThat(east.server().getStorageManager().getPersistedKeyValuePairs("twinlog.wills"))
                    .as("what a kill would leave")
                    .hasSize(3);
        } finally {
            fleet.stopAndEndOutage(east);
        }
        fleet.opened(BareClient.admitted(west.port(), as("returned").build()));
        setPassword("former", "new".getBytes(UTF_8));

        east.server().start();

        awaitNoHeldWills();
        BareClient executor = lasting("executor");
        assertThat(executor.receive()).isEqualTo("departed");
        BareClient latecomer = fleet.device(east, "latecomer", "office");
        assertThat(latecomer.publish("legacies", "end")).isTrue();
        assertThat(executor.receive()).isEqualTo("end");
        latecomer.send(MqttMessageBuilders.subscribe()
                .messageId(2)
                .addSubscription(MqttQoS.AT_MOST_ONCE, "legacies")
                .build());
        assertThat(latecomer.receive()).as("the retained message").isEqualTo("departed");
    }

    @Test
    void aHeldWillOutlastsANewHashOfItsPasswordAndARestart() throws Exception {
        sleeper("solicitor", "bequests");
        fleet.addUser("salted", "#");
        leaveAWill("rehashed", "bequests", "salted");
        fleet.cluster.pause("n1");
        try {
            StoredSession.of(east.server(), "rehashed").orElseThrow().discard();
        } finally {
            fleet.stopAndEndOutage(east);
        }
        setPassword("salted", KEY);
        east.server().start();
        awaitNoHeldWills();

        assertThat(fleet.device(east, "witness", "office").publish("bequests", "end"))
                .isTrue();
        assertThat(lasting("solicitor").receive()).isEqualTo("rehashed");
    }

    @Test
    void aWillThatAnEarlierReleaseHeldHasNoSealedPassword() {
        assertThat(HeldWill.parse("[\"ada\",\"f00d\",\"wills\",\"AA==\"]"))
                .isEqualTo(new HeldWill("ada", "f00d", "wills", "AA==", null));
    }

    private static void awaitNoHeldWills() {
        Fleet.await(() -> east.server()
                .getStorageManager()
                .getPersistedKeyValuePairs("twinlog.wills")
                .isEmpty());
    }

    private static void leaveAWill(String clientId, String topic) throws IOException {
        leaveAWill(clientId, topic, "office");
    }

    private static void leaveAWill(String clientId, String topic, String user) throws IOException {
        var connect = as(clientId)
                .username(user)
                .willRetain(true)
                .protocolVersion(MqttVersion.MQTT_5)
                .properties(anHour(MqttPropertyType.SESSION_EXPIRY_INTERVAL))
                .willFlag(true)
                .willQoS(MqttQoS.AT_LEAST_ONCE)
                .willTopic(topic)
                .willMessage(clientId.getBytes(UTF_8))
                .willProperties(anHour(MqttPropertyType.WILL_DELAY_INTERVAL));
        BareClient.admitted(east.port(), connect.build()).close();
        awaitAbsence(clientId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNumberThatWasReleasedAtAnotherBrokerIsFree(boolean whileDown) throws Exception {
        String bus = "bus-" + whileDown;
        east.server().createQueue(QueueConfiguration.of(bus));
        pay(lasting(bus), bus);
        if (whileDown) {
            east.server().stop();
        }
        var release = new MqttMessage(
                new MqttFixedHeader(MqttMessageType.PUBREL, false, MqttQoS.AT_LEAST_ONCE, false, 2),
                MqttMessageIdVariableHeader.from(7));
        assertThat(fleet.opened(BareClient.admitted(west.port(), as(bus).build()))
                        .send(release)
                        .next(MqttMessageType.PUBCOMP))
                .isPresent();
        if (whileDown) {
            east.server().start();
        }

        pay(lasting(bus), bus);

        assertThat(routedTo(bus)).as("with a number that is free again").isEqualTo(2);
        pay(lasting(bus), bus);
        assertThat(routedTo(bus)).as("after a repeat at the same broker").isEqualTo(2);
    }

    /** Sends the same message of QoS 2 each time, and leaves its exchange unfinished. */
    private static void pay(BareClient device, String topic) throws IOException {
        device.send(MqttMessageBuilders.publish()
                .topicName(topic)
                .qos(MqttQoS.EXACTLY_ONCE)
                .messageId(7)
                .payload(Unpooled.copiedBuffer("fare", UTF_8))
                .build());
        assertThat(device.next(MqttMessageType.PUBREC)).isPresent();
    }

    private static long routedTo(String address) {
        return QueueTraffic.countWithArrivals(east.server().locateQueue(address));
    }

    private static MqttProperties anHour(MqttPropertyType interval) {
        MqttProperties properties = new MqttProperties();
        properties.add(new MqttProperties.IntegerProperty(interval.value(), 3600));
        return properties;
    }

    private static void awaitAbsence(String clientId) {
        Fleet.await(() -> fleet.db.get("fleet_clients", with("id", clientId)).isEmpty());
    }

    private static void setPassword(String user, byte[] password) {
        fleet.db.put(
                "fleet_users",
                with("name", user)
                        .and("enabled", true)
                        .and("roles", "devices")
                        .and("keyHash", PasswordHash.of(password, 1).text()));
    }

    private static boolean hasQueue(String name) {
        return east.server().locateQueue(name) != null;
    }

    private static void sleeper(String clientId, String filter) throws IOException {
        try (BareClient device = lasting(clientId)) {
            assertThat(device.subscribe(filter)).isTrue();
        }
        awaitAbsence(clientId);
    }

    private static BareClient lasting(String clientId) throws IOException {
        return fleet.opened(BareClient.admitted(east.port(), as(clientId).build()));
    }

    private static MqttMessageBuilders.ConnectBuilder as(String clientId) {
        return MqttMessageBuilders.connect()
                .clientId(clientId)
                .username("office")
                .password(KEY);
    }
}
