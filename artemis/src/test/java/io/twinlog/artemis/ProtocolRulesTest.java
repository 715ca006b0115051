package io.twinlog.artemis;

import static io.twinlog.artemis.Fleet.await;
import static io.twinlog.artemis.Fleet.patiently;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttQoS;
import io.netty.handler.codec.mqtt.MqttTopicSubscription;
import io.twinlog.artemis.Fleet.Artemis;
import io.twinlog.broker.Policies.TopicList;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.Subject;
import io.twinlog.launcher.FreePorts;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Scanner;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.jms.Connection;
import javax.jms.ConnectionFactory;
import javax.jms.JMSException;
import javax.jms.MessageConsumer;
import javax.jms.Session;
import javax.security.auth.login.AppConfigurationEntry;
import javax.security.auth.login.AppConfigurationEntry.LoginModuleControlFlag;
import javax.security.auth.login.Configuration;
import javax.security.auth.login.LoginException;
import org.apache.activemq.ActiveMQConnection;
import org.apache.activemq.ActiveMQConnectionFactory;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.api.core.client.ClientMessage;
import org.apache.activemq.artemis.api.core.client.ClientSession;
import org.apache.activemq.artemis.api.core.management.ManagementHelper;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.protocol.mqtt.SubscriptionItem;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.core.server.plugin.ActiveMQServerSessionPlugin;
import org.apache.activemq.artemis.core.settings.impl.ResourceLimitSettings;
import org.apache.activemq.artemis.jms.client.ActiveMQJMSConnectionFactory;
import org.apache.activemq.artemis.spi.core.security.jaas.GuestLoginModule;
import org.apache.activemq.artemis.spi.core.security.jaas.JaasCallbackHandler;
import org.apache.activemq.command.ActiveMQQueue;
import org.apache.activemq.command.ActiveMQTopic;
import org.apache.qpid.jms.JmsConnectionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every action of every protocol on a real broker, once on an allowed topic and once on another. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ProtocolRulesTest {
    private static final String REFUSAL = "permissions in Twinlog";

    enum Jms {
        CORE,
        OPENWIRE,
        AMQP
    }

    enum Action {
        SEND,
        SEND_ANONYMOUSLY,
        SEND_TO_ONE_QUEUE,
        PUBLISH,
        CONSUME,
        CONSUME_FROM_ONE_QUEUE,
        BROWSE,
        SUBSCRIBE,
        SUBSCRIBE_DURABLY,
        MAKE_QUEUE
    }

    private interface OnTopic {
        void run(String root) throws Exception;
    }

    private static Fleet fleet;
    private static Artemis broker;
    private static int connections;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        fleet = new Fleet(folder);
        broker = fleet.startBroker("only");
        fleet.addUser("bob", "own/#");
        for (String root : List.of("own", "foreign")) {
            make(root + ".q", root + ".q", RoutingType.ANYCAST);
            make(root + "-sub", root + ".t", RoutingType.MULTICAST);
        }
    }

    @AfterAll
    static void stop() throws Exception {
        fleet.stop();
    }

    static Stream<Arguments> actions() {
        return Stream.of(Jms.values())
                .flatMap(jms -> Stream.of(Action.values()).map(action -> Arguments.of(jms, action)));
    }

    @ParameterizedTest
    @MethodSource("actions")
    void aJmsClientHasOnlyItsTopics(Jms protocol, Action action) throws Exception {
        assertOnlyOwn(root -> {
            try (Connection connection = connect(protocol, "bob")) {
                act(connection.createSession(false, Session.AUTO_ACKNOWLEDGE), action, root);
            }
        });
    }

    private static void act(Session session, Action action, String root) throws JMSException {
        var queue = session.createQueue(root + ".q");
        var one = session.createQueue(root + ".q::" + root + ".q");
        var topic = session.createTopic(root + ".t");
        switch (action) {
            case SEND -> session.createProducer(queue).send(session.createMessage());
            case SEND_ANONYMOUSLY -> session.createProducer(null).send(queue, session.createMessage());
            case SEND_TO_ONE_QUEUE -> session.createProducer(one).send(session.createMessage());
            case PUBLISH -> session.createProducer(topic).send(session.createMessage());
            case CONSUME -> session.createConsumer(queue);
            case CONSUME_FROM_ONE_QUEUE -> session.createConsumer(one);
            case BROWSE -> session.createBrowser(queue).getEnumeration();
            case SUBSCRIBE -> session.createConsumer(topic);
            case SUBSCRIBE_DURABLY -> {
                session.createDurableSubscriber(topic, "all").close();
                session.unsubscribe("all");
            }
            case MAKE_QUEUE -> session.createConsumer(session.createQueue(root + ".new" + connections));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SEND\ndestination:ROOT.q",
                "SEND\ndestination:ROOT.t",
                "SEND\ndestination:ROOT.stomp",
                "SUBSCRIBE\nid:1\ndestination:ROOT.q",
                "SUBSCRIBE\nid:1\ndestination:ROOT.t",
                "SUBSCRIBE\nid:1\ndurable-subscription-name:ROOT\ndestination:ROOT.t"
            })
    void aStompClientHasOnlyItsTopics(String frame) throws Exception {
        assertThat(stomp(() -> frame.replace("ROOT", "own"))).contains("RECEIPT");
        assertThat(stomp(() -> frame.replace("ROOT", "foreign"))).contains("ERROR");
    }

    @Test
    void anMqttClientHasOnlyItsTopics() throws Exception {
        for (String root : List.of("own", "foreign")) {
            assertThat(List.of(
                            fleet.device(broker, "m1", "bob").subscribe(root + "/t"),
                            fleet.device(broker, "m2", "bob").subscribe("$share/crew/" + root + "/t"),
                            fleet.device(broker, "m3", "bob").publish(root + "/t", "m"),
                            retain(fleet.device(broker, "m4", "bob"), root + "/r", "m")))
                    .containsOnly(root.equals("own"));
        }
    }

    @Test
    void onlyAllowedQueuesAndAddressesAreDeleted() throws Exception {
        ActiveMQConnection openWire = (ActiveMQConnection) fleet.opened(connect(Jms.OPENWIRE, "bob"));
        ClientSession core = fleet.session(broker, "bob");
        for (OnTopic deletion : List.<OnTopic>of(
                core::deleteQueue,
                name -> openWire.destroyDestination(new ActiveMQQueue(name)),
                name -> openWire.destroyDestination(new ActiveMQTopic(name)))) {
            assertOnlyOwn(root -> {
                make(root + ".doomed", root + ".doomed", RoutingType.MULTICAST);
                deletion.run(root + ".doomed");
            });
            assertThat(broker.server().locateQueue("own.doomed")).isNull();
            assertThat(broker.server().locateQueue("foreign.doomed")).isNotNull();
        }
    }

    @Test
    void openWireDeletesNoQueueThatAnotherConnectionOwns() throws Exception {
        ClientSession owner = fleet.session(broker, "office");
        patiently(() -> Fleet.declare(
                owner, QueueConfiguration.of("jobs.solo").setDurable(false).setExclusive(true)));
        ActiveMQConnection rival = (ActiveMQConnection) fleet.opened(connect(Jms.OPENWIRE, "office"));

        for (var destination : List.of(new ActiveMQQueue("jobs.solo"), new ActiveMQTopic("jobs.solo"))) {
            assertThatThrownBy(() -> rival.destroyDestination(destination))
                    .hasMessageContaining("another connection owns it");
        }
    }

    /** Artemis checks the link's right first, and then misses the capability that a real mirror has. */
    @Test
    void aMirrorNeedsAPermissionOfItsOwn() throws Exception {
        fleet.addUser("twin", "$ACTIVEMQ_ARTEMIS_MIRROR");
        for (String user : List.of("bob", "twin")) {
            Session session = fleet.opened(connect(Jms.AMQP, user)).createSession();
            assertThatThrownBy(() -> session.createProducer(session.createQueue("$ACTIVEMQ_ARTEMIS_MIRROR_link")))
                    .hasMessageContaining(user.equals("bob") ? REFUSAL : "amq.mirror");
        }
    }

    @Test
    void aConfinedUserDoesNotManageTheBroker() throws Exception {
        fleet.addUser("wide", "+/+");
        fleet.addUser("manager", "activemq/management");
        for (String user : List.of("bob", "wide", "manager", "office")) {
            make("foreign.a.b", "foreign.a.b", RoutingType.ANYCAST);
            ClientSession session = fleet.session(broker, user);
            ClientMessage order = session.createMessage(true);
            ManagementHelper.putOperationInvocation(order, "broker", "destroyQueue", "foreign.a.b");

            Throwable refusal = catchThrowable(
                    () -> session.createProducer("activemq.management").send(order));

            assertThat(List.of(refusal == null, broker.server().locateQueue("foreign.a.b") == null))
                    .as(user)
                    .containsOnly(Set.of("manager", "office").contains(user));
        }
    }

    @ParameterizedTest
    @EnumSource
    void aLostTopicEndsOnlyItsOwnConsumer(Jms protocol) throws Exception {
        String user = protocol.name();
        fleet.addUser(user, "%u/lost", "%u/kept");
        Session session = fleet.opened(connect(protocol, user)).createSession(false, Session.AUTO_ACKNOWLEDGE);
        session.createConsumer(session.createQueue(user + ".lost"));
        MessageConsumer kept = session.createConsumer(session.createQueue(user + ".kept"));

        fleet.policies.remove(fleet.db, Subject.user(user), Set.of(TopicList.SUBSCRIBE), List.of("%u/lost"));
        await(() -> broker.server().locateQueue(user + ".lost").getConsumerCount() == 0);

        session.createProducer(session.createQueue(user + ".kept")).send(session.createMessage());
        assertThat(kept.receive()).isNotNull();
    }

    @ParameterizedTest
    @EnumSource
    void aConfinedUserCanHaveATemporaryQueue(Jms protocol) throws Exception {
        fleet.addUser("asker", "+");
        Session session = fleet.opened(connect(protocol, "asker")).createSession(false, Session.AUTO_ACKNOWLEDGE);
        var replies = session.createTemporaryQueue();
        try (MessageConsumer consumer = session.createConsumer(replies)) {
            session.createProducer(replies).send(session.createMessage());
            assertThat(consumer.receive()).isNotNull();
        }
        replies.delete();
    }

    @Test
    void aDeniedTopicWithTwoColonsDoesNotComeWithItsFirstPart() throws Exception {
        fleet.addRule("viewer", Set.of(TopicList.DENY_SUBSCRIBE), "nodes/+/key");
        fleet.addUser("viewer", "#");
        make("17.key", "nodes.fd00", RoutingType.MULTICAST);
        BareClient viewer = fleet.device(broker, "17", "viewer");
        BareClient gateway = fleet.device(broker, "gateway", "office");
        ClientSession consumer = fleet.session(broker, "viewer");
        consumer.start();

        assertThat(viewer.subscribe("nodes/fd00::17/key")).isFalse();
        assertThat(gateway.publish("nodes/fd00::17/key", "secret")).isTrue();
        assertThat(gateway.publish("nodes/fd00", "open")).isTrue();
        assertThat(consumer.createConsumer("17.key").receive().getAddress()).isEqualTo("nodes.fd00");
    }

    /** Artemis gives a filter with two colons the messages of its first part, so that must be allowed too. */
    @Test
    void theBrokerJudgesGeneratedTopicsAsTheRulesDo() throws Exception {
        List<String> words = List.of("a", "b", "a.b", "a::b", "a:b", "*", "a*", "a\\b", "$a", "é", "a b", "", ".");
        Random random = new Random(7);
        for (int round = 0; round < 12; round++) {
            String user = "gen" + round + words.get(random.nextInt(words.size()));
            fleet.addRule(
                    user,
                    Set.of(TopicList.DENY_SUBSCRIBE, TopicList.DENY_PUBLISH),
                    "+/" + words.get(round) + "/#",
                    "+/+/b");
            fleet.addUser(user, "%u/#", "a/+/+");
            Rights rights = fleet.policies.rightsOf(fleet.db, user, "gen").orElseThrow();
            for (int i = 0; i < 25; i++) {
                String topic = (random.nextBoolean() ? user : "a")
                        + random.ints(1 + random.nextInt(2), 0, words.size())
                                .mapToObj(word -> "/" + words.get(word))
                                .collect(Collectors.joining());
                String first = topic.split("::", -1)[0];
                try (BareClient device = fleet.device(broker, "gen" + round + "-" + i, user)) {
                    assertThat(device.subscribe(topic))
                            .as("%s subscribes to %s", user, topic)
                            .isEqualTo(rights.maySubscribe(topic) && rights.maySubscribe(first));
                    assertThat(device.publish(topic, "m"))
                            .as("%s publishes to %s", user, topic)
                            .isEqualTo(rights.mayPublish(topic) && first.equals(topic));
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theEndOfAFilterWithTwoColonsDeletesNoOtherQueue(boolean wasStoredEarlier) throws Exception {
        make("foreign.victim", "foreign.victim", RoutingType.ANYCAST);
        String filter = "own/a::foreign/victim";
        var connect = MqttMessageBuilders.connect()
                .clientId("z")
                .username("bob")
                .password("key".getBytes(UTF_8))
                .build();
        BareClient device = fleet.opened(BareClient.admitted(broker.port(), connect));
        assertThat(device.subscribe(filter)).isTrue();
        if (wasStoredEarlier) {
            MQTTStateManager sessions = MQTTStateManager.getInstance(broker.server());
            var state = sessions.getSessionStateIfExists("z");
            state.addSubscription(SubscriptionItem.of(new MqttTopicSubscription(filter, MqttQoS.AT_MOST_ONCE), null));
            sessions.storeDurableState(state);
            broker.server().stop();
            broker.server().start();
            device = fleet.opened(BareClient.admitted(broker.port(), connect));
        }

        assertThat(device.send(MqttMessageBuilders.unsubscribe()
                                .messageId(3)
                                .addTopicFilter(filter)
                                .build())
                        .next(MqttMessageType.UNSUBACK))
                .isPresent();

        assertThat(broker.server().locateQueue("foreign.victim")).isNotNull();
        assertThat(broker.server().locateQueue("z.own.a")).isNull();
    }

    @Test
    void aLostTopicLeavesAStompConnectionOpen() throws Exception {
        fleet.addUser("bob", "lost");
        make("lost", "lost", RoutingType.ANYCAST);

        assertThat(stomp(() -> "SUBSCRIBE\nid:1\ndestination:lost", () -> {
                    fleet.policies.remove(fleet.db, Subject.user("bob"), Set.of(TopicList.SUBSCRIBE), List.of("lost"));
                    await(() -> broker.server().locateQueue("lost").getConsumerCount() == 0);
                    return "SEND\ndestination:own.t";
                }))
                .contains("RECEIPT");
    }

    @Test
    void aLaterAcceptorWhoseGuestWouldOverruleTwinlogAdmitsNobody() throws Exception {
        int port = FreePorts.find(1);
        Configuration.setConfiguration(new Configuration() {
            @Override
            public AppConfigurationEntry[] getAppConfigurationEntry(String domain) {
                return Stream.of(GuestLoginModule.class, TwinlogLoginModule.class)
                        .map(module -> new AppConfigurationEntry(
                                module.getName(), LoginModuleControlFlag.SUFFICIENT, Map.of()))
                        .toArray(AppConfigurationEntry[]::new);
            }
        });
        try (var factory = new ActiveMQJMSConnectionFactory("tcp://127.0.0.1:" + port, "bob", "key")) {
            broker.server()
                    .getRemotingService()
                    .createAcceptor("late", "tcp://127.0.0.1:" + port + "?protocols=CORE;securityDomain=late")
                    .start();
            assertThatThrownBy(factory::createConnection).isInstanceOf(JMSException.class);
        } finally {
            Configuration.setConfiguration(null);
        }
    }

    @Test
    void nobodyTakesANameThatIsReservedForASubscription() throws Exception {
        ClientSession session = fleet.session(broker, "office");
        assertThatThrownBy(() -> session.createQueue(
                        QueueConfiguration.of("$twinlog-for-group-g.t").setAddress("own.t")))
                .hasMessageContaining("reserved");
        assertThat(fleet.device(broker, "$twinlog-for-group-g", "office").subscribe("t"))
                .isFalse();
        assertThat(fleet.device(broker, "pump", "office").subscribe("$share/$twinlog-for-group-g/t"))
                .isFalse();
    }

    @Test
    void aLoginWithNoConnectionMustPassEachClusterOfItsJvm(@TempDir Path folder) throws Exception {
        Fleet other = new Fleet(folder);
        try {
            other.startBroker("other");
            await(() -> passesWithNoConnection("office"));

            assertThat(passesWithNoConnection("bob")).isFalse();
        } finally {
            other.stop();
        }
    }

    @Test
    void aClientThatAnotherPluginRefusesLeavesItsUsersLastSessionToTheOwner() throws Exception {
        fleet.addUser("single", "#");
        ResourceLimitSettings one = new ResourceLimitSettings();
        one.setMatch(SimpleString.of("single"));
        one.setMaxSessions(1);
        broker.server().getConfiguration().addResourceLimitSettings(one);
        BareClient owner = fleet.device(broker, "only", "single");
        ActiveMQServerSessionPlugin doorman = new ActiveMQServerSessionPlugin() {
            @Override
            public void afterCreateSession(ServerSession session) {
                if ("single".equals(session.getUsername())) {
                    session.getRemotingConnection().destroy();
                }
            }
        };
        broker.server().registerBrokerPlugin(doorman);
        try (BareClient refused = new BareClient(broker.port())) {
            assertThat(refused.send(MqttMessageBuilders.connect()
                                    .clientId("only")
                                    .cleanSession(true)
                                    .username("single")
                                    .password(new byte[] {'k', 'e', 'y'})
                                    .build())
                            .answer())
                    .isNotZero();
        } finally {
            broker.server().unRegisterBrokerPlugin(doorman);
        }

        assertThat(owner.isLive()).isTrue();
    }

    private static boolean passesWithNoConnection(String user) {
        TwinlogLoginModule module = new TwinlogLoginModule();
        module.initialize(
                new javax.security.auth.Subject(),
                new JaasCallbackHandler(user, "key", null),
                Map.of(),
                Map.of("tables", "fleet"));
        try {
            return module.login();
        } catch (LoginException refusal) {
            return false;
        }
    }

    @Test
    void aMessageThatIsHeldBackWaitsForAUserThatMayTakeIt() throws Exception {
        fleet.addUser("monitor", "+/load");
        make("loads", "*.load", RoutingType.MULTICAST);
        ClientSession session = fleet.session(broker, "monitor").start();
        var consumer = session.createConsumer("loads");
        fleet.addUser("stats", "$stats/#", "+/load");
        BareClient source = fleet.device(broker, "source", "stats");

        assertThat(source.publish("$stats/load", "hidden")).isTrue();
        assertThat(source.publish("pump/load", "plain")).isTrue();

        assertThat(consumer.receive(Fleet.PATIENCE.toMillis()).getAddress()).isEqualTo("pump.load");
        var entitled = fleet.session(broker, "stats").start().createConsumer("loads");
        assertThat(entitled.receive(Fleet.PATIENCE.toMillis()).getAddress()).isEqualTo("$stats.load");
    }

    private static void assertOnlyOwn(OnTopic action) throws Exception {
        action.run("own");
        assertThatThrownBy(() -> action.run("foreign")).hasStackTraceContaining(REFUSAL);
    }

    private static void make(String queue, String address, RoutingType type) throws Exception {
        broker.server()
                .createQueue(QueueConfiguration.of(queue).setAddress(address).setRoutingType(type), true);
    }

    private static Connection connect(Jms protocol, String user) throws Exception {
        String address = "://127.0.0.1:" + broker.port();
        Retries retries = new Retries();
        while (true) {
            ConnectionFactory factory = switch (protocol) {
                case CORE -> new ActiveMQJMSConnectionFactory("tcp" + address, user, "key");
                // The default has the machine's name, whose dots would add levels to a temporary queue.
                case OPENWIRE -> new ActiveMQConnectionFactory("tcp" + address + "?jms.connectionIDPrefix=test");
                case AMQP -> new JmsConnectionFactory("amqp" + address);
            };
            try {
                Connection connection = factory.createConnection(user, "key");
                connection.setClientID("client" + ++connections);
                connection.start();
                return connection;
            } catch (JMSException refusal) {
                assertThat(refusal).as("a login that took over a second").hasMessageNotContaining(REFUSAL);
                retries.pauseAfter(refusal);
            }
        }
    }

    /** The answer to the last frame. */
    @SafeVarargs
    private static String stomp(Supplier<String>... frames) throws Exception {
        Retries retries = new Retries();
        while (true) {
            try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), broker.port());
                    Scanner answers = new Scanner(socket.getInputStream(), UTF_8).useDelimiter("\0")) {
                socket.getOutputStream()
                        .write(("CONNECT\naccept-version:1.2\nhost:x\nlogin:bob\npasscode:key\nclient-id:client"
                                        + ++connections + "\n\n\0")
                                .getBytes(UTF_8));
                if (answers.next().contains("CONNECTED")) {
                    String answer = "";
                    for (Supplier<String> frame : frames) {
                        socket.getOutputStream().write((frame.get() + "\nreceipt:1\n\n\0").getBytes(UTF_8));
                        answer = answers.next();
                    }
                    return answer;
                }
            }
            retries.pauseAfter("no CONNECTED frame");
        }
    }

    private static boolean retain(BareClient device, String topic, String text) throws IOException {
        return device.send(MqttMessageBuilders.publish()
                        .topicName(topic)
                        .retained(true)
                        .qos(MqttQoS.AT_LEAST_ONCE)
                        .messageId(1)
                        .payload(Unpooled.copiedBuffer(text, UTF_8))
                        .build())
                .next(MqttMessageType.PUBACK)
                .isPresent();
    }
}
