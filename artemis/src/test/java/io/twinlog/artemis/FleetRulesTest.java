package io.twinlog.artemis;

import static io.twinlog.artemis.Fleet.await;
import static io.twinlog.artemis.Fleet.declare;
import static io.twinlog.artemis.Fleet.delete;
import static io.twinlog.artemis.Fleet.patiently;
import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.channel.Channel;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttProperties;
import io.netty.handler.codec.mqtt.MqttProperties.IntegerProperty;
import io.netty.handler.codec.mqtt.MqttProperties.MqttPropertyType;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.util.internal.PlatformDependent;
import io.twinlog.artemis.Fleet.Artemis;
import io.twinlog.broker.Devices;
import io.twinlog.broker.Policies;
import io.twinlog.broker.Policies.TopicList;
import io.twinlog.broker.policy.Subject;
import io.twinlog.broker.policy.TopicPattern;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.api.core.client.ClientConsumer;
import org.apache.activemq.artemis.api.core.client.ClientSession;
import org.apache.activemq.artemis.core.config.impl.SecurityConfiguration;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.remoting.impl.netty.NettyConnection;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.apache.activemq.artemis.spi.core.security.ActiveMQJAASSecurityManager;
import org.apache.activemq.artemis.spi.core.security.jaas.InVMLoginModule;
import org.eclipse.paho.client.mqttv3.IMqttDeliveryToken;
import org.eclipse.paho.client.mqttv3.MqttCallback;
import org.eclipse.paho.client.mqttv3.MqttClient;
import org.eclipse.paho.client.mqttv3.MqttConnectOptions;
import org.eclipse.paho.client.mqttv3.MqttException;
import org.eclipse.paho.client.mqttv3.MqttMessage;
import org.eclipse.paho.client.mqttv3.persist.MemoryPersistence;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Permissions, limits, kicks, sessions and queues on two real brokers that share nothing but Twinlog, with Paho as the client. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FleetRulesTest {
    private static final Map<String, Integer> LOGINS_UNTIL_ONE_FAILS = new ConcurrentHashMap<>();
    private static final Set<TopicList> BOTH = Set.of(TopicList.PUBLISH, TopicList.SUBSCRIBE);
    private static final int REFUSED = 0x80;

    private record Device(MqttClient client, boolean hadASession, BlockingQueue<String> inbox) {
        int subscribe(String filter) {
            try {
                return client.subscribeWithResponse(filter, 1).getGrantedQos()[0];
            } catch (MqttException refusal) {
                return refusal.getReasonCode();
            }
        }

        void publish(String topic, String text) throws MqttException {
            client.publish(topic, text.getBytes(UTF_8), 1, false);
        }

        /** Whether the broker takes it. */
        boolean retain(String topic, String text) {
            try {
                client.publish(topic, text.getBytes(UTF_8), 1, true);
                return true;
            } catch (MqttException refusal) {
                return false;
            }
        }
    }

    private static Fleet fleet;
    private static LocalCluster cluster;
    private static Twinlog db;
    private static Policies policies;
    private static Artemis east;
    private static Artemis west;

    @BeforeAll
    static void start(@TempDir Path folder) throws Exception {
        fleet = new Fleet(folder);
        cluster = fleet.cluster;
        db = fleet.db;
        policies = fleet.policies;
        east = startBroker("east");
        west = startBroker("west");
    }

    private static Artemis startBroker(String name) throws Exception {
        return fleet.startBroker(name, FleetRulesTest::securityWith);
    }

    private static ActiveMQJAASSecurityManager securityWith(SecurityConfiguration modules) {
        for (String user : List.of("legacy", "barred", "moved")) {
            modules.addUser(user, "key");
            modules.addRole(user, "devices");
        }
        return new ActiveMQJAASSecurityManager(InVMLoginModule.class.getName(), modules) {
            @Override
            public String getUserFromSubject(javax.security.auth.Subject subject) {
                String user = super.getUserFromSubject(subject);
                Integer left =
                        LOGINS_UNTIL_ONE_FAILS.computeIfPresent(String.valueOf(user), (same, count) -> count - 1);
                if (left != null && left == 0) {
                    // Only this method is also called for a login that Artemis has cached.
                    PlatformDependent.throwException(new ActiveMQSecurityException());
                }
                return user;
            }
        };
    }

    @AfterAll
    static void stop() throws Exception {
        fleet.stop();
    }

    @Test
    void aDeviceUsesOnlyItsOwnTopics() throws Exception {
        addUser("meters", "meters/%c/#");
        Device office = device(east, "reader", "office", true);
        office.subscribe("meters/#");
        Device meter = device(east, "m.1", "meters", true);

        assertThat(List.of(
                        "#",
                        "meters/+/flow",
                        "meters/m2/#",
                        "$share/g/meters/#",
                        "meters/m/1/#",
                        "meters/m2::meters/m.1/a"))
                .allMatch(filter -> meter.subscribe(filter) == REFUSED);
        assertThat(List.of("meters/m.1/+", "$share/g/meters/m.1/#")).allMatch(filter -> meter.subscribe(filter) == 1);
        assertThatThrownBy(() -> meter.publish("meters/m2/flow", "forged")).isInstanceOf(MqttException.class);
        device(east, "m.1", "meters", true).publish("meters/m.1/flow", "true");

        assertThat(office.inbox.take()).isEqualTo("true");
        assertThat(east.server().getAddressInfo(SimpleString.of("meters.m2.flow")))
                .isNull();
    }

    @Test
    void aWillNeedsAPermissionToo() throws Exception {
        addUser("wills", "wills/%c");
        Device office = device(east, "heir", "office", true);
        office.subscribe("wills/#");
        office.publish("wills/honest", "the address exists");
        office.inbox.take();

        for (String clientId : List.of("forger", "honest")) {
            MqttConnectOptions options = options("wills", true);
            options.setWill("wills/honest", clientId.getBytes(UTF_8), 1, false);
            device(east, clientId, options).client.disconnectForcibly(0, 1, false);
            await(() -> db.get("fleet_clients", with("id", clientId)).isEmpty());
        }

        assertThat(office.inbox.take()).isEqualTo("honest");
    }

    @Test
    void aDelayedWillNeedsItsPermissionWhenItIsDue() throws Exception {
        addUser("late", "late/denied", "late/allowed");
        Device office = device(east, "executor", "office", true);
        office.subscribe("late/#");
        MqttProperties lasting = new MqttProperties();
        lasting.add(new IntegerProperty(MqttPropertyType.SESSION_EXPIRY_INTERVAL.value(), 3600));
        MqttProperties delayed = new MqttProperties();
        delayed.add(new IntegerProperty(MqttPropertyType.WILL_DELAY_INTERVAL.value(), 3600));
        List<String> clients = List.of("denied", "allowed");
        for (String id : clients) {
            BareClient.admitted(
                            east.port(),
                            MqttMessageBuilders.connect()
                                    .protocolVersion(MqttVersion.MQTT_5)
                                    .clientId(id)
                                    .username("late")
                                    .password("key".getBytes(UTF_8))
                                    .properties(lasting)
                                    .willFlag(true)
                                    .willTopic("late/" + id)
                                    .willMessage(id.getBytes(UTF_8))
                                    .willProperties(delayed)
                                    .build())
                    .close();
            await(() -> db.get("fleet_clients", with("id", id)).isEmpty());
        }

        policies.remove(db, Subject.user("late"), BOTH, List.of("late/denied"));
        for (String id : clients) {
            // The end of a session makes its will due.
            StoredSession.of(east.server(), id).orElseThrow().discard();
        }

        assertThat(office.inbox.take()).isEqualTo("allowed");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aChangeEndsTheSubscriptionsThatItForbidsAndNoOthers(boolean isConnected) throws Exception {
        String user = "listener-" + isConnected;
        addUser(user, "open/#", "secret/#");
        Device office = device(east, "writer", "office", true);
        Device device = device(east, user, user, false);
        assertThat(List.of("open/#", "secret/#")).allMatch(filter -> device.subscribe(filter) == 1);
        assertThat(east.server().locateQueue(user + ".secret.#")).isNotNull();
        if (!isConnected) {
            device.client.disconnect();
            await(() -> db.get("fleet_clients", with("id", user)).isEmpty());
        }

        policies.remove(db, Subject.user(user), BOTH, List.of("secret/#"));
        await(() -> !isConnected || east.server().locateQueue(user + ".secret.#") == null);
        office.publish("secret/a", "secret");
        office.publish("open/a", "open");

        assertThat((isConnected ? device : device(east, user, user, false)).inbox.take())
                .isEqualTo("open");
        assertThat(east.server().locateQueue(user + ".secret.#")).isNull();
    }

    @Test
    void permissionsHoldForOtherProtocols() throws Exception {
        addUser("service", "own/#");
        ClientSession office = session(east, "office");
        office.createQueue(QueueConfiguration.of("foreign.q"));
        ClientSession service = session(east, "service");
        service.createQueue(QueueConfiguration.of("own.q"));
        service.createProducer("own.q").send(service.createMessage(true));
        ClientConsumer consumer = service.createConsumer("own.q");

        assertThatThrownBy(() -> service.createProducer("foreign.q").send(service.createMessage(true)))
                .hasMessageContaining("SEND on the topic foreign/q");
        assertThatThrownBy(() -> service.createConsumer("foreign.q")).isInstanceOf(ActiveMQSecurityException.class);
        assertThatThrownBy(() -> service.createConsumer("own.q::foreign.q")).isInstanceOf(ActiveMQException.class);
        assertThatThrownBy(() -> service.deleteQueue("foreign.q")).isInstanceOf(ActiveMQSecurityException.class);
        assertThatThrownBy(() ->
                        service.createQueue(QueueConfiguration.of("own.tap").setAddress("#")))
                .isInstanceOf(ActiveMQSecurityException.class);
        service.createProducer("own.q::foreign.q").send(service.createMessage(true));
        assertThat(east.server().locateQueue("foreign.q").getMessagesAdded()).isZero();

        policies.remove(db, Subject.user("service"), Set.of(TopicList.SUBSCRIBE), List.of("own/#"));
        await(consumer::isClosed);
        service.createProducer("own.q").send(service.createMessage(true));
    }

    @Test
    void aRetainedMessageCannotReplaceThoseOfAForeignQueue() throws Exception {
        addUser("wiper", "wiper/#");
        ClientSession office = session(east, "office");
        office.createQueue(QueueConfiguration.of("invoices"));
        for (int i = 0; i < 3; i++) {
            office.createProducer("invoices").send(office.createMessage(true));
        }

        List<Boolean> accepted = new ArrayList<>();
        for (String topic : List.of("wiper/a", "wiper/a::invoices", "wiper/a::unmade")) {
            accepted.add(device(east, "wiper", "wiper", true).retain(topic, "forged"));
        }

        assertThat(east.server().locateQueue("invoices").getMessageCount()).isEqualTo(3);
        assertThat(east.server().locateQueue("unmade")).isNull();
        assertThat(accepted).containsExactly(true, false, false);
    }

    @Test
    void aDenialCoversTheQueueThatKeepsATopicsRetainedMessage() throws Exception {
        addUser("almost");
        db.delete(policies.table(), with("subject", "all"));
        db.put(
                policies.table(),
                with("subject", "user:almost").and("denyPublish", "firmware/#").and("denySubscribe", "firmware/#"));
        Device office = device(east, "publisher", "office", true);
        assertThat(office.retain("firmware/url", "true")).isTrue();

        device(east, "almost", "almost", true).retain("$sys/mqtt/retain/firmware/url", "forged");

        office.subscribe("firmware/url");
        assertThat(office.inbox.take()).isEqualTo("true");
        Device almost = device(east, "almost", "almost", true);
        assertThat(almost.subscribe("$share/$sys/mqtt/retain/firmware/url")).isEqualTo(REFUSED);
        assertThat(almost.subscribe("$other/firmware/url")).isEqualTo(1);
    }

    @Test
    void aQueueWithTheNameOfASubscriptionBringsNoForbiddenRetainedMessage() throws Exception {
        addUser("curious", "curious/#");
        Device office = device(east, "publisher", "office", true);
        assertThat(office.retain("vault/code", "secret")).isTrue();
        assertThat(office.retain("curious/own", "open")).isTrue();
        east.server()
                .createQueue(QueueConfiguration.of("c1.vault.#")
                        .setAddress("curious.q")
                        .setConfigurationManaged(true));

        Device curious = device(east, "c1", "curious", true);
        curious.subscribe("vault/#");
        office.publish("curious/q", "live");

        assertThat(curious.inbox.take()).isEqualTo("live");
        curious.subscribe("curious/own");
        assertThat(curious.inbox.take()).isEqualTo("open");
    }

    @ParameterizedTest
    @ValueSource(strings = {"pump.orders.new", "pump.#", "pump.*", "pump\\.1.orders.#"})
    void noUserTakesTheQueueNameOfASubscriptionThatItMayNotMake(String name) throws Exception {
        addUser("squatter", "squatter/#");
        ClientSession squatter = session(east, "squatter");

        assertThatThrownBy(
                        () -> squatter.createQueue(QueueConfiguration.of(name).setAddress("squatter.q")))
                .isInstanceOf(ActiveMQSecurityException.class);
        squatter.createQueue(QueueConfiguration.of("squatter." + name).setAddress("squatter.q"));
    }

    @ParameterizedTest
    @CsvSource({"valve,alarms,ANYCAST", "valve,faults,MULTICAST", "crew,$share/crew/alarms,MULTICAST"})
    void aSubscriptionWhoseNameAnotherQueueHasGetsOneOfItsOwn(String owner, String filter, RoutingType type)
            throws Exception {
        String name = owner + "." + filter.substring(filter.lastIndexOf('/') + 1);
        session(east, "office")
                .createQueue(
                        QueueConfiguration.of(name).setAddress("decoy." + type).setRoutingType(type));

        String topic = filter.substring(filter.lastIndexOf('/') + 1);
        Device valve = device(east, "valve", "office", true);
        assertThat(valve.subscribe(filter)).isEqualTo(1);
        valve.publish("decoy/" + type, "foreign");
        valve.publish(topic, "own");
        assertThat(valve.inbox.take()).isEqualTo("own");

        valve.client.unsubscribe(filter);
        assertThat(new Permissions(east.server()).queuesOn(SimpleString.of(topic)))
                .isEmpty();
        assertThat(east.server().locateQueue(name).getConsumerCount()).isZero();
    }

    @Test
    void aWildcardBringsNoConsumerATopicThatBeginsWithADollar() throws Exception {
        addUser("monitor", "$stats/#", "load");
        ClientSession session = session(west, "office");
        session.createQueue(
                QueueConfiguration.of("everything").setAddress("#").setFilterString("AMQAddress LIKE '%load'"));
        ClientConsumer consumer = session.createConsumer("everything");
        session.start();

        Device monitor = device(west, "monitor", "monitor", true);
        monitor.publish("$stats/load", "secret");
        monitor.publish("load", "open");

        assertThat(consumer.receive().getAddress()).isEqualTo("load");
    }

    @Test
    void noUserMakesTheQueueForTheRetainedMessageOfAForbiddenTopic() throws Exception {
        addUser("early", "early/#");
        ClientSession early = session(east, "early");

        assertThatThrownBy(() -> early.createQueue(
                        QueueConfiguration.of("$sys.mqtt.retain.vault.next").setAddress("early.q")))
                .isInstanceOf(ActiveMQSecurityException.class);
        early.createQueue(QueueConfiguration.of("vault.next").setAddress("early.q"));
    }

    @Test
    void aBackslashInATopicIsJudgedAsItWasSent() throws Exception {
        addUser("corp\\ada", "homes/%u/#", "locks/#");
        policies.add(
                db,
                Subject.user("corp\\ada"),
                Set.of(TopicList.DENY_SUBSCRIBE),
                List.of(TopicPattern.parse("locks/%u/#")));
        Device ada = device(east, "ada", "corp\\ada", true);

        assertThat(Stream.of("locks/corp\\ada", "locks/corp\\ada/v1.0", "homes/corp\\ada/+", "homes/corp\\ada/v1.0")
                        .map(ada::subscribe))
                .containsExactly(REFUSED, REFUSED, 1, 1);
    }

    @Test
    void aLimitCountsBothBrokersAndAKickFreesAPlace() throws Exception {
        addUser("single");
        policies.limit(db, Subject.user("single"), 1L);
        Device first = device(east, "one", "single", true);
        assertThat(answer(west, "two", "single")).isEqualTo(MqttException.REASON_CODE_NOT_AUTHORIZED);

        Devices devices = new Devices(db, "fleet");
        assertThat(devices.kick("one").orElseThrow().address()).startsWith("127.0.0.1:");

        await(() -> !first.client.isConnected() && devices.countedFor(Subject.user("single")) == 0);
        assertThat(answer(west, "two", "single")).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void afterACleanStartElsewhereNoOldSessionIsResumed(boolean whileItsBrokerIsDown) throws Exception {
        String id = "rover-" + whileItsBrokerIsDown;
        Device old = device(east, id, "office", false);
        old.subscribe(id + "/old");
        old.client.disconnect();
        device(west, id, "office", false).client.disconnect();
        Device back = device(east, id, "office", false);
        assertThat(back.hadASession).as("after a move with no clean start").isFalse();
        back.subscribe(id + "/old");
        back.client.disconnect();
        device(east, "writer", "office", true).publish(id + "/old", "queued");

        if (whileItsBrokerIsDown) {
            east.server().stop();
        }
        device(west, id, "office", true).client.disconnect();
        east.server().start();

        Device fresh = device(east, id, "office", false);
        fresh.subscribe(id + "/new");
        fresh.publish(id + "/old", "unwanted");
        fresh.publish(id + "/new", "wanted");
        assertThat(fresh.hadASession).isFalse();
        assertThat(fresh.inbox.take()).isEqualTo("wanted");
        assertThat(east.server().locateQueue(id + "." + id + ".old")).isNull();
        assertThat(device(east, id, "office", false).hadASession).isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "MQTT_3_1_1,false,false",
        "MQTT_3_1_1,false,true",
        "MQTT_5,false,false",
        "MQTT_5,true,false",
        "MQTT_5,true,true"
    })
    void aCleanStartEndsTheSessionOfAClientThatLeftBeforeItsConnack(
            MqttVersion version, boolean beginsClean, boolean isReadLate) throws Exception {
        String id = "hasty-" + version + beginsClean + isReadLate;
        Device office = device(east, "witness", "office", true);
        office.subscribe(id);
        if (isReadLate) {
            device(west, id, "office", true).client.disconnect();
            await(() -> db.get("fleet_clients", with("id", id)).isEmpty());
        }
        cluster.pause("n1");
        try (BareClient hasty = new BareClient(east.port())) {
            hasty.send(
                            lasting(id, 3600)
                                    .protocolVersion(version)
                                    .cleanSession(beginsClean)
                                    .build(),
                            BareClient.message(id, "sent"))
                    .hangUp();
        } finally {
            cluster.resume("n1");
        }
        office.inbox.take();
        if (!isReadLate) {
            device(west, id, "office", true).client.disconnect();
        }

        assertThat(device(east, id, "office", false).hadASession)
                .as("whether the older session is resumed")
                .isFalse();
    }

    @Test
    void theRowOfAnExpiredSessionGoes() throws Exception {
        BareClient.admitted(east.port(), lasting("brief", 1).build()).close();
        BareClient.admitted(east.port(), lasting("asleep", 3600).build()).close();
        assertThat(db.get("fleet_sessions", with("client", "brief"))).isPresent();
        device(east, "awake", "office", true);
        RemotingConnection ofEast = MQTTStateManager.getInstance(east.server()).getConnectedClient("awake");

        while (db.get("fleet_sessions", with("client", "brief")).isPresent()) {
            Thread.sleep(100);
            TwinlogPlugin.storeOf("fleet", ofEast).orElseThrow().auditor.auditOnce();
        }

        assertThat(db.get("fleet_sessions", with("client", "asleep"))).isPresent();
    }

    @Test
    void aCloseHoldsNoThreadOfThePoolWhileItsSocketsThreadIsBusy() throws Exception {
        device(east, "closing", "office", true);
        Channel socket = ((NettyConnection) MQTTStateManager.getInstance(east.server())
                        .getConnectedClient("closing")
                        .getTransportConnection())
                .getNettyChannel();
        CompletableFuture<Boolean> idle = new CompletableFuture<>();
        socket.eventLoop().execute(() -> {
            var unused = socket.close();
            socket.eventLoop().execute(idle::join);
        });
        try {
            await(() -> {
                assertThat(Thread.getAllStackTraces().entrySet())
                        .filteredOn(thread -> thread.getKey().getName().endsWith("(activemq-east)"))
                        .as("the threads of the pool")
                        .isNotEmpty()
                        .noneMatch(thread -> Arrays.toString(thread.getValue()).contains("awaitUninterruptibly"));
                return db.get("fleet_clients", with("id", "closing")).isEmpty();
            });
        } finally {
            idle.complete(true);
        }
    }

    @Test
    void aUserOfAnotherModuleHasOneConnectionForAnIdAndCanMoveToTwinlog() throws Exception {
        Device first = device(east, "old-timer", "legacy", true);
        Device second = device(west, "old-timer", "legacy", true);
        await(() -> !first.client.isConnected());
        assertThat(second.subscribe("anything")).isEqualTo(1);

        addUser("legacy", "little");
        await(() -> west.server().locateQueue("old-timer.anything") == null);
        assertThat(second.subscribe("little")).isEqualTo(1);

        db.put("fleet_users", with("name", "legacy").and("enabled", false));
        await(() -> !second.client.isConnected());
    }

    @Test
    void aUserThatMovesBetweenTwoConnectionsLeavesItsOldRoles() throws Exception {
        device(east, "moved", "moved", true).client.disconnect();
        await(() -> db.get("fleet_clients", with("id", "moved")).isEmpty());
        addUser("moved", "#");
        db.transact(transaction ->
                transaction.update("fleet_users", with("name", "moved").and("roles", "")));

        assertThat(device(east, "moved", "moved", true).subscribe("news")).isEqualTo(REFUSED);
    }

    @Test
    void aPassingFailureOfArtemissLoginIsNoVerdictOnTheUser() throws Exception {
        addUser("unlucky", "#");
        LOGINS_UNTIL_ONE_FAILS.put("unlucky", 1);
        device(east, "unlucky", "unlucky", true).client.disconnect();

        LOGINS_UNTIL_ONE_FAILS.put("unlucky", 2);
        assertThat(answer(east, "unlucky", "unlucky")).isEqualTo(MqttException.REASON_CODE_BROKER_UNAVAILABLE);
        assertThat(device(east, "unlucky", "unlucky", true).client.isConnected())
                .isTrue();
    }

    @Test
    void noOtherModuleOverrulesARowAndNoCacheOutlivesOne() throws Exception {
        Device barred = device(east, "barred", "barred", true);
        db.put("fleet_users", with("name", "barred").and("enabled", false));
        await(() -> !barred.client.isConnected());
        addUser("deleted");
        device(east, "deleted", "deleted", true).client.disconnect();
        await(() -> db.get("fleet_clients", with("id", "deleted")).isEmpty());
        db.delete("fleet_users", with("name", "deleted"));

        assertThat(List.of("deleted", "barred", "nobody"))
                .allMatch(user -> answer(east, user, user) == MqttException.REASON_CODE_FAILED_AUTHENTICATION);
    }

    @Test
    void aQueueIsMadeAndDeletedOnEveryBrokerButNoMessageGoesWithIt() throws Exception {
        ClientSession session = session(east, "office");
        for (String name : List.of("local.q", "jobs.empty", "jobs.full")) {
            patiently(() -> declare(
                    session,
                    QueueConfiguration.of(name).setFilterString("size IS NULL").setMaxConsumers(3)));
        }
        assertThatThrownBy(() ->
                        session.createQueue(QueueConfiguration.of("jobs.bad").setFilterString("= =")))
                .isInstanceOf(ActiveMQException.class);
        device(east, "worker", "office", false).subscribe("jobs/mqtt");

        await(() ->
                west.server().locateQueue("jobs.empty") != null && west.server().locateQueue("jobs.full") != null);
        assertThat(west.server().locateQueue("jobs.full").getMaxConsumers()).isEqualTo(3);
        assertThat(west.server()
                        .locateQueue("jobs.full")
                        .getFilter()
                        .getFilterString()
                        .toString())
                .isEqualTo("size IS NULL");
        assertThat(List.of("local.q", "jobs.bad", "worker.jobs.mqtt"))
                .allMatch(name -> db.get("fleet_queues", with("name", name)).isEmpty());

        ClientSession sender = session(west, "office");
        sender.createProducer("jobs.full").send(sender.createMessage(true));
        west.server().stop();
        for (String name : List.of("jobs.full", "jobs.empty")) {
            delete(session, name);
        }
        west.server().start();

        await(() -> west.server().locateQueue("jobs.empty") == null);
        try (ClientSession receiver = session(west, "office")) {
            receiver.start();
            receiver.createConsumer("jobs.full").receive().acknowledge();
        }
        await(() -> west.server().locateQueue("jobs.full") == null);
    }

    @Test
    void anExclusiveQueueHasOneOwnerFromItsDeclarationAndThroughAReset() throws Exception {
        Map<String, Version> written = new ConcurrentHashMap<>();
        for (String table : List.of("fleet_queues", "fleet_queue_clients")) {
            fleet.opened(db.watch(table, List.of(Value.of("jobs.solo")), null, event -> {
                if (event instanceof WatchEvent.Changes batch) {
                    batch.changes().forEach(change -> written.putIfAbsent(table, change.version()));
                }
            }));
        }
        ClientSession owner = session(east, "office");
        List<ClientSession> rivals = List.of(session(east, "office"), session(west, "office"));

        patiently(() -> declare(owner, QueueConfiguration.of("jobs.solo").setExclusive(true)));
        patiently(() -> owner.createConsumer("jobs.solo")).close();

        await(() -> written.size() == 2 && west.server().locateQueue("jobs.solo") != null);
        assertThat(written.get("fleet_queues")).as("one transaction").isEqualTo(written.get("fleet_queue_clients"));
        cluster.kill("n1");
        cluster.start("n1");
        await(() -> db.get("fleet_queue_clients", with("id", "jobs.solo")).isPresent());
        for (ClientSession rival : rivals) {
            assertThatThrownBy(() -> patiently(() -> rival.createConsumer("jobs.solo")))
                    .hasMessageContaining("another connection owns it");
            assertThatThrownBy(() -> rival.deleteQueue("jobs.solo")).isInstanceOf(ActiveMQException.class);
        }

        owner.getSessionFactory().close();
        await(() -> db.get("fleet_queue_clients", with("id", "jobs.solo")).isEmpty());
        patiently(() -> rivals.get(1).createConsumer("jobs.solo"));
        assertThat(db.get("fleet_queue_clients", with("id", "jobs.solo"))
                        .orElseThrow()
                        .getString("broker"))
                .isEqualTo("west");
    }

    @Test
    void onlyItsOwnerDeletesAnExclusiveQueueThatIsNotShared() throws Exception {
        ClientSession owner = session(east, "office");
        ClientSession rival = session(east, "office");
        patiently(() -> declare(
                owner, QueueConfiguration.of("jobs.brief").setDurable(false).setExclusive(true)));

        assertThatThrownBy(() -> delete(rival, "jobs.brief")).hasMessageContaining("another connection owns it");

        delete(owner, "jobs.brief");
    }

    @Test
    void aBrokerThatMissedADeletionTakesTheNextDefinition() throws Exception {
        ClientSession session = session(east, "office");
        patiently(() -> declare(session, QueueConfiguration.of("jobs.again").setFilterString("size = 1")));
        await(() -> west.server().locateQueue("jobs.again") != null);

        west.server().stop();
        delete(session, "jobs.again");
        patiently(() -> declare(session, QueueConfiguration.of("jobs.again")));
        west.server().start();

        await(() -> Stream.ofNullable(west.server().locateQueue("jobs.again"))
                .anyMatch(queue -> queue.getFilter() == null));
    }

    @Test
    void theEndOfAnAutoCreatedQueueLeavesTheSharedOneOfItsName() throws Exception {
        ClientSession casual = session(west, "office");
        casual.createQueue(
                QueueConfiguration.of("jobs.auto").setAutoCreated(true).setFilterString("size = 1"));
        casual.createConsumer("jobs.auto");
        ClientSession session = session(east, "office");
        for (String name : List.of("jobs.auto", "jobs.afterAuto")) {
            patiently(() -> declare(session, QueueConfiguration.of(name)));
        }
        await(() -> west.server().locateQueue("jobs.afterAuto") != null);

        // Artemis's own deletion of an idle queue names no session either.
        west.server().destroyQueue(SimpleString.of("jobs.auto"), null, false, true);

        assertThat(db.get("fleet_queues", with("name", "jobs.auto"))
                        .orElseThrow()
                        .isNull("definition"))
                .as("whether it is deleted everywhere")
                .isFalse();
        await(() -> west.server().locateQueue("jobs.auto") != null);
    }

    @Test
    void inAnOutageOnlySharedQueuesCannotBeDeclared() throws Exception {
        ClientSession session = session(east, "office");
        Device device = device(east, "steady", "office", false);
        cluster.pause("n1");
        try {
            assertThatThrownBy(() -> session.createQueue(QueueConfiguration.of("jobs.first")))
                    .hasMessageContaining("Twinlog");
            assertThatThrownBy(() -> session.createQueue(QueueConfiguration.of("jobs.second")))
                    .hasMessageContaining("out of reach");
            session.createQueue(QueueConfiguration.of("local.third"));
            assertThat(device.subscribe("jobs/steady")).isEqualTo(1);
        } finally {
            cluster.resume("n1");
        }
        patiently(() -> declare(session, QueueConfiguration.of("jobs.second")));
        await(() -> west.server().locateQueue("jobs.second") != null);
    }

    private static void addUser(String name, String... topics) {
        fleet.addUser(name, topics);
    }

    private static MqttMessageBuilders.ConnectBuilder lasting(String clientId, int seconds) {
        MqttProperties expiry = new MqttProperties();
        expiry.add(new IntegerProperty(MqttPropertyType.SESSION_EXPIRY_INTERVAL.value(), seconds));
        return MqttMessageBuilders.connect()
                .protocolVersion(MqttVersion.MQTT_5)
                .clientId(clientId)
                .username("office")
                .password("key".getBytes(UTF_8))
                .properties(expiry);
    }

    private static MqttConnectOptions options(String user, boolean isClean) {
        MqttConnectOptions options = new MqttConnectOptions();
        options.setMqttVersion(MqttConnectOptions.MQTT_VERSION_3_1_1);
        options.setUserName(user);
        options.setPassword("key".toCharArray());
        options.setCleanSession(isClean);
        return options;
    }

    private static Device device(Artemis broker, String clientId, String user, boolean isClean) throws MqttException {
        return device(broker, clientId, options(user, isClean));
    }

    private static Device device(Artemis broker, String clientId, MqttConnectOptions options) throws MqttException {
        MqttClient client = new MqttClient("tcp://127.0.0.1:" + broker.port(), clientId, new MemoryPersistence());
        BlockingQueue<String> inbox = new LinkedBlockingQueue<>();
        client.setCallback(new MqttCallback() {
            @Override
            public void messageArrived(String topic, MqttMessage message) {
                inbox.add(new String(message.getPayload(), UTF_8));
            }

            @Override
            public void connectionLost(Throwable cause) {}

            @Override
            public void deliveryComplete(IMqttDeliveryToken token) {}
        });
        return new Device(client, client.connectWithResult(options).getSessionPresent(), inbox);
    }

    private static int answer(Artemis broker, String clientId, String user) {
        try {
            device(broker, clientId, user, true);
            return 0;
        } catch (MqttException refusal) {
            return refusal.getReasonCode();
        }
    }

    private static ClientSession session(Artemis broker, String user) throws Exception {
        return fleet.session(broker, user);
    }
}
