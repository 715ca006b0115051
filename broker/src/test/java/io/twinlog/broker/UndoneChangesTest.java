package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.client.Columns;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.Version;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A connection is judged by all that happened to its user while its broker was away or behind. */
@Timeout(180)
class UndoneChangesTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final String USERS = "mqtt_users";
    private static final byte[] PASSWORD = "key".getBytes(UTF_8);
    private static final String HASH = PasswordHash.of(PASSWORD, 0).text();
    private static final String OTHER_HASH = PasswordHash.of(new byte[1], 0).text();

    private static LocalCluster cluster;
    private static Twinlog db;

    private final ExecutorService logins = Executors.newSingleThreadExecutor(Logins::newThread);
    private Broker broker;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, 1);
        db = cluster.client().timeout(PATIENCE).connect();
        BrokerTables.create(db, "mqtt").join();
    }

    @AfterAll
    static void stop() {
        db.close();
        cluster.close();
    }

    @BeforeEach
    void open() {
        broker = Broker.of(
                        "east",
                        cluster.seatAddresses(),
                        seats -> Twinlog.options(seats).timeout(PATIENCE))
                .loginsOn(logins)
                .open();
    }

    @AfterEach
    void close() {
        broker.close();
    }

    @ParameterizedTest
    @CsvSource({
        "enabled, false, false",
        "row, , false",
        "roles, valves, false",
        "tenant, other, false",
        "keyHash, OTHER, false",
        "clientIds, valve-*, false",
        "roles, 'pumps,valves', false",
        "keyHash, 'OTHER,SAME', true",
        "clientIds, pump-*, true",
        "tenant, acme, true"
    })
    void aChangeThatWasUndoneCountsAsIfTheBrokerHadSeenIt(String column, String value, boolean resumes) {
        Resumption ticket = admit("ada");
        close();
        changeAndUndo(column, value);
        open();

        assertThat(resumes(ticket).join()).isEqualTo(resumes);
        assertThat(staysThrough(() -> changeAndUndo(column, value)))
                .as("on a broker that runs")
                .isEqualTo(resumes);
    }

    private static void changeAndUndo(String column, String value) {
        switch (column) {
            case "row" -> db.delete(USERS, with("name", "ada"));
            case "enabled" -> update("ada", with(column, false));
            default ->
                update("ada", with(column, value.replace("OTHER", OTHER_HASH).replace("SAME", HASH)));
        }
        putUser("ada");
    }

    @Test
    void aGapThatTheLogCannotFillEndsEveryConnection() {
        CompletableFuture<?> closed = behindDuring(() -> {
            db.tables().drop(USERS);
            BrokerTables.create(db, "mqtt").join();
            putUser("ada");
        });

        assertThat(closed).succeedsWithin(PATIENCE);
    }

    @Test
    void andSaysSoWithoutBlamingItsUser() {
        aGapThatTheLogCannotFillEndsEveryConnection();

        assertThat(broker.endings().count(Ending.Kind.DISCONNECTION, Cause.USER_IN_DOUBT))
                .isOne();
    }

    @Test
    void aMissingTableOfUsersDoesNotPassForAWrongPassword() {
        try {
            behindDuring(() -> db.tables().drop(USERS)).join();

            assertThat(broker.endings().count(Ending.Kind.DISCONNECTION, Cause.NO_USERS))
                    .isOne();
            assertThat(broker.admit(request("ada"), why -> {}))
                    .failsWithin(PATIENCE)
                    .withThrowableThat()
                    .withMessageContaining("the table of users is missing");
        } finally {
            BrokerTables.create(db, "mqtt").join();
        }
    }

    private boolean staysThrough(Runnable changes) {
        CompletableFuture<?> closed = behindDuring(changes);
        Connection later = broker.admit(request("ada", "pump-later"), why -> {}).join();
        awaitNewsOf(later, update("ada", with("roles", "pumps,valves")));
        // The read for this one follows those that the news has caused.
        broker.admit(request("ada", "pump-last"), why -> {}).join();
        return !closed.isDone();
    }

    /** The broker reads no user meanwhile. The result completes when ada's connection from before is closed. */
    private CompletableFuture<?> behindDuring(Runnable changes) {
        putUser("ada");
        CompletableFuture<Boolean> closed = new CompletableFuture<>();
        broker.admit(request("ada"), why -> closed.complete(true)).join();
        CompletableFuture<Boolean> changed = new CompletableFuture<>();
        logins.execute(changed::join);
        changes.run();
        changed.complete(true);
        return closed;
    }

    @Test
    void eachOfManyIsJudgedFromItsOwnVersionThroughAReset() {
        List<Resumption> tickets = new ArrayList<>();
        for (int i = 0; i < 60; i++) {
            putUser("u" + i);
            update("u" + i, with("enabled", false));
            tickets.add(admit("u" + i));
        }
        close();
        IntStream.range(0, 60).filter(i -> i % 3 == 0).forEach(i -> disableAndEnable("u" + i));
        cluster.restart();
        cluster.awaitReady();
        open();
        Collections.shuffle(tickets, new Random(10));

        List<CompletableFuture<Boolean>> answers =
                tickets.stream().map(this::resumes).toList();

        for (int i = 0; i < tickets.size(); i++) {
            String user = tickets.get(i).user();
            assertThat(answers.get(i).join()).as(user).isEqualTo(Integer.parseInt(user.substring(1)) % 3 != 0);
        }
    }

    @Test
    void whatTheLogCannotTellIsClosedThoughItsTicketIsOfRelease07() {
        Resumption early = admit("early");
        Resumption old = admit("old");
        close();
        db.tables().drop(USERS);
        BrokerTables.create(db, "mqtt").join();
        List.of("early", "old").forEach(UndoneChangesTest::putUser);
        open();
        Resumption late = admit("late");
        close();
        open();
        Resumption unversioned = new Resumption(
                old.standing(), old.roles(), old.tenant(), null, old.connectedAt(), old.hashFingerprint(), null, 0);

        List<CompletableFuture<Boolean>> answers = List.of(resumes(early), resumes(unversioned), resumes(late));

        assertThat(answers).map(CompletableFuture::join).containsExactly(false, false, true);
    }

    @Test
    void aResumedConnectionEndsByLaterNews() {
        Resumption ticket = admit("ada");
        close();
        open();
        CompletableFuture<Boolean> closed = new CompletableFuture<>();
        broker.resume(ticket, why -> closed.complete(true)).join();
        CompletableFuture<Boolean> changed = new CompletableFuture<>();
        logins.execute(changed::join);
        changeAndUndo("roles", "valves");
        changed.complete(true);

        assertThat(closed).succeedsWithin(PATIENCE);
    }

    @Test
    void aBrokerThatGetsItsOwnCredentialKeepsItsCheckpoint() {
        Version reached = new Version(1, 7);
        new Checkpoint(broker).save(reached).join();

        BrokerRights.prepare(db, "mqtt", broker.name());

        assertThat(new Checkpoint(broker).load().join()).contains(reached);
    }

    @Test
    void anOpenConnectionsResumptionKeepsUpWithTheLog() {
        putUser("ada");
        Connection open = broker.admit(request("ada"), why -> {}).join();

        awaitNewsOf(open, update("ada", with("roles", "pumps,valves")));
    }

    private static void awaitNewsOf(Connection open, Version later) {
        assertThat(Waiting.until(
                        () -> Objects.requireNonNull(open.resumption().userVersion())
                                        .compareTo(later)
                                >= 0,
                        PATIENCE))
                .isTrue();
    }

    private static Request request(String user) {
        return request(user, "pump-" + user);
    }

    private static Request request(String user, String clientId) {
        return new Request(clientId, user, PASSWORD, null, true, false, false);
    }

    private Resumption admit(String user) {
        putUser(user);
        return broker.admit(request(user), why -> {}).join().resumption();
    }

    private CompletableFuture<Boolean> resumes(Resumption ticket) {
        return broker.resume(ticket, why -> {}).thenApply(resumed -> true).exceptionally(error -> {
            assertThat(TwinlogException.unwrap(error))
                    .isInstanceOfSatisfying(
                            Denied.class, denied -> assertThat(denied.reason()).isEqualTo(Denied.Reason.BAD_USER));
            return false;
        });
    }

    private static void disableAndEnable(String user) {
        update(user, with("enabled", false));
        update(user, with("enabled", true));
    }

    private static Version update(String user, Columns changes) {
        Steps steps = new Steps();
        steps.update(USERS, with("name", user).and(changes));
        return db.run(steps).version();
    }

    private static void putUser(String user) {
        db.put(
                USERS,
                with("name", user)
                        .and("keyHash", HASH)
                        .and("enabled", true)
                        .and("roles", "pumps")
                        .and("tenant", "acme"));
    }
}
