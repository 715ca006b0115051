package io.twinlog.artemis;

import static io.twinlog.artemis.Fleet.await;
import static io.twinlog.artemis.Fleet.delete;
import static io.twinlog.artemis.Fleet.patiently;
import static io.twinlog.client.Columns.with;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.twinlog.artemis.Fleet.Artemis;
import io.twinlog.artemis.Fleet.Commits;
import io.twinlog.bugs.KnownBug;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;
import java.util.stream.Stream;
import javax.transaction.xa.XAResource;
import javax.transaction.xa.Xid;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQNotConnectedException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.api.core.client.ClientConsumer;
import org.apache.activemq.artemis.api.core.client.ClientProducer;
import org.apache.activemq.artemis.api.core.client.ClientSession;
import org.apache.activemq.artemis.core.client.impl.ClientSessionFactoryImpl;
import org.apache.activemq.artemis.core.client.impl.ClientSessionInternal;
import org.apache.activemq.artemis.core.remoting.impl.netty.NettyConnection;
import org.apache.activemq.artemis.core.security.Role;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.RoutingContext;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.core.server.plugin.ActiveMQServerMessagePlugin;
import org.apache.activemq.artemis.core.transaction.Transaction;
import org.apache.activemq.artemis.core.transaction.impl.XidImpl;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one real broker does to its queues when they are declared or deleted on another. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SharedQueuesTest {
    private static Fleet fleet;
    private static Artemis east;
    private static Artemis west;
    private static ClientSession operator;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        fleet = new Fleet(folder);
        east = fleet.startBroker("east");
        west = fleet.startBroker("west");
        operator = fleet.session(east, "office");
    }

    @AfterAll
    static void stop() throws Exception {
        fleet.stop();
    }

    @Test
    void pagedMessagesStayAlthoughTheirCountIsZero() throws Exception {
        share(anycast("jobs.paged"));
        Queue paged = west.server().locateQueue("jobs.paged");
        paged.getPagingStore().startPaging();
        send(fleet.session(west, "office"), "jobs.paged");
        await(() -> paged.getMessageCount() == 1);
        // As after a crash, until Artemis has counted the pages again.
        paged.getPageSubscription().getCounter().increment(null, -1, 0);

        delete(operator, "jobs.paged");
        awaitWest();

        take("jobs.paged");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void anOpenTransactionKeepsTheQueueThatIsDeclaredElsewhere(boolean isDurable) throws Exception {
        String name = "jobs.open." + isDurable;
        ClientSession batch = fleet.session(west, "office", Commits.ON_DEMAND);
        batch.createQueue(anycast(name).setAutoCreated(true).setDurable(isDurable));
        send(batch, name);
        batch.queueQuery(SimpleString.of(name));

        share(anycast(name));
        batch.commit();

        take(name);
        awaitOnWest(name, queue -> queue.isDurable() && !queue.isAutoCreated() && !queue.isAutoDelete());
    }

    @Test
    void aPreparedSendKeepsADeletedQueueThroughARestart() throws Exception {
        share(anycast("jobs.prepared"));
        Xid xid = new XidImpl(new byte[] {1}, 1, new byte[] {2});
        ClientSession sender = fleet.session(west, "office", Commits.BY_XA);
        sender.start(xid, XAResource.TMNOFLAGS);
        send(sender, "jobs.prepared");
        sender.end(xid, XAResource.TMSUCCESS);
        sender.prepare(xid);

        west.server().stop();
        delete(operator, "jobs.prepared");
        west.server().start();
        awaitWest();
        fleet.session(west, "office", Commits.BY_XA).commit(xid, false);

        take("jobs.prepared");
        await(() -> west.server().locateQueue("jobs.prepared") == null);
    }

    @Test
    void noAcknowledgedSendIsLostToAReplacementAtTheSameMoment() throws Exception {
        ClientSession sender = fleet.session(west, "office");
        Random random = new Random(1);
        List<String> acknowledged = new ArrayList<>();
        for (int i = 0; i < 200; i++) {
            String name = "jobs.race." + i;
            QueueConfiguration queue = anycast(name).setRoutingType(RoutingType.values()[i % 2]);
            Queue old = west.server().createQueue(queue.setAutoCreated(true).setDurable(false));
            String definition = old.getQueueConfiguration()
                    .setId(null)
                    .setAutoCreated(false)
                    .setDurable(true)
                    .toJSON();
            fleet.db.put("fleet_queues", with("name", name).and("definition", definition));
            LockSupport.parkNanos(random.nextInt(2_000_000));
            if (i % 50 == 0) {
                awaitOnWest(name, Queue::isDurable);
            }
            try {
                send(sender, name);
                acknowledged.add(name);
            } catch (ActiveMQException refusal) {
                assertThat(refusal).hasMessageContaining("replaced");
            }
        }
        awaitWest();

        assertThat(acknowledged).isNotEmpty();
        for (String name : acknowledged) {
            awaitOnWest(name, queue -> queue.getMessageCount() == 1);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewSubscriberOverrulesAnOldDeletion(boolean inAnOutage) throws Exception {
        String name = "billing." + inAnOutage;
        share(QueueConfiguration.of(name).setAddress("jobs." + name).setRoutingType(RoutingType.MULTICAST));
        ClientSession subscriber = fleet.session(west, "office");
        send(subscriber, "jobs." + name);
        delete(operator, name);
        awaitWest();

        if (inAnOutage) {
            fleet.cluster.pause("n1");
        }
        try {
            take(subscriber, name);
        } finally {
            fleet.cluster.resume("n1");
        }

        await(() -> east.server().locateQueue(name) != null);
        send(subscriber, "jobs." + name);
        take(subscriber, name);
    }

    @Test
    void aBrokerThatStartedInAnOutageAcknowledgesNoDeletion() throws Exception {
        share(anycast("jobs.kept"));
        west.server().stop();
        fleet.cluster.kill("n1");
        try {
            west.server().start();
            assertThatThrownBy(() -> west.server().destroyQueue(SimpleString.of("jobs.kept")))
                    .hasMessageContaining("Twinlog");
        } finally {
            fleet.cluster.start("n1");
        }
        awaitWest();
    }

    @Test
    void aQueueThatEndsWithItsAddressEndsEverywhere() throws Exception {
        share(anycast("jobs.forced"));

        patiently(() -> {
            east.server().removeAddressInfo(SimpleString.of("jobs.forced"), null, true);
            return true;
        });

        await(() -> west.server().locateQueue("jobs.forced") == null);
    }

    @Test
    void anUpdateAndAnAdoptionOutlastARestart() throws Exception {
        west.server().createQueue(anycast("jobs.adopted").setAutoCreated(true).setAutoDelete(true));
        send(fleet.session(west, "office"), "jobs.adopted");
        share(anycast("jobs.adopted").setMaxConsumers(2));
        share(anycast("jobs.updated"));
        west.server().updateQueue(anycast("jobs.updated").setFilterString("size = 2"));

        west.server().stop();
        west.server().start();
        awaitWest();

        assertThat(west.server().locateQueue("jobs.updated").getFilter()).isNotNull();
        awaitOnWest("jobs.adopted", queue -> !queue.isAutoDelete() && queue.getMaxConsumers() == 2);
        take("jobs.adopted");
    }

    @Test
    void anMqttClientThatLeavesFreesItsExclusiveQueue() throws Exception {
        patiently(() -> east.server().createQueue(anycast("jobs.mine").setExclusive(true), true));
        BareClient worker = fleet.device(east, "worker", "office");
        while (!worker.subscribe("jobs/mine")) {
            Thread.sleep(100);
        }
        assertThat(fleet.db.get("fleet_queue_clients", with("id", "jobs.mine"))).isPresent();

        worker.close();

        await(() -> fleet.db.get("fleet_queue_clients", with("id", "jobs.mine")).isEmpty());
    }

    @Test
    void anOldDeletionLeavesTheQueueOfAnMqttSubscription() throws Exception {
        try (BareClient sleeper = BareClient.admitted(
                west.port(),
                MqttMessageBuilders.connect()
                        .clientId("sleeper")
                        .username("office")
                        .password(new byte[] {'k', 'e', 'y'})
                        .build())) {
            assertThat(sleeper.subscribe("jobs")).isTrue();
        }
        awaitOnWest("sleeper.jobs", queue -> queue.getConsumerCount() == 0);

        fleet.db.put("fleet_queues", with("name", "sleeper.jobs"));
        awaitWest();

        assertThat(west.server().locateQueue("sleeper.jobs")).isNotNull();
    }

    @Test
    void aBackupDoesNotWaitForTheOwnersOfItsPrimary() throws Exception {
        patiently(() -> west.server().createQueue(anycast("jobs.failover").setExclusive(true), true));
        fleet.db.put(
                "fleet_queue_clients",
                with("id", "jobs.failover").and("broker", "west").and("connection", "of the primary"));
        ClientSession owner = fleet.session(west, "office");

        assertThat(patiently(() -> owner.createConsumer("jobs.failover")).isClosed())
                .isFalse();
    }

    @Test
    void theQueuesOfABrokerThatScalesDownAreNotShared() throws Exception {
        Artemis target = fleet.startBroker("target");
        target.server().stop();
        target.server().getConfiguration().setClusterUser("brokers").setClusterPassword("key");
        target.server().start();
        ClientSession leaving = fleet.session(target, "brokers");

        patiently(() -> Fleet.declare(leaving, anycast("jobs.moved")));

        assertThat(fleet.db.get("fleet_queues", with("name", "jobs.moved"))).isEmpty();
        target.server().stop();
    }

    @Test
    void aQueueThatIsDeclaredAgainStopsDroppingMessagesThoughItIsInUse() throws Exception {
        share(anycast("jobs.ring").setRingSize(1L).setPurgeOnNoConsumers(true).setEnabled(false));
        fleet.session(west, "office").createConsumer("jobs.ring");

        delete(operator, "jobs.ring");
        share(anycast("jobs.ring"));

        awaitOnWest(
                "jobs.ring", queue -> queue.getRingSize() < 0 && !queue.isPurgeOnNoConsumers() && queue.isEnabled());
    }

    @Test
    void aSubscriberOfAnOutageUndoesNoLaterDeclaration() throws Exception {
        subscribeInAnOutageAndStopWest("app.orders");
        delete(operator, "app.orders");
        patiently(() ->
                Fleet.declare(operator, QueueConfiguration.of("app.orders").setAddress("jobs.new")));

        west.server().start();

        awaitOnWest("app.orders", queue -> queue.getAddress().toString().equals("jobs.new"));
    }

    @Test
    void aSubscriberOfAnOutageUndoesNoLaterDeletion() throws Exception {
        subscribeInAnOutageAndStopWest("app.ended");
        delete(operator, "app.ended");

        west.server().start();
        awaitWest();

        await(() -> west.server().locateQueue("app.ended") == null);
        assertThat(east.server().locateQueue("app.ended")).isNull();
    }

    private static void subscribeInAnOutageAndStopWest(String name) throws Exception {
        share(QueueConfiguration.of(name).setAddress("jobs.old"));
        ClientSession subscriber = fleet.session(west, "office");
        fleet.cluster.pause("n1");
        try {
            subscriber.createConsumer(name).close();
        } finally {
            fleet.stopAndEndOutage(west);
        }
    }

    @Test
    void anOwnerThatReconnectsKeepsItsQueue() throws Exception {
        ClientSession owner = fleet.session(west, "office");
        var link = (ClientSessionFactoryImpl) owner.getSessionFactory();
        link.setReconnectAttempts(5);
        patiently(() -> Fleet.declare(owner, anycast("jobs.back").setExclusive(true)));
        ClientConsumer consumer = patiently(() -> owner.createConsumer("jobs.back"));
        owner.start();
        var old = west.server()
                .getSessionByID(((ClientSessionInternal) owner).getName())
                .getRemotingConnection();
        var known = (NettyConnection) old.getTransportConnection();
        known.getNettyChannel().pipeline().addFirst(new SilentLink());

        link.getConnection().fail(new ActiveMQNotConnectedException());
        awaitOnWest("jobs.back", queue -> queue.getConsumerCount() == 2);
        send(fleet.session(west, "office"), "jobs.back");
        old.fail(new ActiveMQNotConnectedException());

        assertThat(consumer.receive(Fleet.PATIENCE.toMillis())).isNotNull();
        assertThat(link.getConnection().getTransportLocalAddress())
                .endsWith(fleet.db
                        .get("fleet_queue_clients", with("id", "jobs.back"))
                        .orElseThrow()
                        .getString("address"));
    }

    /** The broker hears nothing more of it, not even its end. */
    private static final class SilentLink extends SimpleChannelInboundHandler<Object> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, Object bytes) {}

        @Override
        public void channelInactive(ChannelHandlerContext context) {}

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {}
    }

    @Test
    void inAnArtemisClusterACopyPassesItsMessagesToTheSubscriber() throws Exception {
        List<Artemis> pair = fleet.startPair("north", "south");
        share(QueueConfiguration.of("app.news").setAddress("jobs.news"));
        await(() -> pair.stream().allMatch(broker -> broker.queuesKnownAs("app.news") == 2));

        send(fleet.session(pair.get(1), "office"), "jobs.news");

        take(fleet.session(pair.get(0), "office"), "app.news");
        for (Artemis broker : pair) {
            broker.server().stop();
        }
    }

    @Test
    void butNotIfItWouldKeepThemToo() throws Exception {
        List<Artemis> pair = fleet.startPair("upper", "lower");
        share(QueueConfiguration.of("app.kept").setAddress("jobs.kept.news").setNonDestructive(true));
        await(() -> pair.stream().allMatch(broker -> broker.queuesKnownAs("app.kept") == 2));
        send(fleet.session(pair.get(1), "office"), "jobs.kept.news");

        ClientSession reader = fleet.session(pair.get(0), "office");
        ClientConsumer consumer = reader.createConsumer("app.kept");
        reader.start();

        assertThat(consumer.receive(2000)).isNull();
        for (Artemis broker : pair) {
            broker.server().stop();
        }
    }

    @Test
    void onlyAUserThatMayDeleteAQueueReplacesIt() throws Exception {
        fleet.addUser("confined", "jobs/confined");
        fleet.addUser("roleless", "#");
        west.server()
                .getSecurityRepository()
                .addMatch(
                        "jobs.roleless",
                        Set.of(new Role(
                                "devices", true, true, true, false, true, false, false, true, true, false, false,
                                false)));
        Map<String, String> declarers =
                Map.of("jobs.pay", "confined", "jobs.roleless", "roleless", "jobs.due", "office");
        for (String name : declarers.keySet()) {
            west.server().createQueue(anycast(name).setAutoCreated(true).setAutoDelete(false));
            ClientSession declarer = fleet.session(east, declarers.get(name));
            patiently(() -> Fleet.declare(declarer, anycast(name).setAddress("jobs.confined")));
        }
        awaitWest();

        assertThat(addressOn(west, "jobs.pay")).isEqualTo("jobs.pay");
        assertThat(addressOn(west, "jobs.roleless")).isEqualTo("jobs.roleless");
        awaitOnWest("jobs.due", queue -> queue.getAddress().toString().equals("jobs.confined"));
    }

    @Test
    void aDeclarerThatAnOldPluginDidNotRecordIsNoOperator() throws Exception {
        west.server().createQueue(anycast("jobs.wage").setAutoCreated(true).setAutoDelete(false));

        fleet.db.put(
                "fleet_queues",
                with("name", "jobs.wage")
                        .and(
                                "definition",
                                anycast("jobs.wage")
                                        .setAddress("jobs.stranger")
                                        .setAutoCreateAddress(true)
                                        .toJSON()));
        awaitWest();

        assertThat(addressOn(west, "jobs.wage")).isEqualTo("jobs.wage");
    }

    @Test
    void aQueueThatArtemisDeletesWhileItIsIdleKeepsItsName() throws Exception {
        fleet.addUser("patient", "jobs/patient");
        west.server().createQueue(anycast("jobs.idle").setAutoCreated(true).setAutoDelete(false));
        ClientSession patient = fleet.session(east, "patient");
        patiently(() -> Fleet.declare(patient, anycast("jobs.idle").setAddress("jobs.patient")));
        awaitWest();

        west.server().destroyQueue(SimpleString.of("jobs.idle"));
        west.server().stop();
        west.server().start();
        awaitWest();

        assertThat(west.server().locateQueue("jobs.idle")).isNull();
    }

    @Test
    void aSendIsRefusedIfAnotherAddressHasTheNameOfItsQueue() throws Exception {
        share(anycast("jobs.taken").setAddress("jobs.taker"));
        ClientSession sender = fleet.session(west, "office");

        assertThatThrownBy(() -> sender.createProducer("jobs.taken")
                        .send(sender.createMessage(true).setRoutingType(RoutingType.ANYCAST)))
                .hasMessageContaining("another address");
    }

    @Test
    void aDeletionLeavesAnUnsharedQueueOnAnotherAddress() throws Exception {
        inherit(anycast("jobs.early"));
        west.server().stop();
        fleet.addUser("deleter", "jobs/deleter");
        ClientSession deleter = fleet.session(east, "deleter");
        patiently(() -> Fleet.declare(deleter, anycast("jobs.early").setAddress("jobs.deleter")));
        delete(deleter, "jobs.early");

        west.server().start();
        awaitWest();

        assertThat(west.server().locateQueue("jobs.early")).isNotNull();
    }

    @Test
    void theSubscriberOfAnOldCopyOverrulesNoOtherUser() throws Exception {
        fleet.addUser("former", "jobs/former");
        fleet.addUser("next", "jobs/next");
        share(QueueConfiguration.of("app.passed").setAddress("jobs.former"));
        ClientSession former = fleet.session(west, "former");
        send(former, "jobs.former");
        delete(operator, "app.passed");
        ClientSession next = fleet.session(east, "next");
        patiently(() -> Fleet.declare(next, QueueConfiguration.of("app.passed").setAddress("jobs.next")));
        awaitWest();

        assertThatThrownBy(() -> patiently(() -> former.createConsumer("app.passed")))
                .isInstanceOf(ActiveMQSecurityException.class);

        assertThat(west.server().locateQueue("app.passed").getConsumerCount()).isZero();
        west.server().locateQueue("app.passed").deleteAllReferences();
        awaitOnWest("app.passed", queue -> queue.getAddress().toString().equals("jobs.next"));
    }

    @Test
    void noNamePutsAQueueOnAnotherAddress() throws Exception {
        fleet.addUser("nester", "jobs/nest");
        ClientSession nester = fleet.session(east, "nester");
        // Artemis takes one address off the name at each of several steps.
        for (int depth = 0; depth < 8; depth++) {
            for (int rest = 1; rest < 4; rest++) {
                String name = "jobs.nest::".repeat(depth) + "jobs::".repeat(rest) + "tap" + depth + rest;
                try {
                    patiently(() -> Fleet.declare(nester, anycast(name)));
                } catch (ActiveMQException refusal) {
                    assertThat(refusal).hasMessageFindingMatch("permissions|::");
                }
            }
        }
        awaitWest();

        for (Artemis broker : List.of(east, west)) {
            assertThat(new Permissions(broker.server()).queuesOn(SimpleString.of("jobs")))
                    .noneMatch(queue -> queue.getName().toString().contains("tap"));
        }
    }

    @Test
    void aSendThatWasRefusedIsNoDuplicate() throws Exception {
        ClientSession sender = fleet.session(west, "office");
        ActiveMQServerMessagePlugin deleter = deleterAfterTheChoiceOf("jobs.once");
        // Artemis forgets an address's duplicate IDs with its last queue.
        west.server()
                .createQueue(anycast("idle")
                        .setAddress("jobs.once")
                        .setFilterString("never = 1")
                        .setDurable(false));
        ClientProducer producer = sender.createProducer("jobs.once");
        Message message = sender.createMessage(true).putStringProperty(Message.HDR_DUPLICATE_DETECTION_ID, "first");
        west.server().getBrokerMessagePlugins().add(0, deleter);
        try {
            assertThatThrownBy(() -> producer.send(message)).hasMessageContaining("has just been deleted or replaced");
        } finally {
            west.server().unRegisterBrokerPlugin(deleter);
        }
        share(anycast("jobs.once"));

        producer.send(message);

        take("jobs.once");
    }

    @Test
    void aSendThatMeetsAReplacementGoesToTheNewQueue() throws Exception {
        ClientSession sender = fleet.session(west, "office");
        ActiveMQServerMessagePlugin replacer = replacerOf("jobs.met");
        west.server().registerBrokerPlugin(replacer);
        try {
            assertThatCode(() -> send(sender, "jobs.met")).as("the send").doesNotThrowAnyException();
        } finally {
            west.server().unRegisterBrokerPlugin(replacer);
        }
        take("jobs.met");
    }

    /** Makes a queue on west, and gives a plugin that has it replaced in the middle of a send. */
    private static ActiveMQServerMessagePlugin replacerOf(String name) throws Exception {
        Queue old = west.server().createQueue(anycast(name).setDurable(false));
        return new ActiveMQServerMessagePlugin() {
            @Override
            public void beforeSend(
                    ServerSession session, Transaction open, Message message, boolean direct, boolean noAutoCreate) {
                if (message.getAddress().equals(name)) {
                    replace(old);
                }
            }
        };
    }

    /** The same, for a send that stalls between Artemis's choice of queues and the plugin's look at it. */
    private static ActiveMQServerMessagePlugin replacerAfterTheChoiceOf(String name) throws Exception {
        Queue old = west.server().createQueue(anycast(name).setDurable(false));
        return new ActiveMQServerMessagePlugin() {
            @Override
            public void beforeMessageRoute(
                    Message message, RoutingContext route, boolean direct, boolean rejectDuplicates) {
                if (message.getAddress().equals(name)) {
                    replace(old);
                }
            }
        };
    }

    private static ActiveMQServerMessagePlugin deleterAfterTheChoiceOf(String name) throws Exception {
        share(anycast(name));
        return new ActiveMQServerMessagePlugin() {
            @Override
            public void beforeMessageRoute(
                    Message message, RoutingContext route, boolean direct, boolean rejectDuplicates) {
                if (message.getAddress().equals(name)) {
                    fleet.db.put("fleet_queues", with("name", name));
                    await(() -> west.server().locateQueue(name) == null);
                }
            }
        };
    }

    private static void replace(Queue old) {
        String name = old.getName().toString();
        String definition =
                old.getQueueConfiguration().setId(null).setDurable(true).toJSON();
        fleet.db.put("fleet_queues", with("name", name).and("definition", definition));
        awaitOnWest(name, Queue::isDurable);
    }

    @Test
    void soDoesOneThatStallsAfterItsQueuesWereChosen() throws Exception {
        ClientSession sender = fleet.session(west, "office");
        ActiveMQServerMessagePlugin replacer = replacerAfterTheChoiceOf("jobs.stalled");
        west.server().getBrokerMessagePlugins().add(0, replacer);
        try {
            assertThatCode(() -> send(sender, "jobs.stalled")).as("the send").doesNotThrowAnyException();
        } finally {
            west.server().unRegisterBrokerPlugin(replacer);
        }
        take("jobs.stalled");
    }

    @Test
    @KnownBug(journal = "a-send-meets-its-queues-replacement", failsWith = "the send")
    void andOneWhoseQueueIsDeletedMeanwhile() throws Exception {
        ClientSession sender = fleet.session(west, "office");
        ActiveMQServerMessagePlugin deleter = deleterAfterTheChoiceOf("jobs.gone");
        west.server().getBrokerMessagePlugins().add(0, deleter);
        try {
            assertThatCode(() -> send(sender, "jobs.gone")).as("the send").doesNotThrowAnyException();
        } finally {
            west.server().unRegisterBrokerPlugin(deleter);
        }
    }

    @Test
    void anUpgradeKeepsAnUpdateUnlessThatDropsMessages() throws Exception {
        inherit(anycast("jobs.widened").setRingSize(1000L));
        inherit(anycast("jobs.stale").setRingSize(1L));

        share(anycast("jobs.widened").setRingSize(10L));
        share(anycast("jobs.stale").setRingSize(10L));

        awaitOnWest("jobs.stale", queue -> queue.getRingSize() == 10);
        assertThat(west.server().locateQueue("jobs.widened").getRingSize()).isEqualTo(1000);
    }

    /** Gives west a queue of which the plugin has no record, like one of 0.6.0 or from before the setting. */
    private static void inherit(QueueConfiguration queue) throws Exception {
        west.server().createQueue(QueueConfiguration.of(queue).setConfigurationManaged(true));
        west.server().updateQueue(queue.setConfigurationManaged(false));
    }

    private static String addressOn(Artemis broker, String queue) {
        return broker.server().locateQueue(queue).getAddress().toString();
    }

    private static QueueConfiguration anycast(String name) {
        return QueueConfiguration.of(name).setRoutingType(RoutingType.ANYCAST);
    }

    private static void share(QueueConfiguration queue) throws Exception {
        patiently(() -> Fleet.declare(operator, queue));
        awaitWest();
    }

    /** Until it has dealt with every change so far. The first mark may be anywhere in a listing. */
    private static void awaitWest() throws Exception {
        for (int i = 0; i < 2; i++) {
            String mark = "jobs." + UUID.randomUUID();
            patiently(() -> Fleet.declare(operator, anycast(mark)));
            awaitOnWest(mark, queue -> true);
        }
    }

    private static void awaitOnWest(String name, Predicate<Queue> condition) {
        await(() -> Stream.ofNullable(west.server().locateQueue(name)).anyMatch(condition));
    }

    private static void send(ClientSession session, String address) throws ActiveMQException {
        try (ClientProducer producer = session.createProducer(address)) {
            producer.send(session.createMessage(true));
        }
    }

    private static void take(String queue) throws Exception {
        take(fleet.session(west, "office"), queue);
    }

    private static void take(ClientSession session, String queue) throws ActiveMQException {
        session.start();
        try (ClientConsumer consumer = session.createConsumer(queue)) {
            var message = consumer.receive(Fleet.PATIENCE.toMillis());
            assertThat(message).as("the message in " + queue).isNotNull();
            message.acknowledge();
        }
    }
}
