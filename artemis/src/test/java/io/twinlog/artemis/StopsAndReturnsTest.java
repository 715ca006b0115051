package io.twinlog.artemis;

import static io.twinlog.artemis.Fleet.await;
import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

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
import io.twinlog.broker.Inquiries;
import io.twinlog.broker.SessionStores;
import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Steps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.api.core.client.ClientSession;
import org.apache.activemq.artemis.api.core.management.ManagementHelper;
import org.apache.activemq.artemis.core.config.impl.ConfigurationImpl;
import org.apache.activemq.artemis.core.filter.impl.FilterImpl;
import org.apache.activemq.artemis.core.message.impl.CoreMessage;
import org.apache.activemq.artemis.core.postoffice.Binding;
import org.apache.activemq.artemis.core.postoffice.RoutingStatus;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.server.ActivateCallback;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.ActiveMQServers;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.ServerConsumer;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.core.server.impl.AddressInfo;
import org.apache.activemq.artemis.core.server.plugin.ActiveMQServerAddressPlugin;
import org.apache.activemq.artemis.core.server.plugin.ActiveMQServerConsumerPlugin;
import org.apache.activemq.artemis.core.server.plugin.ActiveMQServerMessagePlugin;
import org.apache.activemq.artemis.core.transaction.Transaction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only an active broker acts, and only for a client that it has admitted. */
class StopsAndReturnsTest extends MovingDevice {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aConnectThatBreaksOffDrawsNoBacklog(boolean findsAnOutdatedSession) throws Exception {
        use(Brokers.CLUSTERED);
        if (findsAnOutdatedSession) {
            leave(connect(away, false));
        }
        leaveABacklog(topic);
        BareClient reader = fleet.device(away, "r" + id, "office");
        assertThat(reader.subscribe("end/" + id)).isTrue();
        // No broker knows it yet, so its check waits for Twinlog. Its pattern opens any session to it.
        fleet.addUser(id, "#");
        Steps entitle = new Steps();
        entitle.update("fleet_users", with("name", id).and("clientIds", id));
        fleet.db.run(entitle);
        List<String> consumed = new CopyOnWriteArrayList<>();
        ActiveMQServerConsumerPlugin witness = new ActiveMQServerConsumerPlugin() {
            @Override
            public void afterCreateConsumer(ServerConsumer consumer) {
                consumed.add(consumer.getQueueAddress().toString());
            }
        };
        away.server().registerBrokerPlugin(witness);

        fleet.cluster.pause("n1");
        try (BareClient hasty = new BareClient(away.port())) {
            MqttMessage subscribe = MqttMessageBuilders.subscribe()
                    .messageId(2)
                    .addSubscription(MqttQoS.AT_LEAST_ONCE, topic)
                    .build();
            hasty.send(lasting().username(id).build(), subscribe, BareClient.message("end/" + id, "heard"))
                    .hangUp();
        } finally {
            fleet.cluster.resume("n1");
        }

        assertThat(reader.receive()).isEqualTo("heard");
        away.server().unRegisterBrokerPlugin(witness);
        assertThat(consumed).doesNotContain(topic);
        assertThat(connect(home, true).receive()).isEqualTo("backlog");
    }

    @Test
    void aQueueThatAScaleDownBringsGivesItsBacklogAndTakesNewMessages() throws Exception {
        useANewPair();
        leaveABacklog(topic);
        leave(connect(away, false));
        awaitRetirement();
        scaleDown();
        publish(away, "unwanted");

        BareClient device = connect(away, true);
        subscribe(device, topic);
        publish(away, "new");
        assertThat(List.of(device.receive(), device.receive())).containsExactly("backlog", "new");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRetiredQueueTakesTheBacklogThatAScaleDownBrings(boolean restarts) throws Exception {
        useANewPair();
        leaveABacklog(topic, List.of());
        BareClient moved = connect(away, false);
        assertThat(moved.subscribe(topic)).isTrue();
        leave(moved);
        awaitRetirement();
        Queue live = away.server().locateQueue(id + "." + topic);
        await(() -> away.server()
                .getPostOffice()
                .getAllBindings()
                .anyMatch(peers -> peers.getAddress().equals(live.getAddress()) && isShut(peers.getFilter())));
        publish(away, "backlog");
        scaleDown(away, home);
        if (restarts) {
            home.server().stop();
            home.server().start();
        }

        BareClient device = connect(home, false);
        subscribe(device, topic);
        publish(home, "new");
        assertThat(device.receive()).isEqualTo("backlog");
        assertThat(device.receive()).isEqualTo("new");
    }

    @Test
    void andItsSessionDoesNotReplaceTheLiveOne() throws Exception {
        useANewPair();
        leaveABacklog("old/" + id, List.of());
        BareClient device = connect(away, false);
        assertThat(device.subscribe(topic)).isTrue();
        leave(device);
        scaleDown();
        away.server().stop();
        away.server().start();

        assertThat(SubscriptionQueues.filtersOf(
                        StoredSession.of(away.server(), id).orElseThrow().state()))
                .containsExactly(topic);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void aCleanStartEndsTheQueueThatAScaleDownHasBrought(boolean isElsewhere, boolean hasOwnSession) throws Exception {
        useANewPair();
        if (hasOwnSession) {
            BareClient device = connect(away, false);
            assertThat(device.subscribe("other/" + id)).isTrue();
            leave(device);
        }
        leaveABacklog(topic);
        scaleDownAndForget();

        leave(fleet.device(isElsewhere ? separate.get(0) : away, id, "office"));
        await(() -> queues().isEmpty());
        assertThat(undelivered()).isEmpty();
        home.server().stop();
        home.server().start();
        await(() -> StoredSession.of(home.server(), id).isEmpty());
    }

    @Test
    void soDoesOneFromBeforeItsArrival() throws Exception {
        useANewPair();
        BareClient first = connect(home, false);
        Store store = storeOfTheDevice();
        assertThat(first.subscribe(topic)).isTrue();
        leave(first);
        publish(home, "backlog");
        // A broker that has begun to stop discards nothing.
        store.follower.interrupt();
        store.follower.join();
        leave(fleet.device(away, id, "office"));
        scaleDown();

        home = away;
        await(() -> queues().isEmpty());
    }

    @Test
    void andOneThatComesWithoutItsRecord() throws Exception {
        useANewPair();
        leaveABacklog(topic);
        // As if the broker stored no subscriptions.
        MQTTStateManager.getInstance(home.server()).removeDurableSubscriptionState(id);
        scaleDownAndForget();

        fleet.device(home, id, "office");
        assertThat(queues()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void untilThenItsSessionIsItsUsers(boolean restarts) throws Exception {
        useANewPair();
        fleet.addUser(id, "#");
        leaveABacklog(topic);
        scaleDownAndForget();
        if (restarts) {
            home.server().stop();
            home.server().start();
        }
        auditAtHome();

        try (BareClient stranger = new BareClient(home.port())) {
            assertThat(stranger.send(lasting().username(id).build()).answer())
                    .as("a stranger's CONNACK")
                    .isEqualTo(0x85);
        }
        BareClient device =
                fleet.opened(BareClient.admitted(home.port(), lasting().build()));
        subscribe(device, topic);
        assertThat(device.receive()).isEqualTo("backlog");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itsQueueIsRetiredWhenItsDeviceConnectsElsewhere(boolean hasOwnSession) throws Exception {
        useANewPair();
        if (hasOwnSession) {
            BareClient device = connect(away, false);
            assertThat(device.subscribe("other/" + id)).isTrue();
            leave(device);
        }
        leaveABacklog(topic);
        scaleDownAndForget();
        publish(home, "meanwhile");
        awaitAProbe(storeAtHome().shelf.moves());

        leave(connect(separate.get(0), false));
        awaitRetirement();
        publish(home, "unwanted");

        BareClient device = connect(home, false);
        subscribe(device, topic);
        publish(home, "new");
        assertThat(List.of(device.receive(), device.receive(), device.receive()))
                .containsExactly("backlog", "meanwhile", "new");
    }

    @Test
    void orSetAsideIfItComesAndDoesNotSubscribe() throws Exception {
        useANewPair();
        leaveABacklog(topic);
        scaleDownAndForget();

        leave(connect(home, false));

        await(() -> queues().isEmpty());
        assertThat(awaitUndelivered()).containsExactly("backlog");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andItEndsWhenItExpires(boolean isBackBeforeAnAudit) throws Exception {
        useANewPair();
        leaveABacklog(topic);
        // Only its record has so short an interval, so that it lasts until the scale-down.
        MQTTSessionState state =
                StoredSession.of(home.server(), id).orElseThrow().state();
        synchronized (state) {
            MQTTSessionState copy = new MQTTSessionState(MQTTStateManager.serializeState(state, 1));
            copy.setClientSessionExpiryInterval(1);
            MQTTStateManager.getInstance(home.server()).storeDurableState(copy);
        }
        home.server().getStorageManager().waitOnOperations();
        String leaving = nameOf(home);
        scaleDown();
        home = away;
        var unused = new SessionStores(fleet.db, "fleet").forget(leaving);

        if (isBackBeforeAnAudit) {
            BroughtSessions brought = storeAtHome().shelf.brought();
            await(() -> brought.has(id) || queues().isEmpty());
            long expiredAt = System.currentTimeMillis() + 1000;
            await(() -> System.currentTimeMillis() > expiredAt);
            assertThat(firstAfterSubscribingAtHome()).isEqualTo("end");
        } else {
            auditUntil(() -> queues().isEmpty() && !isOnRecord());
        }
    }

    private String firstAfterSubscribingAtHome() throws IOException {
        BareClient device = connect(home, false);
        subscribe(device, topic);
        publish(home, "end");
        return device.receive();
    }

    @Test
    void aMessageOfQos2ThatWasOnItsWayAtAScaleDownDoesNotComeAgain() throws Exception {
        useANewPair();
        BareClient device = connect(home, false);
        device.send(MqttMessageBuilders.subscribe()
                        .messageId(2)
                        .addSubscription(MqttQoS.EXACTLY_ONCE, topic)
                        .build())
                .await(MqttMessageType.SUBACK);
        fleet.device(home, "p" + id, "office").send(ofQos2("sent")).await(MqttMessageType.PUBREC);
        device.await(MqttMessageType.PUBLISH);
        leave(device);
        scaleDownAndForget();

        assertThat(firstAfterSubscribingAtHome()).as("its first message").isEqualTo("end");
        assertThat(awaitUndelivered()).containsExactly("sent");
    }

    @Test
    void aBroughtBacklogOutlastsThePeersOlderSession() throws Exception {
        useANewPair();
        for (Artemis broker : List.of(away, home)) {
            BareClient device = connect(broker, false);
            assertThat(device.subscribe(topic)).isTrue();
            leave(device);
        }
        sendPastTheFilter("backlog");
        scaleDownAndForget();
        StoredSession.of(home.server(), id).orElseThrow().discard();

        assertThat(firstAfterSubscribingAtHome()).as("its first message").isEqualTo("backlog");
    }

    @Test
    void aScaleDownKeepsTheBacklogOfAWildcard() throws Exception {
        useANewPair();
        BareClient device = connect(home, false);
        assertThat(device.subscribe(topic + "/#")).isTrue();
        leave(device);
        for (String level : List.of("/a", "/b")) {
            assertThat(fleet.device(home, "p" + id, "office").publish(topic + level, "backlog"))
                    .isTrue();
        }
        scaleDown();

        assertThat(addressesAtThePeer(id + "." + topic + ".#"))
                .as("the topics that have come over")
                .containsExactly(topic + ".a", topic + ".b");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theBrokerThatHasLeftStartsAgainWithoutTheQueue(boolean hasABacklog) throws Exception {
        useANewPair();
        leaveABacklog(topic, hasABacklog ? List.of("backlog") : List.of());
        scaleDown();
        home.server().start();

        assertThat(home.server().locateQueue(id + "." + topic))
                .as("the queue that it has given away")
                .isNull();
        assertThat(away.server().locateQueue(id + "." + topic)).isNotNull();
        assertThat(addressesAtThePeer(id + "." + topic)).hasSize(hasABacklog ? 1 : 0);
    }

    @Test
    void anEmptyQueueGoesOnAfterAScaleDownToo() throws Exception {
        useANewPair();
        leaveABacklog(topic, List.of());
        scaleDownAndForget();
        publish(home, "meanwhile");

        assertThat(firstAfterSubscribingAtHome()).isEqualTo("meanwhile");
    }

    @Test
    void soDoesAGroups() throws Exception {
        useANewPair();
        leaveABacklog("$share/g/" + topic, List.of());
        scaleDownAndForget();
        publish(home, "meanwhile");

        BareClient device = connect(home, false);
        subscribe(device, "$share/g/" + topic);
        publish(home, "new");
        assertThat(device.receive()).isEqualTo("meanwhile");
    }

    @Test
    @KnownBug(journal = "a-scale-down-mishandles-some-backlogs", failsWith = "its subscription")
    void aDeviceSubscribesAtThePeerThoughAScaleDownMakesItsQueueJustThen() throws Exception {
        useANewPair();
        leaveABacklog(topic);
        BareClient device = connect(away, false);
        AtomicBoolean isFirst = new AtomicBoolean(true);
        // Artemis has found no queue, and makes the address before it makes one.
        away.server().registerBrokerPlugin(new ActiveMQServerAddressPlugin() {
            @Override
            public void afterAddAddress(AddressInfo address, boolean reload) {
                if (address.getName().toString().equals(topic) && isFirst.getAndSet(false)) {
                    assertThatCode(() -> away.server()
                                    .createQueue(QueueConfiguration.of(id + "." + topic)
                                            .setAddress(topic)))
                            .doesNotThrowAnyException();
                }
            }
        });

        assertThatCode(() -> assertThat(device.subscribe(topic)).isTrue())
                .as("its subscription")
                .doesNotThrowAnyException();
    }

    @Test
    void aWildcardsBacklogWaitsForADeviceThatHadMovedBeforeTheScaleDown() throws Exception {
        useANewPair();
        leaveABacklog(topic + "/#");
        Queue wildcard = home.server().locateQueue(id + "." + topic + ".#");
        leave(connect(separate.get(0), false));
        await(() -> isShut(wildcard.getFilter()));
        scaleDownAndForget();

        BareClient device = connect(home, false);
        subscribe(device, topic + "/#");
        publish(home, "new");
        assertThat(device.receive()).isEqualTo("backlog");
    }

    @Test
    @KnownBug(journal = "a-scale-down-mishandles-some-backlogs", failsWith = "the peer's queues")
    void aBackupThatScalesDownTakesAnEmptyQueueAlongToo() throws Exception {
        useANewPair();
        leaveABacklog(topic, List.of());
        fleet.crash(home);
        Artemis backup = fleet.startBackupThatScalesDown(home, away);
        await(() -> backup.server().getState() == ActiveMQServer.SERVER_STATE.STOPPED);

        home = away;
        assertThat(queues()).as("the peer's queues").hasSize(1);
    }

    @Test
    void eachWildcardGetsItsOwnMessagesBesideOtherQueues() throws Exception {
        useANewPair();
        List<String> filters = List.of("#", topic + "/+", topic + "/a", "$share/g/" + topic + "/#");
        BareClient device = connect(home, false);
        for (String filter : filters) {
            assertThat(device.subscribe(filter)).isTrue();
        }
        leave(device);
        try (ClientSession office = fleet.session(home, "office")) {
            for (String level : List.of(".b", ".a", ".b")) {
                office.createProducer(topic + level)
                        .send(office.createMessage(true)
                                .putStringProperty(Message.HDR_DUPLICATE_DETECTION_ID, UUID.randomUUID() + ""));
            }
        }
        scaleDown();

        for (String name : List.of(id + ".#", id + "." + topic + ".*", "g." + topic + ".#")) {
            assertThat(addressesAtThePeer(name)).as(name).containsExactly(topic + ".b", topic + ".a", topic + ".b");
        }
        assertThat(addressesAtThePeer(id + "." + topic + ".a")).containsExactly(topic + ".a");
    }

    @Test
    void oneThatAnOperatorHasMovedToAWildcardIsSetAside() throws Exception {
        useANewPair();
        BareClient device = connect(home, false);
        assertThat(device.subscribe("other/#")).isTrue();
        assertThat(device.subscribe(topic)).isTrue();
        leave(device);
        publish(home, "moved");
        Binding wildcard = home.server().getPostOffice().getBinding(SimpleString.of(id + ".other.#"));
        home.server().locateQueue(id + "." + topic).moveReferences(null, wildcard.getAddress(), wildcard);
        publish(home, "backlog");
        scaleDown();

        assertThat(addressesAtThePeer(RetiredQueues.UNDELIVERED.toString())).hasSize(1);
        assertThat(addressesAtThePeer(id + "." + topic)).containsExactly(topic);
    }

    private List<String> addressesAtThePeer(String queue) {
        List<String> addresses = new ArrayList<>();
        Queue brought = away.server().locateQueue(queue);
        if (brought != null) {
            brought.flushExecutor();
            try (var all = brought.browserIterator()) {
                all.forEachRemaining(each -> addresses.add(each.getMessage().getAddress()));
            }
        }
        return addresses;
    }

    @Test
    void aScaleDownGoesOnThoughADeviceSubscribesAtThePeerJustBeforeItMakesTheQueue() throws Exception {
        useANewPair();
        leaveABacklog(topic);
        BareClient device = connect(away, false);
        awaitRetirement();
        CompletableFuture<Boolean> isAsked = new CompletableFuture<>();
        CompletableFuture<Boolean> hasSubscribed = new CompletableFuture<>();
        // The peer has answered that there is no such queue, and has yet to read the next packet.
        away.server().registerBrokerPlugin(new ActiveMQServerMessagePlugin() {
            @Override
            public void afterSend(
                    ServerSession session,
                    Transaction open,
                    Message message,
                    boolean direct,
                    boolean noAutoCreate,
                    RoutingStatus result) {
                if (("queue." + id + "." + topic)
                        .equals(message.getStringProperty(ManagementHelper.HDR_RESOURCE_NAME))) {
                    isAsked.complete(true);
                    hasSubscribed.join();
                }
            }
        });
        var stop = new FutureTask<>(() -> {
            scaleDown();
            return true;
        });
        new Thread(stop).start();
        try {
            assertThat(isAsked).succeedsWithin(Fleet.PATIENCE);
            subscribe(device, topic);
        } finally {
            hasSubscribed.complete(true);
        }
        stop.get();

        publish(away, "new");
        assertThat(device.receive()).isEqualTo("backlog");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQueueOfThePeersOlderSessionGoesOnForTheBroughtOne(boolean restarts) throws Exception {
        useANewPair();
        leaveASessionOnEach();
        sendPastTheFilter("backlog");
        scaleDownAndForget();
        auditAtHome();
        if (restarts) {
            home.server().stop();
            home.server().start();
        }
        publish(home, "meanwhile");

        BareClient device = connect(home, false);
        subscribe(device, topic);
        publish(home, "new");
        for (String text : List.of("backlog", "meanwhile", "new")) {
            assertThat(device.receive()).isEqualTo(text);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void itOutlastsThatOneThoughTheDeviceHasMovedOn(boolean makesACleanStart) throws Exception {
        useANewPair();
        MoveTimes times = leaveASessionOnEach();
        sendPastTheFilter("backlog");
        awaitAProbe(times);
        leave(connect(separate.get(0), false));
        awaitRetirement();
        scaleDownAndForget();
        auditAtHome();
        StoredSession.of(home.server(), id).orElseThrow().state().setClientSessionExpiryInterval(1);
        await(() -> {
            MQTTStateManager.getInstance(home.server()).scanSessions();
            return StoredSession.of(home.server(), id).isEmpty();
        });
        home.server().stop();
        home.server().start();

        assertThat(queues()).hasSize(1);
        if (makesACleanStart) {
            leave(fleet.device(separate.get(0), id, "office"));
            await(() -> queues().isEmpty());
            assertThat(undelivered()).isEmpty();
        } else {
            assertThat(firstAfterSubscribingAtHome()).isEqualTo("backlog");
        }
    }

    /** The home's is the later. */
    private MoveTimes leaveASessionOnEach() throws IOException {
        BareClient device = connect(away, false);
        assertThat(device.subscribe(topic)).isTrue();
        leave(device);
        MoveTimes times = leaveABacklog(topic, List.of());
        await(() -> isShut(away.server().locateQueue(id + "." + topic).getFilter()));
        return times;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aMessageThatComesLateAfterAScaleDownIsSetAside(boolean hasOwnQueue) throws Exception {
        useANewPair();
        if (hasOwnQueue) {
            BareClient device = connect(away, false);
            assertThat(device.subscribe(topic)).isTrue();
            leave(device);
        }
        BareClient device = connect(home, false);
        assertThat(device.subscribe(topic)).isTrue();
        MoveTimes times = storeOfTheDevice().shelf.moves();
        leave(device);
        sendPastTheFilter("backlog");
        awaitAProbe(times);
        leave(connect(separate.get(0), false));
        awaitRetirement();
        scaleDownAndForget();
        sendPastTheFilter("late");

        BareClient back = connect(home, false);
        subscribe(back, topic);
        publish(home, "new");
        assertThat(List.of(back.receive(), back.receive())).containsExactly("backlog", "new");
        assertThat(awaitUndelivered()).containsExactly("late");
    }

    /** As does a peer that has not heard of the queue's retirement. */
    private void sendPastTheFilter(String text) throws Exception {
        ActiveMQServer server = home.server();
        CoreMessage message = new CoreMessage(server.getStorageManager().generateID(), 64);
        message.setAddress(topic).setDurable(true).getBodyBuffer().writeBytes(text.getBytes(UTF_8));
        Queue queue = server.locateQueue(id + "." + topic);
        long before = queue.getMessagesAdded();
        MQTTUtil.sendMessageDirectlyToQueue(server.getStorageManager(), server.getPostOffice(), message, queue, null);
        await(() -> queue.getMessagesAdded() > before);
    }

    @Test
    void aQueueThatTheLastReleaseShutBeforeAFilterOfItsOwnIsSetAside() throws Exception {
        useANewPair();
        leaveABacklog(topic);
        queues().get(0).setFilter(FilterImpl.createFilter("FALSE AND level IS NULL"));
        scaleDownAndForget();

        BareClient device = connect(home, false);
        subscribe(device, topic);
        assertThat(queues()).extracting(Queue::getFilter).noneMatch(MovingDevice::isShut);
        publish(home, "new");
        assertThat(device.receive()).isEqualTo("new");
        assertThat(awaitUndelivered()).containsExactly("backlog");
    }

    /** The peer is then the home. */
    private void scaleDownAndForget() throws Exception {
        String leaving = nameOf(home);
        scaleDown();
        home = away;
        BroughtSessions brought = storeAtHome().shelf.brought();
        await(() -> brought.has(id)
                || queues().stream()
                        .anyMatch(own -> !QueueGates.isMadeByAPeer(home.server(), own.getQueueConfiguration())));
        await(this::isOnRecord);
        assertThat(fleet.db
                        .get("fleet_sessions", with("client", ""))
                        .map(row -> row.getString("current"))
                        .orElse(""))
                .as("the brokers that are listing their sessions")
                .doesNotContain(nameOf(home));
        var unused = new SessionStores(fleet.db, "fleet").forget(leaving);
    }

    private static String nameOf(Artemis broker) {
        return broker.server().getConfiguration().getName();
    }

    private void useANewPair() throws Exception {
        List<Artemis> pair = fleet.startPair("leaving" + id, "staying" + id);
        home = pair.get(0);
        away = pair.get(1);
    }

    private void scaleDown() throws Exception {
        scaleDown(home, away);
    }

    private static void scaleDown(Artemis leaving, Artemis staying) throws Exception {
        leaving.server().getActiveMQServerControl().scaleDown("peer" + staying.port());
        await(() -> leaving.server().getState() == ActiveMQServer.SERVER_STATE.STOPPED);
    }

    @Test
    void aCopyThatTheLastReleaseStoredShutIsSetAside() throws Exception {
        home.server().stop();
        ActiveMQServer plain = fleet.startWithoutThePlugin(home);
        plain.createQueue(QueueConfiguration.of(id + "." + topic)
                .setAddress(topic)
                .setRoutingType(RoutingType.MULTICAST)
                .setUser(plain.getConfiguration().getClusterUser())
                .setFilterString("FALSE AND NOT ((AMQAddress = 'activemq.management'))"));
        plain.stop();
        home.server().start();

        BareClient device = connect(home, false);
        assertThat(device.subscribe(topic)).isTrue();
        assertThat(queues()).extracting(Queue::getFilter).noneMatch(MovingDevice::isShut);
        publish(home, "new");
        assertThat(device.receive()).isEqualTo("new");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSelectorThatBeginsLikeAGateIsLeftAlone(boolean isScaledDown) throws Exception {
        useANewPair();
        String selector = "FALSE AND level = 'low' OR level IS NULL";
        String name = id + "." + topic;
        try (ClientSession office = fleet.session(home, "office")) {
            office.createQueue(QueueConfiguration.of(name)
                    .setAddress(topic)
                    .setRoutingType(RoutingType.MULTICAST)
                    .setFilterString(selector));
        }
        publish(home, "before");
        if (isScaledDown) {
            scaleDown();
            home = away;
        }
        home.server().stop();
        home.server().start();
        publish(home, "after");

        assertThat(queues()).singleElement().satisfies(queue -> {
            assertThat(queue.getFilter().getFilterString().toString()).isEqualTo(selector);
            await(() -> queue.getMessageCount() == 2);
        });
    }

    @ParameterizedTest
    @ValueSource(longs = {-1, 600_000})
    void aGracefulStopServesQos2AndLeavesItsReceipts(long timeoutMillis) throws Exception {
        home = fleet.startBroker("graceful" + id);
        BareClient reader = fleet.device(home, "r" + id, "office");
        assertThat(reader.subscribe(topic)).isTrue();
        try (reader;
                BareClient device = connect(home, false)) {
            beginAGracefulStop(timeoutMillis);
            device.send(ofQos2("last")).await(MqttMessageType.PUBREC);
            assertThat(reader.receive()).isEqualTo("last");
        }
        await(() -> !home.server().isActive());

        assertThat(firstAfterRepeating("last", away)).isEqualTo("end");
    }

    @Test
    void andSoDoesOneThatRunsOutOfTime() throws Exception {
        home = fleet.startBroker("hurried" + id);
        connect(home, false).send(ofQos2("last")).await(MqttMessageType.PUBREC);
        beginAGracefulStop(OpenExchanges.LAST_MILLIS + 500);
        await(() -> !home.server().isActive());

        assertThat(firstAfterRepeating("last", away)).isEqualTo("end");
    }

    /** Returns once Artemis waits for its clients. */
    private void beginAGracefulStop(long timeoutMillis) {
        ActiveMQServer server = home.server();
        server.getConfiguration().setGracefulShutdownEnabled(true).setGracefulShutdownTimeout(timeoutMillis);
        var peers = server.getClusterManager();
        new Thread(new FutureTask<>(() -> {
                    server.stop();
                    return true;
                }))
                .start();
        await(() -> !peers.isStarted());
    }

    /** What a reader gets first, if the device sends its message again and another sends "end". */
    private String firstAfterRepeating(String text, Artemis broker) throws IOException {
        BareClient reader = fleet.device(broker, "r" + id, "office");
        assertThat(reader.subscribe(topic)).isTrue();
        connect(broker, false).send(ofQos2(text, true)).await(MqttMessageType.PUBREC);
        publish(broker, "end");
        return reader.receive();
    }

    @Test
    void anAuditThatMeetsAStopErasesNoRecord() throws Exception {
        BareClient device = connect(home, false);
        Store store = storeOfTheDevice();
        leave(device);
        await(() -> !store.ids.has(id));
        ActiveMQServer server = home.server();
        ActivateCallback lateAudit = new ActivateCallback() {
            @Override
            public void preDeActivate() {
                // Artemis does this a moment later, in no fixed order with a plugin's callbacks.
                MQTTStateManager.removeInstance(server);
                var unused = catchThrowable(store.auditor::auditOnce);
            }
        };
        server.registerActivateCallback(lateAudit);
        server.stop();
        server.unregisterActivateCallback(lateAudit);
        boolean isOnRecord = isOnRecord();
        server.start();

        assertThat(isOnRecord).isTrue();
        connect(home, true);
    }

    @Test
    void aBrokerThatIsNotActiveAnswersNobody() {
        ActiveMQServer backup =
                ActiveMQServers.newActiveMQServer(new ConfigurationImpl().setJMXManagementEnabled(false), false);
        TwinlogPlugin plugin = new TwinlogPlugin();
        plugin.init(Map.of("connect", String.join(",", fleet.cluster.seatAddresses()), "tables", "spare"));
        plugin.registered(backup);
        try {
            Store store = TwinlogPlugin.storeOf("spare", null).orElseThrow();
            await(() ->
                    store.broker.ready().handle((ready, error) -> error == null).join());

            assertThat(new Inquiries(fleet.db, "spare").ask(id, null)).isEmpty();
        } finally {
            plugin.unregistered(backup);
        }
    }

    @Test
    void aNumberEndsWithItsSession() throws Exception {
        leaveANumberOpenWithNoSubscription();
        home.server().stop();
        home.server().start();
        BareClient reader = fleet.device(home, "r" + id, "office");
        assertThat(reader.subscribe(topic)).isTrue();

        connect(home, false).send(ofQos2("second")).await(MqttMessageType.PUBREC);
        publish(home, "end");
        assertThat(reader.receive()).isEqualTo("second");
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void butItsRepeatIsStillKnown(boolean crashes, boolean moves) throws Exception {
        leaveANumberOpenWithNoSubscription();
        if (crashes) {
            fleet.crash(home);
            // A dead broker leaves none.
            Steps erase = new Steps();
            erase.update("fleet_sessions", with("client", id).and("receipts", ""));
            fleet.db.run(erase);
        } else {
            home.server().stop();
        }
        home.server().start();
        auditAtHome();

        assertThat(firstAfterRepeating("first", moves ? away : home)).isEqualTo("end");
    }

    @Test
    void thoughNotOnceItsDeviceHasReleasedItElsewhere() throws Exception {
        leaveANumberOpenWithNoSubscription();
        home.server().stop();
        home.server().start();
        BareClient device = connect(away, false);
        device.send(new MqttMessage(
                        new MqttFixedHeader(MqttMessageType.PUBREL, false, MqttQoS.AT_LEAST_ONCE, false, 0),
                        MqttMessageIdVariableHeader.from(1)))
                .await(MqttMessageType.PUBCOMP);
        leave(device);

        assertThat(firstAfterRepeating("first", home)).isEqualTo("first");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void andItEndsWhenItsDeviceConnectsElsewhere(boolean startsClean) throws Exception {
        leaveANumberOpenWithNoSubscription();
        home.server().stop();
        home.server().start();
        auditAtHome();

        leave(startsClean ? fleet.device(away, id, "office") : connect(away, false));
        await(() -> !StoredSession.hasExchanges(home.server(), id));
    }

    @Test
    void orWhenItsSessionWouldHaveExpired() throws Exception {
        MqttProperties aSecond = new MqttProperties();
        aSecond.add(new MqttProperties.IntegerProperty(MqttPropertyType.SESSION_EXPIRY_INTERVAL.value(), 1));
        leaveANumberOpen(fleet.opened(
                BareClient.admitted(home.port(), lasting().properties(aSecond).build())));
        SessionExpiries expiries = storeAtHome().shelf.expiries();
        // It says so only once the interval is in the journal.
        await(() -> expiries.hasExpired(id));
        fleet.crash(home);
        home.server().start();

        auditUntil(() -> !isOnRecord());
    }

    /** For the home. The row may also name a broker of another test, which was stopped before it had listed its sessions. */
    private boolean isOnRecord() {
        return fleet.db
                .get("fleet_sessions", with("client", id))
                .filter(row -> List.of(row.getString("current").split(",")).contains(nameOf(home)))
                .isPresent();
    }

    private void auditUntil(BooleanSupplier holds) throws Exception {
        SessionAuditor auditor = storeAtHome().auditor;
        await(() -> catchThrowable(auditor::auditOnce) == null && holds.getAsBoolean());
    }

    private void auditAtHome() throws Exception {
        var unused = storeAtHome().auditor.auditOnce();
    }

    private Store storeAtHome() throws IOException {
        String clientId = "a" + UUID.randomUUID();
        fleet.device(home, clientId, "office");
        var client = MQTTStateManager.getInstance(home.server()).getConnectedClient(clientId);
        return TwinlogPlugin.storeOf("fleet", client).orElseThrow();
    }

    /** Artemis does not load such a session at its next start. */
    private void leaveANumberOpenWithNoSubscription() throws IOException {
        leaveANumberOpen(connect(home, false));
    }

    private void leaveANumberOpen(BareClient device) throws IOException {
        assertThat(device.subscribe(topic)).isTrue();
        device.send(MqttMessageBuilders.unsubscribe()
                .messageId(3)
                .addTopicFilter(topic)
                .build());
        device.await(MqttMessageType.UNSUBACK);
        device.send(ofQos2("first")).await(MqttMessageType.PUBREC);
    }

    private MqttMessage ofQos2(String text) {
        return ofQos2(text, false);
    }

    private MqttMessage ofQos2(String text, boolean isDup) {
        return new MqttPublishMessage(
                new MqttFixedHeader(MqttMessageType.PUBLISH, isDup, MqttQoS.EXACTLY_ONCE, false, 0),
                new MqttPublishVariableHeader(topic, 1),
                Unpooled.copiedBuffer(text, UTF_8));
    }

    @Test
    void aDeviceThatIsBackBeforeTheNewsOfItsMoveGetsItsBacklog() throws Exception {
        home = fleet.startBroker("slow" + id);
        BareClient first = connect(home, false);
        Store store = storeOfTheDevice();
        assertThat(first.subscribe(topic)).isTrue();
        leave(first);
        publish(home, "backlog");
        awaitAProbe(store.shelf.moves());
        // The thread that retires sessions has yet to get to this one, as among thousands.
        store.follower.interrupt();
        store.follower.join();
        leave(connect(away, false));
        store.shelf.moves().forget(id);

        BareClient device = connect(home, false);
        subscribe(device, topic);
        publish(home, "end");
        assertThat(device.receive()).isEqualTo("backlog");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aHeldWillIsDroppedIfItsDeviceCameAndWentWhileItsBrokerWasDown(boolean startsClean) throws Exception {
        MqttProperties inAnHour = new MqttProperties();
        inAnHour.add(new MqttProperties.IntegerProperty(MqttPropertyType.WILL_DELAY_INTERVAL.value(), 3600));
        leave(BareClient.admitted(
                home.port(),
                lasting()
                        .willFlag(true)
                        .willRetain(true)
                        .willQoS(MqttQoS.AT_LEAST_ONCE)
                        .willTopic(topic)
                        .willMessage("gone".getBytes(UTF_8))
                        .willProperties(inAnHour)
                        .build()));
        fleet.cluster.pause("n1");
        try {
            // The end of a session makes its will due.
            StoredSession.of(home.server(), id).orElseThrow().discard();
            assertThat(holdsAWill()).isTrue();
        } finally {
            fleet.stopAndEndOutage(home);
        }
        leave(
                startsClean
                        ? fleet.device(away, id, "office")
                        : BareClient.admitted(away.port(), lasting().build()));
        home.server().start();
        await(() -> !holdsAWill());

        assertThat(firstMessageAtHome()).isEqualTo("end");
    }

    private boolean holdsAWill() {
        return home.server()
                .getStorageManager()
                .getPersistedKeyValuePairs("twinlog.wills")
                .containsKey(id);
    }

    private String firstMessageAtHome() throws IOException {
        BareClient reader = fleet.device(home, "r" + id, "office");
        subscribe(reader, topic);
        publish(home, "end");
        return reader.receive();
    }
}
