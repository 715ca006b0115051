package io.twinlog.artemis;

import static io.twinlog.artemis.Fleet.await;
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
import io.netty.handler.codec.mqtt.MqttPublishMessage;
import io.netty.handler.codec.mqtt.MqttPublishVariableHeader;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.twinlog.artemis.Fleet.Artemis;
import io.twinlog.client.Twinlog;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.core.postoffice.RoutingStatus;
import org.apache.activemq.artemis.core.server.RoutingContext;
import org.apache.activemq.artemis.core.server.plugin.ActiveMQServerMessagePlugin;
import org.apache.activemq.artemis.core.settings.impl.AddressSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a device finds as it moves between brokers, which are on their own or form a cluster of Artemis's. */
class MovingDevicesTest extends MovingDevice {
    @ParameterizedTest
    @EnumSource
    void aDeviceThatReturnsGetsItsBacklogButNothingFromAfterItUnsubscribed(Brokers brokers) throws Exception {
        use(brokers);
        leaveABacklog(topic);
        BareClient moved = connect(away, false);
        assertThat(moved.subscribe(topic)).isTrue();
        moved.send(MqttMessageBuilders.unsubscribe()
                        .messageId(3)
                        .addTopicFilter(topic)
                        .build())
                .next(MqttMessageType.UNSUBACK);
        awaitRetirement();
        publish(home, "unwanted");

        BareClient back = connect(home, false);
        publish(home, "before the subscription");
        subscribe(back, topic);
        assertThat(back.receive()).isEqualTo("backlog");
        publish(home, "new");
        assertThat(back.receive()).isEqualTo("new");
        leave(back);
        publish(home, "queued");
        assertThat(connect(home, true).receive()).isEqualTo("queued");
        assertThat(undelivered()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "$share/crew/"})
    void aBacklogThatItsDeviceDoesNotAskForIsSetAside(String share) throws Exception {
        leaveABacklog(share + topic);
        connect(away, false);
        awaitRetirement();
        leave(connect(home, false));

        assertThat(awaitUndelivered()).containsExactly("backlog");
        assertThat(queues()).isEmpty();
    }

    @Test
    void soIsOneThatWasOnOfferAtAStop() throws Exception {
        leaveABacklog(topic);
        connect(away, false);
        awaitRetirement();
        connect(home, false);
        home.server().stop();
        home.server().start();

        assertThat(awaitUndelivered()).containsExactly("backlog");
        assertThat(queues()).isEmpty();
    }

    @Test
    void soIsOneWhoseSessionExpires() throws Exception {
        leaveABacklog(topic);
        connect(away, false);
        awaitRetirement();
        StoredSession stored = StoredSession.of(home.server(), id).orElseThrow();
        stored.state().setClientSessionExpiryInterval(1);

        await(() -> queues().isEmpty());
        assertThat(awaitUndelivered()).containsExactly("backlog");
    }

    @Test
    void soIsWhatCameBetweenTheMoveAndTheRetirement() throws Exception {
        leaveABacklog(topic);
        // The broker retires only a few sessions at a time.
        synchronized (StoredSession.of(home.server(), id).orElseThrow().state()) {
            connect(away, false);
            await(MovingDevicesTest::threadWaitsForThisOne);
            publish(home, "late");
        }
        await(() -> !undelivered().isEmpty());

        assertThat(awaitUndelivered()).containsExactly("late");
        BareClient back = connect(home, false);
        subscribe(back, topic);
        assertThat(back.receive()).isEqualTo("backlog");
    }

    private static boolean threadWaitsForThisOne() {
        long own = Thread.currentThread().getId();
        return List.of(ManagementFactory.getThreadMXBean().dumpAllThreads(false, false)).stream()
                .anyMatch(thread -> thread.getLockOwnerId() == own
                        && List.of(thread.getStackTrace()).toString().contains(SessionShelf.class.getName()));
    }

    @Test
    void aCleanStartEndsARetiredSessionWithItsBacklog() throws Exception {
        leaveABacklog(topic);
        connect(away, false);
        awaitRetirement();
        BareClient fresh = fleet.device(home, id, "office");
        subscribe(fresh, topic);
        publish(home, "new");

        assertThat(fresh.receive()).isEqualTo("new");
        assertThat(undelivered()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void aSessionThatMovedWhileItsBrokerWasDownKeepsItsBacklogAndServesPeersAgain(Brokers brokers) throws Exception {
        use(brokers);
        leaveABacklog(topic);
        home.server().stop();
        connect(away, false);
        home.server().start();
        awaitRetirement();
        BareClient back = connect(home, false);
        subscribe(back, topic);
        assertThat(back.receive()).isEqualTo("backlog");

        if (brokers == Brokers.CLUSTERED) {
            away.server().stop();
            away.server().start();
            await(() -> away.queuesKnownAs(id + "." + topic) == 1);
            publish(away, "from a peer");
            assertThat(back.receive()).isEqualTo("from a peer");
        }
    }

    @Test
    void inAClusterTheBacklogFollowsItsDeviceAndTheOldQueueCatchesNothing() throws Exception {
        use(Brokers.CLUSTERED);
        home.server().getAddressSettingsRepository().addMatch(topic, new AddressSettings().setRedistributionDelay(0));
        leaveABacklog(topic);
        BareClient moved = connect(away, false);
        awaitRetirement();
        subscribe(moved, topic);
        assertThat(moved.receive()).isEqualTo("backlog");
        leave(moved);
        home.server().getAddressSettingsRepository().removeMatch(topic);

        publish(home, "while it slept");
        assertThat(connect(away, true).receive()).isEqualTo("while it slept");
    }

    @Test
    void aGroupGoesOnForItsOtherMembers() throws Exception {
        String group = "$share/crew/" + topic;
        leaveABacklog(group);
        connect(away, false);
        awaitRetirement();
        BareClient colleague = fleet.device(home, "colleague", "office");
        subscribe(colleague, group);
        assertThat(colleague.receive()).isEqualTo("backlog");

        leave(connect(home, false));
        publish(home, "new");
        assertThat(colleague.receive()).isEqualTo("new");
    }

    @ParameterizedTest
    @EnumSource
    void aRepeatAtAnotherBrokerArrivesOnceAndItsNumberIsThenFree(Brokers brokers) throws Exception {
        use(brokers);
        tap();
        assertThat(connect(home, false).send(sale(topic, false, 0)).next(MqttMessageType.PUBREC))
                .isPresent();

        BareClient moved =
                fleet.opened(new BareClient(away.port())).send(lasting().build(), sale(topic, true, 0));
        assertThat(moved.answer()).isZero();
        assertThat(moved.next(MqttMessageType.PUBREC)).isPresent();
        BareClient back = connect(home, false);
        assertThat(back.send(sale(topic, true, 0)).next(MqttMessageType.PUBREC)).isPresent();
        assertThat(tapped()).isOne();

        release(connect(away, false));
        // Its first try may have been lost.
        assertThat(connect(home, false).send(sale(topic, true, 0)).next(MqttMessageType.PUBREC))
                .isPresent();
        assertThat(tapped()).isEqualTo(2);
    }

    @Test
    void soDoesOneWhoseConnectionClosedBeforeItsAnswer() throws Exception {
        tap();
        CompletableFuture<Boolean> routed = new CompletableFuture<>();
        CompletableFuture<Boolean> closed = new CompletableFuture<>();
        ActiveMQServerMessagePlugin slow = new ActiveMQServerMessagePlugin() {
            @Override
            public void afterMessageRoute(
                    Message message, RoutingContext route, boolean direct, boolean once, RoutingStatus result) {
                if (topic.equals(message.getAddress())) {
                    routed.complete(true);
                    closed.join();
                }
            }
        };
        home.server().registerBrokerPlugin(slow);
        BareClient first = connect(home, false).send(sale(topic, false, 0));
        routed.join();
        first.hangUp();
        closed.complete(true);
        home.server().unRegisterBrokerPlugin(slow);

        assertThat(connect(away, false).send(sale(topic, true, 0)).next(MqttMessageType.PUBREC))
                .isPresent();
        assertThat(tapped()).isOne();
    }

    @Test
    void soDoesOneWhoseBrokerWasStopped() throws Exception {
        tap();
        assertThat(connect(home, false).send(sale(topic, false, 0)).next(MqttMessageType.PUBREC))
                .isPresent();
        home.server().stop();
        try {
            assertThat(connect(away, false).send(sale(topic, true, 0)).next(MqttMessageType.PUBREC))
                    .isPresent();
        } finally {
            home.server().start();
        }
        assertThat(tapped()).isOne();
    }

    @Test
    void aRepeatMaySetAnAliasThatItsFirstTryUsed() throws Exception {
        tap();
        BareClient first = connect(home, false);
        release(first.send(sale(topic, false, 1)));
        assertThat(first.send(sale("", false, 1)).next(MqttMessageType.PUBREC)).isPresent();

        BareClient moved = connect(away, false);
        release(moved.send(sale(topic, true, 1)));
        assertThat(tapped()).isEqualTo(2);
        release(moved.send(sale("", false, 1)));
        assertThat(tapped()).isEqualTo(3);
    }

    @Test
    void aRepeatArrivesOnceThoughItsFirstBrokerWasStoppedUnderLoad() throws Exception {
        tap();
        int count = 300;
        BareClient first = connect(home, false);
        for (int number = 1; number <= count; number++) {
            first.send(sale(topic, false, 0, number));
        }
        assertThat(first.next(MqttMessageType.PUBREC)).isPresent();
        home.server().stop();
        home.server().start();

        BareClient moved = connect(away, false);
        for (int number = 1; number <= count; number++) {
            assertThat(moved.send(sale(topic, true, 0, number)).next(MqttMessageType.PUBREC))
                    .isPresent();
        }
        assertThat(tapped()).isEqualTo(count);
    }

    @Test
    void aNumberThatARestoreHasRevivedDropsNoNewMessage() throws Exception {
        release(reviveAnOpenNumber().send(sale(topic, false, 0)));

        assertThat(tapped()).isEqualTo(2);
    }

    @Test
    void norOneWhoseFirstTryWasLost() throws Exception {
        MqttPublishMessage refund = (MqttPublishMessage) sale(topic, true, 0);
        release(reviveAnOpenNumber().send(refund.replace(Unpooled.copiedBuffer("refund", UTF_8))));

        assertThat(tapped()).isEqualTo(2);
    }

    @Test
    void aRepeatArrivesOnceThoughTheBackupLacksItsReceipt() throws Exception {
        release(reviveAnOpenNumber().send(sale(topic, true, 0)));
        assertThat(tapped()).isOne();

        assertThat(connect(home, true).send(sale(topic, false, 0)).next(MqttMessageType.PUBREC))
                .isPresent();
        fleet.crash(home);
        home.server().start();
        release(connect(home, true).send(sale(topic, true, 0)));
        assertThat(tapped()).as("after a later crash").isEqualTo(2);
    }

    @Test
    void soDoesOneWhoseBrokerCrashedBeforeTheRestore() throws Exception {
        release(crashAndRestore().send(sale(topic, true, 0)));

        assertThat(tapped()).isOne();
    }

    @Test
    void andOneWhoseBrokerCrashedAfterIt() throws Exception {
        reviveAnOpenNumber();
        crashAndLeaveNoReceipts();
        release(connect(home, true).send(sale(topic, true, 0)));

        assertThat(tapped()).isOne();
    }

    @Test
    void aNewMessageIsNoRepeatOfOneFromBeforeACrashAndARestore() throws Exception {
        MqttPublishMessage refund = (MqttPublishMessage) sale(topic, true, 0);
        release(crashAndRestore().send(refund.replace(Unpooled.copiedBuffer("refund", UTF_8))));

        assertThat(tapped()).isEqualTo(2);
    }

    @Test
    void theJournalKeepsNoDigestsOfEarlierMessages() throws Exception {
        tap();
        for (int first = 1; first < 40; first += 10) {
            BareClient device = connect(home, first > 1);
            for (int number = first; number < first + 10; number++) {
                assertThat(device.send(sale(topic, false, 0, number)).next(MqttMessageType.PUBREC))
                        .isPresent();
                release(device, number);
            }
            leave(device);
        }

        assertThat(tapped()).isEqualTo(40);
        assertThat(StoredSession.publishCacheOf(home.server(), id).orElseThrow().getMap())
                .hasSize(1);
    }

    /** The broker dies while the device is connected and has a number open. */
    private BareClient crashAndRestore() throws Exception {
        tap();
        BareClient first = connect(home, false);
        backdateTheStamp(storeOfTheDevice());
        assertThat(first.send(sale(topic, false, 0)).next(MqttMessageType.PUBREC))
                .isPresent();
        crashAndLeaveNoReceipts();
        return connect(home, true);
    }

    private void crashAndLeaveNoReceipts() throws Exception {
        fleet.crash(home);
        awaitAbsence(id);
        fleet.db.transact(tx -> tx.update("fleet_sessions", with("client", id).and("receipts", "")));
        home.server().start();
    }

    private void backdateTheStamp(Store store) {
        store.stamp(id, store.auditor.stamps().of(id).replaceFirst(".*@", "1@")).join();
    }

    /** Leaves the session as a restore would: with an earlier cluster's stamp, and an open number that has no receipt. */
    private BareClient reviveAnOpenNumber() throws Exception {
        tap();
        BareClient first = connect(home, false);
        assertThat(first.send(sale(topic, false, 0)).next(MqttMessageType.PUBREC))
                .isPresent();
        Store store = storeOfTheDevice();
        leave(first);
        Twinlog db = store.broker.db();
        await(() -> db.get("fleet_sessions", with("client", id))
                .filter(row -> !row.isNull("receipts"))
                .isPresent());
        db.transact(tx -> tx.update("fleet_sessions", with("client", id).and("receipts", "")));
        backdateTheStamp(store);
        return connect(home, true);
    }

    @Test
    void aMessageThatWasRefusedLeavesNoReceipt() throws Exception {
        tap();
        fleet.addUser(id, "elsewhere");
        BareClient first = fleet.opened(
                BareClient.admitted(home.port(), lasting().username(id).build()));
        assertThat(first.send(sale(topic, false, 0)).next(MqttMessageType.PUBREC))
                .isPresent();
        leave(first);
        fleet.addUser(id, "#");

        BareClient moved = fleet.opened(
                BareClient.admitted(away.port(), lasting().username(id).build()));
        while (tapped() == 0) {
            assertThat(moved.send(sale(topic, true, 0)).next(MqttMessageType.PUBREC))
                    .isPresent();
        }
        assertThat(tapped()).isOne();
    }

    /** Gives each broker a queue of its own on the topic. */
    private void tap() throws Exception {
        for (Artemis broker : List.of(home, away)) {
            broker.server().createQueue(QueueConfiguration.of(topic));
        }
    }

    private long tapped() {
        return QueueTraffic.countWithArrivals(home.server().locateQueue(topic))
                + QueueTraffic.countWithArrivals(away.server().locateQueue(topic));
    }

    /** @param alias 0 for none */
    private static MqttMessage sale(String topic, boolean isRepeat, int alias) {
        return sale(topic, isRepeat, alias, 7);
    }

    private static MqttMessage sale(String topic, boolean isRepeat, int alias, int number) {
        MqttProperties properties = new MqttProperties();
        if (alias != 0) {
            properties.add(new MqttProperties.IntegerProperty(MqttPropertyType.TOPIC_ALIAS.value(), alias));
        }
        return new MqttPublishMessage(
                new MqttFixedHeader(MqttMessageType.PUBLISH, isRepeat, MqttQoS.EXACTLY_ONCE, false, 0),
                new MqttPublishVariableHeader(topic, number, properties),
                Unpooled.copiedBuffer("sale", UTF_8));
    }

    private static void release(BareClient device) throws IOException {
        release(device, 7);
    }

    private static void release(BareClient device, int number) throws IOException {
        device.send(new MqttMessage(
                new MqttFixedHeader(MqttMessageType.PUBREL, false, MqttQoS.AT_LEAST_ONCE, false, 2),
                MqttMessageIdVariableHeader.from(number)));
        assertThat(device.next(MqttMessageType.PUBCOMP)).isPresent();
    }
}
