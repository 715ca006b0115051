package io.twinlog.artemis;

import static io.twinlog.artemis.Fleet.await;
import static io.twinlog.artemis.Fleet.patiently;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.artemis.Fleet.Artemis;
import io.twinlog.broker.ClusterTime;
import io.twinlog.broker.Queues;
import io.twinlog.bugs.KnownBug;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQNotConnectedException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.api.core.client.ClientConsumer;
import org.apache.activemq.artemis.api.core.client.ClientMessage;
import org.apache.activemq.artemis.api.core.client.ClientProducer;
import org.apache.activemq.artemis.api.core.client.ClientSession;
import org.apache.activemq.artemis.api.core.client.FailoverEventType;
import org.apache.activemq.artemis.api.core.management.CoreNotificationType;
import org.apache.activemq.artemis.core.client.impl.ClientSessionFactoryImpl;
import org.apache.activemq.artemis.core.client.impl.ClientSessionInternal;
import org.apache.activemq.artemis.core.message.impl.CoreMessage;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.cluster.RemoteQueueBinding;
import org.apache.activemq.artemis.core.server.impl.RoutingContextImpl;
import org.apache.activemq.artemis.core.server.management.ManagementService;
import org.apache.activemq.artemis.core.server.management.Notification;
import org.apache.activemq.artemis.core.server.management.NotificationListener;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where the messages of shared queues go in a cluster of Artemis's own. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusteredQueuesTest {
    private static Fleet fleet;
    private static Artemis east;
    private static Artemis west;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        fleet = new Fleet(folder);
        List<Artemis> pair = fleet.startPair("east", "west");
        east = pair.get(0);
        west = pair.get(1);
    }

    @AfterAll
    static void stop() throws Exception {
        fleet.stop();
    }

    @Test
    void aFormerOwnerDrawsNoMessagesWhileItWaits() throws Exception {
        String name = "jobs.single";
        ClientSession former = fleet.session(east, "office").start();
        share(
                former,
                QueueConfiguration.of(name).setRoutingType(RoutingType.ANYCAST).setExclusive(true));
        ClientConsumer waiting = onceFree(former, name);
        var link = (ClientSessionFactoryImpl) former.getSessionFactory();
        link.setReconnectAttempts(5);
        CompletableFuture<Boolean> mayReturn = new CompletableFuture<>();
        link.addFailoverListener(event -> {
            if (event == FailoverEventType.FAILURE_DETECTED) {
                mayReturn.join();
            }
        });
        east.server()
                .getSessionByID(((ClientSessionInternal) former).getName())
                .getRemotingConnection()
                .fail(new ActiveMQNotConnectedException());
        ClientSession standby = fleet.session(west, "office").start();
        ClientConsumer owner = onceFree(standby, name);
        await(() -> east.server().locateQueue(name).getConsumerCount() == 0);
        mayReturn.complete(true);
        await(() -> east.server().locateQueue(name).getConsumerCount() == 1);

        for (Artemis broker : List.of(east, east, west, west)) {
            send(broker, name, "for the standby");
            assertThat(take(owner)).isEqualTo("for the standby");
        }
        standby.close();
        standby.getSessionFactory().close();
        send(west, name, "for the first");
        assertThat(take(waiting)).isEqualTo("for the first");
    }

    @Test
    void anExclusiveCopyThatHasPassedMessagesOnServesItsNextOwner() throws Exception {
        String name = "jobs.turns";
        patiently(() -> east.server()
                .createQueue(
                        QueueConfiguration.of(name)
                                .setRoutingType(RoutingType.ANYCAST)
                                .setExclusive(true),
                        true));
        awaitCopies(name);
        for (List<Artemis> way : List.of(List.of(east, west), List.of(west, east))) {
            send(way.get(0), name, "job");
            ClientSession owner = fleet.session(way.get(1), "office").start();
            assertThat(take(onceFree(owner, name))).isEqualTo("job");
            owner.close();
            owner.getSessionFactory().close();
        }
    }

    @Test
    void aCopyWhoseConsumerLeavesPassesItsMessagesOn() throws Exception {
        ClientSession leaver = fleet.session(west, "office");
        share(leaver, QueueConfiguration.of("app.left").setAddress("jobs.left"));
        leaver.createConsumer("app.left");
        send(west, "jobs.left", "left behind");
        ClientConsumer other = fleet.session(east, "office").start().createConsumer("app.left");
        await(() -> consumersBeyond(west, "app.left") == 1);

        leaver.close();

        assertThat(take(other)).isEqualTo("left behind");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewSubscriptionGetsNothingOfADeletedOne(boolean whileDown) throws Exception {
        String name = "app.again." + whileDown;
        String topic = "jobs.again." + whileDown;
        QueueConfiguration subscription = QueueConfiguration.of(name).setAddress(topic);
        ClientSession subscriber = fleet.session(east, "office").start();
        share(subscriber, subscription);
        send(west, topic, "old");

        if (whileDown) {
            west.server().stop();
        }
        Fleet.delete(subscriber, name);
        patiently(() -> Fleet.declare(subscriber, subscription));
        if (whileDown) {
            west.server().start();
        } else {
            awaitWest();
        }
        send(west, topic, "new");

        assertThat(take(subscriber.createConsumer(name))).isEqualTo("new");
        await(() -> west.server().locateQueue("$twinlog-deleted." + name).getMessageCount() == 1);
    }

    @Test
    void aNewSubscriptionGetsNothingThatEnteredABridgeAfterTheDeletion() throws Exception {
        assertThat(firstAfterAWaitInABridge("late", (name, topic) -> {}, (name, topic) -> {
                    awaitChanges(west);
                    send(east, topic, "between");
                }))
                .isEqualTo("new");
        await(() -> west.server().locateQueue("$twinlog-deleted.app.late").getMessageCount() == 2);
    }

    @Test
    void aNewSubscriptionGetsNothingThatWasInABridgeAtTheDeletion() throws Exception {
        assertThat(firstAfterAWaitInABridge("early", (name, topic) -> {
                    consumeOnWest(name, () -> {
                        awaitChanges(west);
                        send(east, topic, "before");
                    });
                }))
                .isEqualTo("new");
        await(() -> west.server().locateQueue("$twinlog-deleted.app.early").getMessageCount() == 2);
    }

    @Test
    void norWhatACopyHadPassedOnToThatBridge() throws Exception {
        assertThat(firstAfterAWaitInABridge("passed", (name, topic) -> {
                    send(east, topic, "before");
                    consumeOnWest(
                            name,
                            () -> await(() -> east.server().locateQueue(name).getMessageCount() == 0));
                }))
                .isEqualTo("new");
        await(() -> west.server().locateQueue("$twinlog-deleted.app.passed").getMessageCount() == 2);
    }

    @Test
    void norWhatWasRoutedJustAsANewConsumerWasHeardOf() throws Exception {
        assertThat(firstAfterAWaitInABridge(
                        "prompt",
                        (name, topic) -> consumeOnWest(name, () -> send(east, topic, "before")),
                        (name, topic) -> awaitChanges(west)))
                .isEqualTo("new");
    }

    @Test
    void norWhatWasRoutedBetweenNewsOfAConsumerAndTheNextRead() throws Exception {
        assertThat(firstAfterAWaitInABridge("doubted", (name, topic) -> {
                    sendInDoubt(name, topic, () -> fleet.cluster.resume("n1"));
                    awaitChanges(west);
                }))
                .isEqualTo("new");
        await(() -> west.server().locateQueue("$twinlog-deleted.app.doubted").getMessageCount() == 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSuccessorGetsWhatWasRoutedForItInDoubt(boolean afterARestart) throws Exception {
        String name = "app.owed." + afterARestart;
        String topic = "jobs.owed." + afterARestart;
        QueueConfiguration subscription = QueueConfiguration.of(name).setAddress(topic);
        ClientSession subscriber = fleet.session(west, "office").start();
        share(subscriber, subscription);
        send(west, topic, "old");
        Fleet.delete(fleet.session(east, "office"), name);
        share(subscriber, subscription);
        awaitChanges(west);
        outgoingQueue().pause();
        if (afterARestart) {
            sendInDoubt(name, topic, () -> fleet.stopAndEndOutage(east));
            east.server().start();
        } else {
            sendInDoubt(name, topic, () -> fleet.cluster.resume("n1"));
            awaitChanges(west);
            outgoingQueue().resume();
        }

        assertThat(take(subscriber.createConsumer(name))).isEqualTo("before");
    }

    @Test
    void aSuccessorGetsNothingFromABrokerThatMadeNoReadBeforeIt() throws Exception {
        assertNothingComesFromAnUnreadingBroker("unread", Duration.ZERO, Duration.ZERO);
    }

    @Test
    void norFromOneThatHasBeenCutOffForHours() throws Exception {
        assertNothingComesFromAnUnreadingBroker("distant", Duration.ZERO, Duration.ofHours(1));
    }

    @Test
    @KnownBug(journal = "a-message-routed-in-doubt-has-no-generation", failsWith = "the successor's first message")
    void norIfItHearsOfAConsumerAfterThoseHours() throws Exception {
        assertNothingComesFromAnUnreadingBroker("belated", Duration.ofHours(1), Duration.ZERO);
    }

    @Test
    void oneThatHasYetToReachTwinlogRefusesOnlyASendToASubscription() throws Exception {
        ClientSession subscriber = fleet.session(east, "office").start();
        share(subscriber, QueueConfiguration.of("app.untimed").setAddress("jobs.untimed"));
        share(subscriber, QueueConfiguration.of("jobs.plain").setRoutingType(RoutingType.ANYCAST));
        west.server().stop();
        west.server().getConfiguration().setSecurityEnabled(false);
        fleet.cluster.pause("n1");
        try {
            west.server().start();
            assertThatThrownBy(() -> send(west, "jobs.untimed", "early")).hasMessageContaining("since its start");
            send(west, "jobs.plain", "job");
        } finally {
            west.server().getConfiguration().setSecurityEnabled(true);
            fleet.stopAndEndOutage(west);
            west.server().start();
        }

        send(west, "jobs.untimed", "new");
        assertThat(take(subscriber.createConsumer("app.untimed"))).isEqualTo("new");
    }

    /** The drifts are what the sender must allow for in its bound of the cluster's time, before and after the news of a consumer. */
    private static void assertNothingComesFromAnUnreadingBroker(String word, Duration early, Duration late)
            throws Exception {
        String name = "app." + word;
        String topic = "jobs." + word;
        QueueConfiguration subscription = QueueConfiguration.of(name).setAddress(topic);
        ClientSession subscriber = fleet.session(west, "office").start();
        share(subscriber, subscription);
        send(west, topic, "old");
        awaitChanges(west);
        outgoingQueue().pause();
        long began = System.nanoTime();
        sendInDoubt(name, topic, early, late, () -> fleet.stopAndEndOutage(east));
        awaitTheAllowanceForDrift(began);
        Artemis outsider = fleet.startBroker("outside-" + word);
        await(() -> outsider.queuesKnownAs(name) == 1);
        ClientSession operator = fleet.session(outsider, "office");
        Fleet.delete(operator, name);
        patiently(() -> Fleet.declare(operator, subscription));
        await(() -> west.queuesKnownAs("$twinlog-deleted." + name) == 1);
        outsider.server().stop();
        east.server().start();
        await(() -> outgoingQueue().getMessageCount() == 0);
        send(west, topic, "new");

        assertThat(take(subscriber.createConsumer(name)))
                .as("the successor's first message")
                .isEqualTo("new");
    }

    /** East's last reading of the cluster's time may be from some seconds before the outage. */
    private static void awaitTheAllowanceForDrift(long outageBegan) {
        long now = System.nanoTime();
        long end = now + (now - outageBegan) / 10 + TimeUnit.SECONDS.toNanos(1);
        await(() -> System.nanoTime() - end > 0);
    }

    /** East hears of a consumer in an outage, and sends it a message. */
    private static void sendInDoubt(String name, String topic, BrokerTask endTheOutage) throws Exception {
        sendInDoubt(name, topic, Duration.ZERO, Duration.ZERO, endTheOutage);
    }

    private static void sendInDoubt(String name, String topic, Duration early, Duration late, BrokerTask endTheOutage)
            throws Exception {
        ClientSession sender = fleet.session(east, "office");
        consumeOnWest(name, () -> {
            ClientSession second = fleet.session(west, "office");
            fleet.cluster.pause("n1");
            try (second) {
                widenEastsBoundBy(early);
                awaitEastsNewsOf(name, () -> second.createConsumer(name));
                widenEastsBoundBy(late);
                send(sender, topic, "before");
            } finally {
                endTheOutage.run();
            }
        });
    }

    private static void awaitEastsNewsOf(String name, BrokerTask newConsumer) throws Exception {
        ManagementService news = east.server().getManagementService();
        CompletableFuture<Boolean> heard = new CompletableFuture<>();
        NotificationListener listener = item -> {
            if (item.getType() == CoreNotificationType.CONSUMER_CREATED && consumersBeyond(east, name) == 2) {
                heard.complete(true);
            }
        };
        news.addNotificationListener(listener);
        newConsumer.run();
        assertThat(heard).succeedsWithin(Fleet.PATIENCE);
        news.removeNotificationListener(listener);
        // The other listeners have had it once the lock is free.
        synchronized (east.server().getPostOffice().getNotificationLock()) {
            assertThat(heard).isCompleted();
        }
    }

    private static void widenEastsBoundBy(Duration drift) {
        TwinlogPlugin plugin = (TwinlogPlugin) east.server().getBrokerPlugins().get(0);
        Store store = (Store)
                PrivateFields.find(TwinlogPlugin.class, "store", Store.class).getVolatile(plugin);
        Queues queues = (Queues)
                PrivateFields.find(SharedQueues.class, "queues", Queues.class).get(store.queues);
        queues.time()
                .ifPresent(last -> PrivateFields.find(Queues.class, "time", ClusterTime.class)
                        .setVolatile(
                                queues,
                                new ClusterTime(
                                        last.cluster(),
                                        last.millis() + drift.toMillis(),
                                        last.askedNanos(),
                                        last.askedMillis())));
    }

    @Test
    void aBrokerThatWasDownGivesASuccessorOnlyItsOwnMessages() throws Exception {
        QueueConfiguration subscription = QueueConfiguration.of("app.down").setAddress("jobs.down");
        ClientSession subscriber = fleet.session(east, "office").start();
        share(subscriber, subscription);
        Queue bridge = outgoingQueue();
        bridge.pause();
        consumeOnWest("app.down", () -> {
            awaitChanges(west);
            send(east, "jobs.down", "before");
        });
        west.server().stop();
        Fleet.delete(subscriber, "app.down");
        patiently(() -> Fleet.declare(subscriber, subscription));
        bridge.resume();
        // West gets the message before it can read of the successor.
        fleet.cluster.pause("n1");
        try {
            west.server().start();
            await(() -> west.server().locateQueue("app.down").getMessageCount() == 1);
        } finally {
            fleet.cluster.resume("n1");
        }
        awaitWest();
        send(west, "jobs.down", "new");
        assertThat(take(subscriber.createConsumer("app.down"))).isEqualTo("new");
    }

    @Test
    void aSuccessorGetsWhatWaitedInABridgeForIt() throws Exception {
        QueueConfiguration subscription = QueueConfiguration.of("app.heir").setAddress("jobs.heir");
        ClientSession operator = fleet.session(east, "office");
        share(operator, subscription);
        send(west, "jobs.heir", "old");
        Fleet.delete(operator, "app.heir");
        share(operator, subscription);
        ClientConsumer heir = fleet.session(west, "office").start().createConsumer("app.heir");
        await(() -> consumersBeyond(east, "app.heir") == 1);
        awaitChanges(west);
        send(east, "jobs.heir", "new");
        assertThat(take(heir)).isEqualTo("new");
    }

    private static void consumeOnWest(String name, BrokerTask meanwhile) throws Exception {
        try (ClientSession former = fleet.session(west, "office")) {
            former.createConsumer(name);
            await(() -> consumersBeyond(east, name) == 1);
            meanwhile.run();
        }
    }

    private static Queue outgoingQueue() {
        return east.server()
                .locateQueue(east.server().getInternalNamingPrefix() + "sf.pair."
                        + west.server().getNodeID());
    }

    private interface Traffic {
        void run(String name, String topic) throws Exception;
    }

    private static String firstAfterAWaitInABridge(String word, Traffic beforeTheDeletion) throws Exception {
        return firstAfterAWaitInABridge(word, beforeTheDeletion, (name, topic) -> {});
    }

    private static String firstAfterAWaitInABridge(String word, Traffic beforeTheDeletion, Traffic afterIt)
            throws Exception {
        String name = "app." + word;
        String topic = "jobs." + word;
        QueueConfiguration subscription = QueueConfiguration.of(name).setAddress(topic);
        ClientSession subscriber = fleet.session(east, "office").start();
        share(subscriber, subscription);
        send(west, topic, "old");
        awaitChanges(west);
        Queue bridge = outgoingQueue();
        bridge.pause();
        beforeTheDeletion.run(name, topic);
        Fleet.delete(subscriber, name);
        afterIt.run(name, topic);
        share(subscriber, subscription);

        bridge.resume();
        await(() -> bridge.getMessageCount() == 0);
        send(west, topic, "new");
        return take(subscriber.createConsumer(name));
    }

    @Test
    void aConsumerThatStaysOnADeletedCopyGetsWhatItsPeersSend() throws Exception {
        ClientSession operator = fleet.session(east, "office");
        share(operator, QueueConfiguration.of("app.stays").setAddress("jobs.stays"));
        ClientConsumer stayer = fleet.session(west, "office").start().createConsumer("app.stays");
        await(() -> consumersBeyond(east, "app.stays") == 1);
        Fleet.delete(operator, "app.stays");
        awaitChanges(west);

        send(east, "jobs.stays", "later");

        assertThat(take(stayer)).isEqualTo("later");
    }

    @Test
    void aCopyThatIsBeingSentToTakesItsSuccessorsFilter() throws Exception {
        QueueConfiguration subscription = QueueConfiguration.of("app.picky").setAddress("jobs.picky");
        ClientSession subscriber = fleet.session(east, "office");
        share(subscriber, subscription.setFilterString("text = 'a'"));
        ClientSession batch = fleet.session(west, "office", Fleet.Commits.ON_DEMAND);
        batch.createProducer("jobs.picky").send(batch.createMessage(true).putStringProperty("text", "a"));
        batch.queueQuery(subscription.getName());

        Fleet.delete(subscriber, "app.picky");
        share(subscriber, subscription.setFilterString("text = 'b'"));

        assertThat(west.server()
                        .locateQueue("app.picky")
                        .getFilter()
                        .getFilterString()
                        .toString())
                .isEqualTo("text = 'b'");
        batch.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNewSubscriberOfADeletedCopyGetsNoBacklog(boolean inAnOutage) throws Exception {
        String name = "app.revived." + inAnOutage;
        String topic = "jobs.revived." + inAnOutage;
        ClientSession first = fleet.session(east, "office");
        share(first, QueueConfiguration.of(name).setAddress(topic));
        ClientSession second = fleet.session(west, "office").start();
        send(second, topic, "old");
        Fleet.delete(first, name);
        awaitWest();

        ClientConsumer next;
        if (inAnOutage) {
            fleet.cluster.pause("n1");
        }
        try {
            next = second.createConsumer(name);
            send(second, topic, "new");
        } finally {
            fleet.cluster.resume("n1");
        }

        assertThat(take(next)).isEqualTo("new");
        await(() -> west.server().locateQueue("$twinlog-deleted." + name).getMessageCount() == 1);
    }

    @Test
    void aRestartLeavesTheBacklogOfASubscriptionThatWasOnceDeleted() throws Exception {
        QueueConfiguration subscription = QueueConfiguration.of("app.kept").setAddress("jobs.kept");
        ClientSession subscriber = fleet.session(east, "office").start();
        share(subscriber, subscription);
        Fleet.delete(subscriber, "app.kept");
        share(subscriber, subscription);
        send(west, "jobs.kept", "kept");

        west.server().stop();
        west.server().start();

        assertThat(take(subscriber.createConsumer("app.kept"))).isEqualTo("kept");
    }

    @Test
    void newsOfAConsumerDoesNotWaitForThePostOffice() throws Exception {
        share(fleet.session(east, "office"), QueueConfiguration.of("app.locks").setAddress("jobs.locks"));
        var queue = Redistribution.describe(east.server().getPostOffice().getBinding(SimpleString.of("app.locks")));
        var listener = new Redistribution(east.server(), any -> true);

        whileThePostOfficeIsLocked(
                () -> listener.onNotification(new Notification(null, CoreNotificationType.CONSUMER_CLOSED, queue)));
    }

    @Test
    void norDoesAMessageThatFindsNoQueue() throws Exception {
        var traffic = new QueueTraffic(east.server(), any -> true);

        whileThePostOfficeIsLocked(() -> traffic.beforeRoute(
                new CoreMessage(1, 100).setAddress("jobs.nowhere"),
                new RoutingContextImpl(null).setRoutingType(RoutingType.ANYCAST)));
    }

    private static void whileThePostOfficeIsLocked(BrokerTask hook) {
        synchronized (east.server().getPostOffice()) {
            assertThat(BrokerTask.start(east.server(), hook)).succeedsWithin(Fleet.PATIENCE);
        }
    }

    private static void awaitWest() throws Exception {
        awaitChanges(east);
    }

    /** Until this broker's peer has dealt with every change so far. The first mark may be anywhere in a listing. */
    private static void awaitChanges(Artemis from) throws Exception {
        for (int i = 0; i < 2; i++) {
            String mark = "jobs." + UUID.randomUUID();
            patiently(() -> from.server().createQueue(QueueConfiguration.of(mark), true));
            awaitCopies(mark);
        }
    }

    private static int consumersBeyond(Artemis broker, String name) {
        return broker.server()
                .getPostOffice()
                .getAllBindings()
                .filter(any -> any.getRoutingName().toString().equals(name))
                .mapToInt(any -> any instanceof RemoteQueueBinding peer ? peer.consumerCount() : 0)
                .sum();
    }

    private static ClientConsumer onceFree(ClientSession session, String queue) throws Exception {
        Retries retries = new Retries();
        while (true) {
            try {
                return patiently(() -> session.createConsumer(queue));
            } catch (ActiveMQSecurityException owned) {
                retries.pauseAfter(owned);
            }
        }
    }

    private static void share(ClientSession session, QueueConfiguration queue) throws Exception {
        patiently(() -> Fleet.declare(session, queue));
        awaitWest();
    }

    private static void awaitCopies(String name) {
        await(() -> east.queuesKnownAs(name) == 2 && west.queuesKnownAs(name) == 2);
    }

    private static void send(Artemis broker, String address, String text) throws Exception {
        try (ClientSession session = fleet.session(broker, "office")) {
            send(session, address, text);
        }
    }

    private static void send(ClientSession session, String address, String text) throws Exception {
        try (ClientProducer producer = session.createProducer(address)) {
            producer.send(session.createMessage(true).putStringProperty("text", text));
        }
    }

    private static String take(ClientConsumer consumer) throws ActiveMQException {
        ClientMessage message = consumer.receive(Fleet.PATIENCE.toMillis());
        assertThat(message).as("the next message").isNotNull();
        return message.acknowledge().getStringProperty("text");
    }
}
