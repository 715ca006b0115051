package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.broker.ConnectionListener.Why;
import io.twinlog.broker.Denied.Reason;
import io.twinlog.broker.Policies.TopicList;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.Subject;
import io.twinlog.broker.policy.TopicPattern;
import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Columns;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Brokers' rules against a real node. Each test has tables of its own. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class BrokerTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final byte[] KEY = "key".getBytes(UTF_8);
    private static final String HASH = PasswordHash.of(KEY, 1).text();
    private static final Subject ACME = Subject.tenant("acme");

    private static LocalCluster cluster;
    private static Twinlog db;

    private record Client(Connection connection, CompletableFuture<Why> closed) {}

    private final List<Broker> brokers = new ArrayList<>();
    private String tables;
    private Devices devices;
    private Policies policies;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, 1);
        db = cluster.client().timeout(PATIENCE).connect();
    }

    @AfterAll
    static void stop() {
        db.close();
        cluster.close();
    }

    @BeforeEach
    void makeTables(TestInfo test) {
        tables = test.getTestMethod().orElseThrow().getName();
        makeTables();
    }

    private void makeTables() {
        devices = new Devices(db, tables);
        policies = new Policies(tables, warning -> {});
        BrokerTables.create(db, tables).join();
        for (String user : List.of("ada", "bob")) {
            db.put(
                    tables + "_users",
                    with("name", user)
                            .and("keyHash", HASH)
                            .and("enabled", true)
                            .and("roles", "pumps")
                            .and("tenant", "acme"));
        }
    }

    @AfterEach
    void closeBrokers() {
        brokers.forEach(Broker::close);
    }

    @Test
    void aDeviceIsListedWhereItLastConnected() {
        Client first = admit(broker("b1"), "pump", "ada").join();
        Client second = admit(broker("b2"), "pump", "ada").join();

        assertThat(first.closed.join()).isEqualTo(Why.DISPLACED);
        assertThat(second.connection.displacedOn()).contains("b1");
        Instant time = Instant.ofEpochMilli(second.connection.resumption().connectedAt());
        Device listed = new Device("pump", "b2", second.connection.id(), "ada", "acme", "10.0.0.7:4000", time);
        assertThat(devices.list()).containsExactly(listed);

        reset();
        await(() -> devices.list().toList().equals(List.of(listed)));
    }

    @Test
    void aChangeOfPermissionsReachesOpenConnections() {
        Connection ada = admit(broker("b1"), "pump", "ada").join().connection;
        Connection bob = admit(broker("b2"), "valve", "bob").join().connection;
        assertThat(ada.rights().mayPublish("$any/topic")).isTrue();

        allow(Subject.user("ada"), TopicList.PUBLISH, "%t/%u/%c/#");
        await(() ->
                !bob.rights().mayPublish("acme/ada/pump/flow") && !ada.rights().mayPublish("acme/ada/valve"));
        await(() -> ada.rights().mayPublish("acme/ada/pump/flow"));

        allow(Subject.role("pumps"), TopicList.SUBSCRIBE, "orders/#");
        await(() ->
                bob.rights().maySubscribe("$share/g/orders/+") && ada.rights().maySubscribe("orders/#"));
        allow(ACME, TopicList.DENY_SUBSCRIBE, "orders/secret");
        await(() -> !bob.rights().maySubscribe("orders/+"));
        assertThat(bob.rights().maySubscribe("orders/open")).isTrue();

        policies.remove(db, Subject.role("pumps"), Set.of(TopicList.SUBSCRIBE), List.of("orders/#"));
        await(() -> !bob.rights().maySubscribe("orders/open"));
    }

    @Test
    void aPermissionThatMovesBetweenSubjectsIsNeverMissed() {
        List<Subject> holders = List.of(Subject.user("ada"), Subject.role("pumps"), ACME);
        allow(holders.get(0), TopicList.SUBSCRIBE, "news");
        Broker broker = broker("b1");
        Set<Boolean> seen = ConcurrentHashMap.newKeySet();
        CompletableFuture<Connection> open = new CompletableFuture<>();
        ConnectionListener listener = new ConnectionListener() {
            @Override
            public void onClose(Why why) {}

            @Override
            public void onChanged() {
                seen.add(open.join().rights().maySubscribe("news"));
            }
        };
        open.complete(
                broker.admit(new Request("pump", "ada", KEY, null), listener).join());

        for (int move = 0; move < 100; move++) {
            Steps steps = new Steps();
            steps.delete(policies.table(), with("subject", holders.get(move % 3).key()));
            steps.put(
                    policies.table(),
                    with("subject", holders.get((move + 1) % 3).key()).and("subscribe", "news"));
            db.run(steps);
            seen.add(admit(broker, "valve", "ada").join().connection.rights().maySubscribe("news"));
        }

        assertThat(seen).containsOnly(true);
    }

    @Test
    void aDenialThatCannotBeReadDeniesEverything() {
        db.put(policies.table(), with("subject", "all").and("denyPublish", "a/#/b"));

        Rights rights = admit(broker("b1"), "pump", "ada").join().connection.rights();

        assertThat(List.of("c", "$c")).noneMatch(rights::mayPublish);
    }

    @Test
    void aListThatAProgramHasWrittenPastItsLimitAllowsNoMore() {
        String topics = IntStream.rangeClosed(1, 1001).mapToObj(i -> "t" + i).collect(Collectors.joining(","));
        db.put(
                policies.table(),
                with("subject", "all")
                        .and("publish", topics)
                        .and("subscribe", "#")
                        .and("denySubscribe", topics));

        Rights rights = admit(broker("b1"), "pump", "ada").join().connection.rights();

        assertThat(List.of("t1", "t1000", "t1001"))
                .filteredOn(rights::mayPublish)
                .containsExactly("t1", "t1000");
        assertThat(List.of("t1001", "other")).noneMatch(rights::maySubscribe);
    }

    @Test
    void aLimitHoldsExactlyAmongBrokersThatAdmitAtOnce() {
        policies.limit(db, ACME, 100L);
        List<Broker> three = List.of(broker("b1"), broker("b2"), broker("b3"));

        for (int round = 0; round < 3; round++) {
            List<CompletableFuture<Client>> wave = IntStream.range(0, 900)
                    .mapToObj(i -> admit(three.get(i % 3), "d" + i, i % 2 == 0 ? "ada" : "bob"))
                    .toList();

            assertThat(wave.stream().map(BrokerTest::denial).flatMap(Optional::stream))
                    .hasSize(800)
                    .containsOnly(Reason.LIMIT);
            await(() -> devices.countedFor(ACME) == 100);
            wave.forEach(client -> client.thenCompose(admitted -> admitted.connection.release())
                    .exceptionally(denied -> null)
                    .join());
            await(() -> devices.countedFor(ACME) == 0);
        }
    }

    @Test
    void aDeviceAtItsLimitCanMoveToAnotherBroker() {
        policies.limit(db, Subject.user("ada"), 1L);
        Client first = admit(broker("b1"), "pump", "ada").join();
        Broker other = broker("b2");

        assertThat(denial(admit(other, "valve", "ada"))).contains(Reason.LIMIT);
        assertThat(denial(admit(other, "pump", "ada"))).isEmpty();

        assertThat(first.closed.join()).isEqualTo(Why.DISPLACED);
        await(() -> devices.countedFor(Subject.user("ada")) == 1);
    }

    @Test
    void aCountSurvivesAResetAndEndsWithItsBroker() {
        Broker dying = broker("b1", Duration.ofSeconds(2));
        Broker living = broker("b2");
        List<Client> older = List.of(
                admit(dying, "d1", "ada").join(),
                admit(dying, "d2", "ada").join(),
                admit(living, "d3", "bob").join());

        policies.limit(db, ACME, 2L);
        await(() -> devices.countedFor(ACME) == 3);
        reset();
        await(() -> devices.countedFor(ACME) == 3);
        assertThat(older).noneMatch(client -> client.closed.isDone());

        dying.abandon();
        await(() -> devices.countedFor(ACME) == 1);
        assertThat(denial(admit(living, "d4", "ada"))).isEmpty();
        assertThat(denial(admit(living, "d5", "ada"))).contains(Reason.LIMIT);
    }

    @Test
    void aKickEndsOneConnectionAndNoLaterOne() {
        Broker broker = broker("b1");
        Client kicked = admit(broker, "pump", "ada").join();

        assertThat(devices.kick("pump")).map(Device::broker).contains("b1");

        assertThat(kicked.closed.join()).isEqualTo(Why.KICKED);
        assertThat(denial(resume(broker("b1"), kicked))).contains(Reason.KICKED);
        Client next = admit(broker, "pump", "ada").join();
        kicked.connection.release().join();
        assertThat(db.get(tables + "_kicks", with("client", "pump"))).isPresent();
        assertThat(next.closed).isNotDone();
    }

    @Test
    void aKickAlsoEndsADisplacedConnectionWhoseBrokerIsAway() {
        Broker away = broker("b1");
        Client displaced = admit(away, "pump", "ada").join();
        away.abandon();
        Client listed = admit(broker("b2"), "pump", "ada").join();

        assertThat(devices.kick("pump")).map(Device::broker).contains("b2");
        assertThat(listed.closed.join()).isEqualTo(Why.KICKED);
        listed.connection.release().join();

        assertThat(denial(resume(broker("b1"), displaced))).contains(Reason.KICKED);
    }

    @Test
    void aKickReachesAConnectionWhoseBrokerIsAwayThroughAReset() {
        Broker away = broker("b1");
        Client stolen = admit(away, "pump", "ada").join();
        away.abandon();
        reset();

        assertThat(devices.kick("pump")).isEmpty();
        reset();

        assertThat(denial(resume(broker("b1"), stolen))).contains(Reason.KICKED);
    }

    @Test
    void aResumedConnectionKeepsItsIdAndItsRank() {
        Broker before = broker("b1");
        Client stays = admit(before, "stays", "ada").join();
        Client moves = admit(before, "moves", "ada").join();
        List<Device> listed = devices.list()
                .filter(device -> device.clientId().equals("stays"))
                .toList();
        before.abandon();
        Broker other = broker("b2");
        Client moved = admit(other, "moves", "ada").join();

        Broker after = broker("b1");
        Client resumed = resume(after, stays).join();

        assertThat(denial(resume(after, moves))).contains(Reason.ID_IN_USE);
        assertThat(moved.closed).isNotDone();
        assertThat(devices.list()).containsAll(listed).hasSize(2);

        Client again = resume(after, stays).join();
        assertThat(resumed.closed.join()).isEqualTo(Why.DISPLACED);
        assertThat(devices.list()).containsAll(listed);
        assertThat(again.closed).isNotDone();

        admit(other, "stays", "ada").join();
        assertThat(again.closed.join()).isEqualTo(Why.DISPLACED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"keyHash", "roles", "tenant", "clientIds"})
    void whatEndsAConnectionAlsoForbidsItsResumption(String column) {
        Broker broker = broker("b1");
        Client open = admit(broker, "pump", "ada").join();
        Resumption ticket = open.connection.resumption();

        db.put(tables + "_users", withOther(column));

        assertThat(open.closed.join()).isEqualTo(Why.USER);
        assertThat(denial(broker.resume(ticket, why -> {})))
                .contains(column.equals("clientIds") ? Reason.BAD_ID : Reason.BAD_USER);
    }

    private static Columns withOther(String column) {
        Map<String, String> row = new HashMap<>(Map.of("keyHash", HASH, "roles", "pumps", "tenant", "acme"));
        row.put(column, PasswordHash.of(new byte[1], 1).text());
        return row.entrySet().stream()
                .map(entry -> with(entry.getKey(), entry.getValue()))
                .reduce(with("name", "ada").and("enabled", true), Columns::and);
    }

    @Test
    void aCleanStartEndsTheSessionsOfOtherBrokersOnce() {
        Broker home = broker("home, east");
        Broker other = broker("other");
        assertThat(findsAStaleSession(home, false, true)).isFalse();
        assertThat(findsAStaleSession(other, false, true)).isFalse();
        assertThat(findsAStaleSession(home, false, true))
                .as("after a move with no clean start")
                .isFalse();

        assertThat(findsAStaleSession(other, true, false)).isFalse();
        reset();

        assertThat(findsAStaleSession(home, false, true)).isTrue();
        assertThat(findsAStaleSession(home, false, true)).as("its new session").isFalse();
    }

    @Test
    void aCleanStartThatWasGivenUpDoesNotHideASessionFromTheNext() {
        Broker home = broker("home");
        assertThat(findsAStaleSession(home, false, true)).isFalse();
        Connection givenUp = home.connect(new Request("pump", "ada", KEY, null, true, true, false), why -> {});
        givenUp.checked().join();
        givenUp.takeId().join();
        givenUp.session().record(List.of()).join();
        givenUp.release().join();

        assertThat(findsAStaleSession(broker("other"), true, false)).isFalse();

        assertThat(findsAStaleSession(home, false, true)).isTrue();
    }

    @Test
    void anAuditForgetsOnlyItsOwnBrokersExpiredSessions() throws Exception {
        Broker home = broker("home");
        Broker other = broker("other");
        findsAStaleSession(home, false, true);
        findsAStaleSession(other, true, true);

        other.sessionAudit().run(Set.of(), clientId -> false);
        home.sessionAudit().run(Set.of("pump"), clientId -> true);
        assertThat(findsAStaleSession(home, false, true)).isTrue();

        home.sessionAudit().run(Set.of(), clientId -> false);
        assertThat(db.get(tables + "_sessions", with("client", "pump"))).isEmpty();
    }

    @Test
    void anAuditRecordsTheSessionsOfAnEarlierRelease() throws Exception {
        giveOwnerlessSessionsToAda();
        Broker home = broker("home");
        home.sessionAudit().run(Set.of("pump"), clientId -> true);

        findsAStaleSession(broker("other"), true, false);

        assertThat(findsAStaleSession(home, false, true)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 100})
    void aCleanStartDuringTheFirstAuditEndsAnOlderSession(int others) throws Exception {
        giveOwnerlessSessionsToAda();
        Broker home = broker("home");
        home.sessionAudit().run(Set.of(), clientId -> false);
        home.sessionAudit().list(List.of("expired"), true);
        Set<String> older = new HashSet<>(Set.of("pump"));
        IntStream.range(0, others).forEach(number -> older.add("valve" + number));

        auditDuringACleanStart(home, older);

        assertThat(findsAStaleSession(home, false, true)).isTrue();
        assertThat(db.get(tables + "_sessions", with("client", ""))).isEmpty();
    }

    @Test
    void aCleanStartDuringTheFirstAuditOfARestoredTableEndsASessionThatItLacks() throws Exception {
        Broker home = broker("home");
        List<String> restored =
                IntStream.range(0, 100).mapToObj(number -> "valve" + number).toList();
        Set<String> lasting = new HashSet<>(restored);
        lasting.add("pump");
        home.sessionAudit().run(lasting, clientId -> true);

        replaceTheClusterOf(home);
        giveOwnerlessSessionsToAda();
        home.sessionAudit().list(restored, true);
        auditDuringACleanStart(home, lasting);

        assertThat(findsAStaleSession(home, false, true)).isTrue();
    }

    @Test
    void aRestoreEndsTheRestBetweenAudits() {
        Broker home = broker("home");
        SessionAudit audit = home.sessionAudit();
        AtomicInteger passes = new AtomicInteger();
        Thread audits = new Thread(() -> audit.repeat(() -> {
            audit.run(Set.of("pump"), clientId -> true);
            passes.incrementAndGet();
            return 1_000_000;
        }));
        audits.start();
        try {
            await(() -> passes.get() > 0);

            replaceTheClusterOf(home);

            await(() -> db.get(tables + "_sessions", with("client", "pump")).isPresent());
        } finally {
            audits.interrupt();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aSessionThatBeginsDuringAnAuditStaysRecorded(int afterLook) throws Exception {
        Broker home = broker("home");
        findsAStaleSession(home, false, true);
        AtomicInteger looks = new AtomicInteger();

        home.sessionAudit().run(Set.of(), clientId -> {
            if (looks.incrementAndGet() == afterLook) {
                CompletableFuture.runAsync(() -> findsAStaleSession(home, false, true))
                        .join();
            }
            return looks.get() > afterLook;
        });

        findsAStaleSession(broker("other"), true, false);
        assertThat(findsAStaleSession(home, false, true)).isTrue();
    }

    @Test
    void aBrokerThatStartsAfterARestoreCountsAsHavingTheSessionsThatTheBackupLacks() throws Exception {
        giveOwnerlessSessionsToAda();
        Set<String> lasting = new HashSet<>(Set.of("pump"));
        Steps restored = new Steps();
        for (int number = 0; number < 100; number++) {
            lasting.add("valve" + number);
            restored.put(
                    tables + "_sessions",
                    with("client", "valve" + number).and("current", "home").and("cluster", db.clusterId() + 1));
        }
        db.run(restored);

        auditDuringACleanStart(broker("home"), lasting);

        assertThat(findsAStaleSession(broker("home"), false, true)).isTrue();
    }

    @Test
    void theSessionsOfRelease06KeepTheirMarksAndGetTheirUsers() {
        giveOwnerlessSessionsToAda();
        String table = tables + "_sessions";
        db.tables().drop(table);
        db.tables().create(Sessions.definition(tables));
        db.put(
                table,
                with("client", "pump")
                        .and("current", "other")
                        .and("stale", "home")
                        .and("cluster", db.clusterId()));
        Broker home = broker("home");

        assertThat(findsAStaleSession(broker("other"), false, true)).isFalse();
        assertThat(denial(admit(home, "pump", "bob"))).contains(Reason.ID_IN_USE);
        assertThat(findsAStaleSession(home, false, true)).isTrue();
        // A broker of that release does this at each start.
        db.tables().create(Sessions.definition(tables));
    }

    @Test
    void aCleanStartThatWaitedLongEndsNoSessionThatBeganMeanwhile() {
        Broker slow = broker("slow");
        Broker home = broker("home");
        findsAStaleSession(home, false, true);

        assertThat(slow.admit(new Request("pump", "ada", KEY, null, true, true, false), PATIENCE, why -> {}))
                .failsWithin(PATIENCE)
                .withThrowableThat()
                .withMessageContaining("was delayed");

        assertThat(findsAStaleSession(home, false, true)).isFalse();
    }

    @Test
    void aUserThatWasDisabledForAMomentLosesItsConnections() {
        Executor thread = Logins.newExecutor();
        Broker broker = Broker.of(
                        "b1",
                        cluster.seatAddresses(),
                        seats -> Twinlog.options(seats).timeout(PATIENCE))
                .tables(tables)
                .loginsOn(thread)
                .open();
        brokers.add(broker);
        Client open = admit(broker, "pump", "ada").join();
        CompletableFuture<Boolean> isBack = new CompletableFuture<>();
        thread.execute(isBack::join);

        for (boolean enabled : List.of(false, true)) {
            Steps change = new Steps();
            change.update(tables + "_users", with("name", "ada").and("enabled", enabled));
            db.run(change);
        }
        isBack.complete(true);

        assertThat(open.closed).succeedsWithin(PATIENCE).isEqualTo(Why.USER);
    }

    @Test
    void aBrokerGoesOnAfterARestoreThoughItsFirstNewClientFails() {
        AtomicInteger clients = new AtomicInteger();
        Broker broker = Broker.of("b1", cluster.seatAddresses(), seats -> {
                    if (clients.incrementAndGet() == 2) {
                        throw new IllegalArgumentException("the token's file is missing");
                    }
                    return Twinlog.options(seats).timeout(PATIENCE);
                })
                .tables(tables)
                .open();
        brokers.add(broker);
        broker.ready().join();

        replaceTheClusterOf(broker);

        assertThat(denial(admit(broker, "pump", "ada"))).isEmpty();
    }

    @Test
    void aCleanStartThatOnlyFoundItsIdFreeEndsNoSessionOfTheConnectionThatOverrulesIt() {
        Broker away = broker("home");
        Connection first = away.admit(new Request("pump", "ada", KEY, null, false, false, true), why -> {})
                .join();
        away.abandon();
        reset();
        Broker other = broker("other");
        Client rival = client(
                        listener -> other.admit(new Request("pump", "ada", KEY, null, false, true, false), listener))
                .join();
        Broker back = broker("home");
        Connection winner = back.resume(first.resumption(), why -> {}).join();
        assertThat(rival.closed.join()).isEqualTo(Why.DISPLACED);
        await(() -> db.get(tables + "_sessions", with("client", "pump"))
                .orElseThrow()
                .getString("stale")
                .isEmpty());
        winner.release().join();

        assertThat(findsAStaleSession(back, false, true)).isFalse();
    }

    @Test
    @KnownBug(journal = "a-restart-forgets-why-devices-left", failsWith = "the refusals that it tells of")
    void aBrokerStillSaysWhyItRefusedADeviceAfterARestart() {
        Broker first = broker("home");
        assertThat(denial(admit(first, "pump", "nobody"))).contains(Reason.BAD_USER);
        assertThat(first.endings().of("pump", null)).hasSize(1);
        first.close();

        Broker second = broker("home");
        admit(second, "valve", "ada").join();

        assertThat(second.endings().of("pump", null))
                .as("the refusals that it tells of")
                .hasSize(1);
    }

    @Test
    void aClientThatLeavesAfterItHasTakenItsIdHasClosedTheOwner() {
        Broker home = broker("home");
        Client owner = admit(home, "pump", "ada").join();
        Connection leaving = broker("other").connect(new Request("pump", "ada", KEY, null), why -> {});
        leaving.checked().thenCompose(checked -> leaving.takeId()).join();

        leaving.release().join();

        assertThat(owner.closed).succeedsWithin(PATIENCE).isEqualTo(Why.DISPLACED);
        assertThat(home.owner("pump").join()).as("who has the ID").isEmpty();
    }

    @Test
    @KnownBug(journal = "a-client-that-fails-after-taking-its-id-has-displaced", failsWith = "who has the ID")
    void aClientThatIsRefusedAfterItHasTakenItsIdDisplacesNobody() {
        Broker home = broker("home");
        admit(home, "pump", "ada").join();
        Connection refused = broker("other").connect(new Request("pump", "ada", KEY, null), why -> {});
        refused.checked().thenCompose(checked -> refused.takeId()).join();

        refused.release().join();

        assertThat(home.owner("pump").join()).as("who has the ID").isPresent();
    }

    @Test
    void aConnectionIsClosedIfABrokerOf06HasEndedItsSession() {
        Broker away = broker("home");
        Client unaware = client(
                        listener -> away.admit(new Request("pump", "ada", KEY, null, true, false, true), listener))
                .join();
        away.abandon();
        writeSessionsAs06("", "home");

        assertThat(resume(broker("home"), unaware).join().closed)
                .succeedsWithin(PATIENCE)
                .isEqualTo(Why.DISPLACED);
    }

    @Test
    void aDeviceThatMovesToAnotherUserKeepsAllItsSessions() {
        Broker other = broker("other");
        String left = keepSession(other, "ada", null);
        Columns eve = with("name", "eve").and("keyHash", HASH).and("enabled", true);
        db.put(
                tables + "_users",
                with("name", "eve").and("keyHash", HASH).and("enabled", true).and("clientIds", "pump"));
        keepSession(broker("home"), "eve", null);
        db.put(tables + "_users", eve);
        other.sessionAudit().list(List.of("pump"), true, id -> left);

        assertThat(denial(admit(other, "pump", "ada"))).contains(Reason.ID_IN_USE);
        assertThat(keepSession(other, "eve", left)).endsWith(SessionStamp.ownerFor("eve"));
    }

    @Test
    void aVisitToABrokerOf06LeavesTheIdToItsUser() {
        keepSession(broker("home"), "ada", null);
        writeSessionsAs06("home,old", "");

        assertThat(denial(admit(broker("other"), "pump", "bob")))
                .as("a stranger's refusal")
                .contains(Reason.ID_IN_USE);
    }

    @Test
    void anEntitledUserThatFailsAfterItsStampLeavesTheSessionToItsOwner() {
        db.put(
                tables + "_users",
                with("name", "bob").and("keyHash", HASH).and("enabled", true).and("clientIds", "pump"));
        Broker home = broker("home");
        String stamp = null;
        for (String user : List.of("ada", "bob", "ada")) {
            Connection client = home.connect(new Request("pump", user, KEY, null, true, false, true), why -> {});
            client.checked().thenCompose(checked -> client.takeId()).join();
            SessionClaim.Verdict verdict = client.session().judge(stamp, List.of());
            assertThat(verdict.isStale()).isFalse();
            stamp = verdict.newStamp();
            if (user.equals("ada")) {
                client.session().record(List.of()).join();
            }
            client.release().join();
        }

        assertThat(SessionStamp.parse(stamp).orElseThrow().isOf("ada")).isTrue();
    }

    @Test
    void aBrokerMakesItsOwnTablesAgain() {
        policies.limit(db, ACME, 5L);
        Broker broker = broker("b1");
        admit(broker, "pump", "ada").join();

        Stream.of("_counts", "_sessions", "_kicks").forEach(table -> db.tables().drop(tables + table));

        await(() -> admit(broker, "valve", "ada")
                .handle((client, error) -> error == null)
                .join());
        await(() -> devices.countedFor(ACME) == 2);
    }

    @Test
    void aTableThatIsGoneHasNoUsersAndIsNoOutage() {
        assertThat(new Users("dropped", warning -> {}).find(db, List.of("ada")).join())
                .containsExactly(User.NO_TABLE);
    }

    @Test
    void aNameThatNoRowCanHaveDoesNotHideTheUsersThatAreReadWithIt() {
        for (String name : List.of("cut\uD83D", "x".repeat(9000))) {
            assertThat(new Users(tables, warning -> {})
                            .find(db, List.of("ada", name, "bob"))
                            .join())
                    .extracting(User::roles)
                    .containsExactly(Set.of("pumps"), Set.of(), Set.of("pumps"));
        }
    }

    private static boolean findsAStaleSession(Broker broker, boolean cleanStart, boolean keepsSession) {
        Connection connection = broker.admit(
                        new Request("pump", "ada", KEY, null, true, cleanStart, keepsSession), why -> {})
                .join();
        if (connection.hasStaleSession()) {
            connection.confirmDiscarded(List.of(broker.name())).join();
        }
        connection.release().join();
        return connection.hasStaleSession();
    }

    private void giveOwnerlessSessionsToAda() {
        new Heirs(db, tables).assign("", Heir.user("ada"));
    }

    private void auditDuringACleanStart(Broker home, Set<String> lasting) throws InterruptedException {
        AtomicInteger looks = new AtomicInteger();
        home.sessionAudit().run(lasting, clientId -> {
            if (looks.incrementAndGet() == 1) {
                findsAStaleSession(broker("other"), true, false);
            }
            return lasting.contains(clientId);
        });
    }

    /** To a broker, this is the restore of a backup that has only the users. */
    private void replaceTheClusterOf(Broker broker) {
        db.close();
        cluster.kill("n1");
        cluster.wipe("n1");
        cluster.start("n1");
        cluster.awaitReady("n1");
        db = cluster.client().timeout(PATIENCE).connect();
        makeTables();
        await(() -> broker.db().clusterId() == db.clusterId()
                && broker.ready().handle((ready, error) -> error == null).join());
    }

    private void allow(Subject subject, TopicList list, String topic) {
        policies.add(db, subject, Set.of(list), List.of(TopicPattern.parse(topic)));
    }

    /** The pump connects to a broker whose session has this stamp, and leaves. Returns the stamp that it has then. */
    private static String keepSession(Broker broker, String user, String stamp) {
        Connection client = broker.connect(new Request("pump", user, KEY, null, true, false, true), why -> {});
        client.checked().thenCompose(checked -> client.takeId()).join();
        String next = client.session().judge(stamp, List.of()).newStamp();
        client.session().record(List.of()).join();
        client.release().join();
        return next == null ? stamp : next;
    }

    private void writeSessionsAs06(String current, String stale) {
        db.put(
                tables + "_sessions",
                with("client", "pump")
                        .and("current", current)
                        .and("stale", stale)
                        .and("cluster", db.clusterId()));
    }

    private Broker broker(String name) {
        return broker(name, PATIENCE);
    }

    private Broker broker(String name, Duration ttl) {
        Broker broker = Broker.of(
                        name,
                        cluster.seatAddresses(),
                        seats -> Twinlog.options(seats).timeout(PATIENCE))
                .tables(tables)
                .ttl(ttl)
                .open();
        brokers.add(broker);
        broker.ready().join();
        return broker;
    }

    private static CompletableFuture<Client> admit(Broker broker, String clientId, String user) {
        return client(listener -> broker.admit(new Request(clientId, user, KEY, "10.0.0.7:4000"), listener));
    }

    private static CompletableFuture<Client> resume(Broker broker, Client earlier) {
        return client(listener -> broker.resume(earlier.connection.resumption(), listener));
    }

    private static CompletableFuture<Client> client(
            Function<ConnectionListener, CompletableFuture<Connection>> opening) {
        CompletableFuture<Why> closed = new CompletableFuture<>();
        return opening.apply(closed::complete).thenApply(connection -> {
            var unused = closed.thenCompose(why -> connection.release());
            return new Client(connection, closed);
        });
    }

    /** Empty if it succeeds. */
    private static Optional<Reason> denial(CompletableFuture<?> admission) {
        try {
            admission.join();
            return Optional.empty();
        } catch (CompletionException failure) {
            assertThat(failure).hasCauseInstanceOf(Denied.class);
            return Optional.of(((Denied) failure.getCause()).reason());
        }
    }

    private static void reset() {
        cluster.kill("n1");
        cluster.start("n1");
        cluster.awaitReady("n1");
    }

    private static void await(BooleanSupplier condition) {
        assertThat(Waiting.until(condition, PATIENCE)).isTrue();
    }
}
