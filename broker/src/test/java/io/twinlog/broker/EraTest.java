package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Columns;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.Folders;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** When the disks go back, a connection ends only if its user has lost something. */
@Timeout(300)
class EraTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final String USERS = "mqtt_users";
    private static final byte[] PASSWORD = "key".getBytes(UTF_8);
    private static final String HASH = PasswordHash.of(PASSWORD, 0).text();

    private static final List<String> KEPT = List.of("unchanged", "promoted");
    private static final List<String> UNDONE_BY_THE_ERA = List.of("role", "tenant", "password", "user");
    private static final List<String> DISABLED_FOR_A_WHILE = List.of("before", "after");
    private static final List<String> ALL = Stream.of(KEPT, UNDONE_BY_THE_ERA, DISABLED_FOR_A_WHILE)
            .flatMap(List::stream)
            .toList();

    private LocalCluster cluster;
    private Twinlog db;
    private Path oldCopy;

    @BeforeEach
    void start(@TempDir Path folder) {
        oldCopy = folder.resolve("copy");
        cluster = LocalCluster.up(folder.resolve("cluster"), 1);
        db = cluster.client().timeout(PATIENCE).connect();
        BrokerTables.create(db, "mqtt").join();
        ALL.stream().filter(user -> !user.equals("user")).forEach(this::putUser);
        update("password", with("keyHash", PasswordHash.of(new byte[1], 0).text()));
    }

    @AfterEach
    void stop() {
        db.close();
        cluster.close();
    }

    @Test
    void soItIsForABrokerThatWasDownAndForOneThatRuns() throws IOException {
        Map<String, Resumption> tickets = new HashMap<>();
        try (Broker away = open("east")) {
            DISABLED_FOR_A_WHILE.forEach(user -> tickets.put(user, ticketOf(user, away)));
            disableAndEnable("before");
            copyTheDisk();
            giveWhatTheEraUndoes();
            ALL.forEach(user -> tickets.computeIfAbsent(user, first -> ticketOf(user, away)));
        }
        Set<String> closed = ConcurrentHashMap.newKeySet();
        try (Broker running = open("west")) {
            ALL.forEach(user -> running.admit(request(user, "valve-"), why -> closed.add(user))
                    .join());

            putTheDiskBack();
            update("promoted", with("roles", "pumps,valves"));
            disableAndEnable("after");

            try (Broker back = open("east")) {
                assertThat(ALL.stream().filter(user -> resumes(tickets.get(user), back)))
                        .as("the users whose connections are resumed")
                        .containsExactlyElementsOf(KEPT);
            }
            Waiting.until(() -> closed.containsAll(UNDONE_BY_THE_ERA) && closed.contains("after"), PATIENCE);
            assertThat(resumes(tickets.get("before"), running))
                    .as("an answer that follows its own read of the log")
                    .isFalse();
            running.admit(request("unchanged", "last-"), why -> {}).join();
            assertThat(closed).containsExactlyInAnyOrder("role", "tenant", "password", "user", "after");
        }
    }

    @Test
    void aCopyOfAStoppedNodeKeepsTheUnchangedAndNobodyWhoLostSomething() throws IOException {
        assertThat(whoResumesOnACopyOfAStoppedNode()).contains("unchanged").isSubsetOf(KEPT);
    }

    @Test
    @KnownBug(journal = "an-era-that-loses-an-epoch-closes-changed-users", failsWith = "the user that has only gained")
    void andThoseWhoHaveOnlyGained() throws IOException {
        assertThat(whoResumesOnACopyOfAStoppedNode())
                .as("the user that has only gained")
                .contains("promoted");
    }

    /** The start after the copy begins an epoch of which the copy knows nothing. */
    private List<String> whoResumesOnACopyOfAStoppedNode() throws IOException {
        List<Resumption> tickets = new ArrayList<>();
        try (Broker away = open("east")) {
            tickets.add(ticketOf("before", away));
        }
        disableAndEnable("before");
        cluster.kill();
        copyTheFiles();
        cluster.start();
        cluster.awaitReady();
        giveWhatTheEraUndoes();
        try (Broker away = open("east")) {
            ALL.stream().filter(user -> !user.equals("before")).forEach(user -> tickets.add(ticketOf(user, away)));
        }

        putTheDiskBack();
        update("promoted", with("roles", "pumps,valves"));
        disableAndEnable("after");

        try (Broker back = open("east")) {
            // The oldest comes last, since its replay would serve the others too.
            Collections.reverse(tickets);
            return tickets.stream()
                    .filter(ticket -> resumes(ticket, back))
                    .map(Resumption::user)
                    .toList();
        }
    }

    private void giveWhatTheEraUndoes() {
        update("role", with("roles", "pumps,valves"));
        update("tenant", with("tenant", "other"));
        List.of("password", "user").forEach(this::putUser);
    }

    private void copyTheDisk() throws IOException {
        cluster.pause();
        copyTheFiles();
        cluster.resume();
    }

    private void copyTheFiles() throws IOException {
        Path data = cluster.dataFolder("n1");
        try (Stream<Path> files = Files.walk(data)) {
            for (Path file : files.toList()) {
                Files.copy(file, oldCopy.resolve(data.relativize(file)));
            }
        }
    }

    private void putTheDiskBack() throws IOException {
        cluster.kill();
        Folders.delete(cluster.dataFolder("n1"));
        Files.move(oldCopy, cluster.dataFolder("n1"));
        cluster.define(cluster.node("n1").withFlags(List.of("--disk-restored")));
        cluster.start();
        cluster.awaitReady();
    }

    private Broker open(String name) {
        return Broker.of(
                        name,
                        cluster.seatAddresses(),
                        seats -> Twinlog.options(seats).timeout(PATIENCE))
                .open();
    }

    private static Request request(String user, String kind) {
        return new Request(kind + user, user, PASSWORD, null, true, false, false);
    }

    private static Resumption ticketOf(String user, Broker broker) {
        return broker.admit(request(user, "pump-"), why -> {}).join().resumption();
    }

    private static boolean resumes(Resumption ticket, Broker broker) {
        return broker.resume(ticket, why -> {})
                .thenApply(resumed -> true)
                .exceptionally(error -> {
                    assertThat(TwinlogException.unwrap(error)).isInstanceOf(Denied.class);
                    return false;
                })
                .join();
    }

    private void disableAndEnable(String user) {
        update(user, with("enabled", false));
        update(user, with("enabled", true));
    }

    private void update(String user, Columns changes) {
        Steps steps = new Steps();
        steps.update(USERS, with("name", user).and(changes));
        db.run(steps);
    }

    private void putUser(String user) {
        db.put(
                USERS,
                with("name", user)
                        .and("keyHash", HASH)
                        .and("enabled", true)
                        .and("roles", "pumps")
                        .and("tenant", "acme"));
    }
}
