package io.twinlog.artemis;

import static io.twinlog.artemis.Fleet.await;
import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.twinlog.artemis.Fleet.Artemis;
import io.twinlog.protocol.Value;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQNotConnectedException;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.core.postoffice.Binding;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.cluster.RemoteQueueBinding;
import org.apache.activemq.artemis.core.server.plugin.ActiveMQServerPlugin;
import org.apache.activemq.artemis.core.settings.impl.AddressSettings;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The queues that a device has left behind, through restarts, broken links and paging, and in groups. */
class RetiredQueuesTest extends MovingDevice {
    @Test
    void aPeerThatMissedAQueuesReturnToUseSendsToItAgain() throws Exception {
        use(Brokers.CLUSTERED);
        leaveABacklog(topic);
        connect(away, false);
        await(() -> isShut(seenFrom(away).getFilter()));

        whileThePeerIsCutOff(() -> {
            BareClient back = connect(home, false);
            subscribe(back, topic);
            assertThat(back.receive()).isEqualTo("backlog");
            leave(back);
        });
        awaitNews(away);

        await(() -> !isShut(seenFrom(away).getFilter()));
        publish(away, "from a peer");
        assertThat(connect(home, true).receive()).isEqualTo("from a peer");
    }

    @Test
    void oneThatMissedItsRetirementStopsAndWhatItHasSentIsSetAside() throws Exception {
        use(Brokers.CLUSTERED);
        leaveABacklog(topic);
        awaitNews(away);
        whileThePeerIsCutOff(() -> {
            connect(away, false);
            awaitRetirement();
            publish(away, "unwanted");
        });
        await(() -> queues().get(0).getMessageCount() == 2);
        await(() -> isShut(seenFrom(away).getFilter()));
        home.server().stop();
        home.server().start();

        assertThatTheBacklogIsAll(topic);
        assertThat(awaitUndelivered()).containsExactly("unwanted");
    }

    @Test
    void aDeviceGetsItsBacklogAndTheMessagesOfDistantBrokers() throws Exception {
        List<Artemis> chain = fleet.startChain("near", "between", "far");
        home = chain.get(0);
        away = chain.get(2);
        leaveABacklog(topic);
        awaitNews(away);
        connect(away, false);
        awaitRetirement();
        publish(away, "unwanted");
        await(() -> queues().get(0).getMessageCount() == 2);
        home.server().stop();
        home.server().start();
        for (Artemis joiner : chain.subList(1, 3)) {
            joiner.server().stop();
            joiner.server().start();
        }
        awaitNews(away);

        BareClient back = assertThatTheBacklogIsAll(topic);
        publish(away, "from afar");
        assertThat(back.receive()).isEqualTo("from afar");
        assertThat(awaitUndelivered()).containsExactly("unwanted");
        for (Artemis broker : chain) {
            broker.server().stop();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aPagedBacklogOutlastsARestart(boolean isAskedFor) throws Exception {
        AddressSettings paging = new AddressSettings()
                .setMaxSizeMessages(1)
                .setMaxReadPageMessages(2)
                .setPrefetchPageMessages(2);
        home.server().getConfiguration().addAddressSetting(topic, paging);
        home.server().getAddressSettingsRepository().addMatch(topic, paging);
        List<String> texts = IntStream.range(0, 20).mapToObj(Integer::toString).toList();
        leaveABacklog(topic, texts);
        assertThat(QueueTraffic.mayHavePages(queues().get(0))).isTrue();
        connect(away, false);
        awaitRetirement();
        home.server().stop();
        home.server().start();

        BareClient back = connect(home, false);
        if (isAskedFor) {
            subscribe(back, topic);
            for (String text : texts) {
                assertThat(back.receive()).isEqualTo(text);
            }
        }
        leave(back);
        await(() -> isAskedFor || undelivered().size() >= texts.size());
        assertThat(undelivered()).containsExactlyElementsOf(isAskedFor ? List.of() : texts);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aMessageThatTheDeviceMayHaveGotComesAgainOnlyAtQos1(int qos) throws Exception {
        BareClient first = connect(home, false)
                .send(MqttMessageBuilders.subscribe()
                        .messageId(2)
                        .addSubscription(MqttQoS.valueOf(qos), topic)
                        .build());
        first.await(MqttMessageType.SUBACK);
        fleet.device(home, "s" + id, "office")
                .send(MqttMessageBuilders.publish()
                        .topicName(topic)
                        .qos(MqttQoS.EXACTLY_ONCE)
                        .messageId(1)
                        .payload(Unpooled.copiedBuffer("order", UTF_8))
                        .build());
        assertThat(first.receive()).isEqualTo("order");
        awaitAProbe(storeOfTheDevice().shelf.moves());
        connect(away, false);
        awaitRetirement();

        BareClient back = connect(home, false);
        subscribe(back, topic);
        publish(home, "new");
        assertThat(back.receive()).isEqualTo(qos == 1 ? "order" : "new");
        await(() -> qos == 1 || !undelivered().isEmpty());
        assertThat(undelivered()).isEqualTo(qos == 1 ? List.of() : List.of("order"));
    }

    @Test
    void aBrokerWithoutThePluginQueuesForTheSessionThatItResumes() throws Exception {
        leaveABacklog(topic);
        connect(away, false);
        awaitRetirement();
        home.server().stop();
        ActiveMQServer plain = fleet.startWithoutThePlugin(home);
        try {
            publish(home, "new");
            assertThat(QueueTraffic.countWithArrivals(plain.locateQueue(id + "." + topic)))
                    .isEqualTo(2);
        } finally {
            plain.stop();
            home.server().start();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aGroupWhoseMembersHaveAllMovedKeepsOnlyItsBacklog(boolean firstStartsClean) throws Exception {
        String group = "$share/crew/" + topic;
        String other = "o" + id;
        try (BareClient colleague = visit(other, home)) {
            assertThat(colleague.subscribe(group)).isTrue();
            colleague.hangUp();
        }
        await(() -> queues().get(0).getConsumerCount() == 0);
        leaveABacklog(group);
        visit(other, away);
        connect(away, false);
        awaitRetirement();
        publish(home, "unwanted");

        (firstStartsClean ? fleet.device(home, other, "office") : visit(other, home)).close();
        awaitAbsence(other);
        assertThatTheBacklogIsAll(group);
        assertThat(undelivered()).isEmpty();
    }

    @Test
    void whatCameOutOfTouchWithTwinlogIsSetAsideAfterARestartToo() throws Exception {
        leaveABacklog(topic);
        BareClient sender = fleet.device(home, "s" + id, "office");
        fleet.cluster.pause("n1");
        try {
            await(() -> !home.server()
                    .getStorageManager()
                    .getPersistedKeyValuePairs("twinlog.silence")
                    .isEmpty());
            assertThat(sender.publish(topic, "in doubt")).isTrue();
        } finally {
            fleet.stopAndEndOutage(home);
        }
        connect(away, false);
        home.server().start();

        assertThatTheBacklogIsAll(topic);
        assertThat(awaitUndelivered()).containsExactly("in doubt");
    }

    @Test
    void aBacklogOutlastsAReturnToABrokerOfTheLastRelease() throws Exception {
        MoveTimes times = leaveABacklog(topic);
        visitAsInTheLastRelease();
        await(() -> times.hasNewsOf(id));
        publish(home, "unwanted");

        assertThatTheBacklogIsAll(topic);
        assertThat(awaitUndelivered()).containsExactly("unwanted");
    }

    @Test
    void aSessionOnThatBrokerOutlastsItsUpgrade() throws Exception {
        leave(connect(home, false));
        leave(connect(away, false));
        away.server().stop();
        visitAsInTheLastRelease();
        away.server().start();

        connect(away, true);
    }

    /** Writes the row as a plugin of 0.7.0 does on the other broker. */
    private void visitAsInTheLastRelease() {
        fleet.db.transact(tx -> tx.update(
                "fleet_sessions",
                with("client", id)
                        .and("current", "north,south")
                        .and("stamped", "north")
                        .and("last", Value.NULL)));
    }

    private BareClient assertThatTheBacklogIsAll(String filter) throws IOException {
        BareClient back = connect(home, false);
        subscribe(back, filter);
        publish(home, "new");
        assertThat(List.of(back.receive(), back.receive())).containsExactly("backlog", "new");
        return back;
    }

    private BareClient visit(String clientId, Artemis broker) throws IOException {
        return fleet.opened(
                BareClient.admitted(broker.port(), lasting().clientId(clientId).build()));
    }

    private Binding seenFrom(Artemis peer) {
        await(() -> peer.queuesKnownAs(id + "." + topic) > 0);
        return peer.server()
                .getPostOffice()
                .getAllBindings()
                .filter(any -> any instanceof RemoteQueueBinding
                        && any.getAddress().toString().equals(topic))
                .findAny()
                .orElseThrow();
    }

    /** Until the peer has heard all that has happened at home. The first mark may be anywhere in a listing. */
    private void awaitNews(Artemis peer) throws Exception {
        for (int i = 0; i < 2; i++) {
            String mark = UUID.randomUUID().toString();
            home.server().createQueue(QueueConfiguration.of(mark));
            await(() -> peer.queuesKnownAs(mark) == 1);
        }
    }

    /** After a broken link or a crash, a peer keeps what it knew of the queues. After a stop it does not. */
    private void whileThePeerIsCutOff(BrokerTask meanwhile) throws Exception {
        ActiveMQServerPlugin refusal = refusingPeers();
        home.server().registerBrokerPlugin(refusal);
        try {
            home.server().getSessions().stream()
                    .filter(session -> "brokers".equals(session.getUsername()))
                    .forEach(session -> session.getRemotingConnection().fail(new ActiveMQNotConnectedException()));
            await(() -> !seenFrom(away).isConnected());
            meanwhile.run();
        } finally {
            home.server().unRegisterBrokerPlugin(refusal);
        }
    }

    /** A peer gets its news through a queue that it makes as it joins. */
    private static ActiveMQServerPlugin refusingPeers() {
        return new ActiveMQServerPlugin() {
            @Override
            public void beforeCreateQueue(QueueConfiguration queue) throws ActiveMQException {
                if (queue.getName().toString().startsWith("notif.")) {
                    throw new ActiveMQNotConnectedException();
                }
            }
        };
    }
}
