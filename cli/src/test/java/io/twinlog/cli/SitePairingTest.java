package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.bugs.KnownBug;
import io.twinlog.cli.operate.Fixtures;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.WatchEvent;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.TableChange;
import io.twinlog.server.admin.SiteNodes;
import io.twinlog.server.storage.PairedClusters;
import io.twinlog.standby.Link;
import io.twinlog.standby.Site;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Credentials and restores at two real sites of one node each. */
@Timeout(300)
class SitePairingTest {
    /** @param token the root's, or empty */
    private record Place(LocalCluster cluster, Path tokenFile, String token) {
        String address() {
            return cluster.seatAddresses().getFirst();
        }

        String options() {
            return " --connect " + address() + (token.isEmpty() ? "" : " --token-file " + tokenFile);
        }

        String asOther() {
            return " --other " + address() + (token.isEmpty() ? "" : " --other-token-file " + tokenFile);
        }

        Twinlog connect() {
            return cluster.client().token(token).timeout(Duration.ofSeconds(60)).connect();
        }
    }

    @TempDir
    Path folder;

    private final List<LocalCluster> clusters = new ArrayList<>();

    @AfterEach
    void stop() {
        clusters.forEach(LocalCluster::close);
    }

    private static String run(int exitCode, String words) {
        return Commands.run(exitCode, words, new byte[0]);
    }

    private static int exitCodeOf(String line) {
        String[] words = line.split(" ");
        return Main.commandFor(words).execute(words);
    }

    /** Returns its errors. */
    private static String recover(int exitCode, String data) {
        String[] words = ("recover --accept-data-loss --data " + data).split(" ");
        StringWriter errors = new StringWriter();
        assertThat(Main.commandFor(words).setErr(new PrintWriter(errors, true)).execute(words))
                .as(errors::toString)
                .isEqualTo(exitCode);
        return errors.toString();
    }

    private static void backUp(Place site, Path file) {
        assertThat(exitCodeOf("backup --to " + file + site.options())).isZero();
    }

    private Place open(String name) {
        clusters.add(LocalCluster.up(folder.resolve(name), 1));
        return new Place(clusters.getLast(), folder, "");
    }

    private Place secured(String name) throws IOException {
        Path own = Files.createDirectory(folder.resolve(name));
        clusters.add(Fixtures.upWithCredentials(own, 1));
        Path tokenFile = own.resolve("root.token");
        return new Place(clusters.getLast(), tokenFile, Files.readString(tokenFile));
    }

    /** Runs a link until the standby has its first copy, and through the action. */
    private static void whileLinked(Place primary, Place standby, Runnable action) throws InterruptedException {
        try (Twinlog one = primary.connect();
                Twinlog other = standby.connect()) {
            var _ = new Link(new Site(one), new Site(other), new SiteNodes(), _ -> {}).run();
            while (!new Site(other).look().join().is(Phase.FOLLOWING)) {
                Thread.sleep(20);
            }
            action.run();
        }
    }

    private long epochOfRestored(Path backup, String flags) {
        LocalCluster restored = LocalCluster.create(folder.resolve("restored"), NodeSpec.onLoopback(1));
        clusters.add(restored);
        run(0, "restore --from " + backup + " --data " + restored.dataFolder("n1") + flags);
        restored.start();
        restored.awaitReady();
        try (Twinlog db = restored.client().connect()) {
            return new Site(db).look().join().epoch();
        }
    }

    @Test
    void aSiteWithoutCredentialsCannotFollowOneThatHasThem() throws IOException {
        Place primary = secured("east");

        assertThat(run(2, "standby start --no-old-backups" + open("west").options() + primary.asOther()))
                .contains("one site has credentials");
    }

    @Test
    void aSitesBackupFoundsANewClusterOnlyAboveAGivenEpoch() {
        Place east = open("east");
        Place west = open("west");
        Path backup = folder.resolve("east.backup");
        run(0, "table create users --storage disk --key id:string" + east.options());
        run(0, "standby start --no-old-backups" + west.options() + east.asOther());
        backUp(east, backup);

        assertThat(run(1, "restore --from " + backup + " --data " + folder.resolve("refused")))
                .contains("--epoch-above");
        run(0, "restore --from " + backup + " --table users --as before" + east.options());
        long seen = Generations.start(2) + 3;
        assertThat(epochOfRestored(backup, " --epoch-above " + seen)).isGreaterThan(seen);
    }

    @Test
    void aBackupFromBeforeThePairingRestoresOnlyAboveAGivenEpoch() throws Exception {
        Place east = open("east");
        Place west = open("west");
        Path backups = Files.createDirectory(folder.resolve("backups"));
        Path backup = backups.resolve("east.backup");
        backUp(east, backup);
        String both = west.options() + east.asOther();
        assertThat(run(2, "standby start" + both)).contains("--old-backups");
        assertThat(run(2, "standby fence" + east.options())).contains("never had a standby");
        run(0, "standby start --old-backups " + backups + both);
        Path copy = Files.copy(backup, folder.resolve("copy"));

        assertThat(run(1, "restore --from " + copy + " --data " + folder.resolve("refused")))
                .contains("--epoch-above");
        long seen = Generations.start(2) + 3;
        assertThat(epochOfRestored(copy, " --epoch-above " + seen)).isGreaterThan(seen);
    }

    @Test
    void aSurvivorOfEitherSiteFoundsAClusterOnlyIfItIsWholeAndAboveAGivenEpoch() {
        Place east = open("east");
        Place west = open("west");
        run(0, "standby start --no-old-backups" + west.options() + east.asOther());
        east.cluster.kill();
        west.cluster.kill();
        long seen = Generations.start(2) + 3;

        assertThat(recover(1, west.cluster.dataFolder("n1") + " --epoch-above " + seen))
                .contains("first copy");
        assertThat(recover(1, east.cluster.dataFolder("n1").toString())).contains("--epoch-above");

        recover(0, east.cluster.dataFolder("n1") + " --epoch-above " + seen);
        east.cluster.start();
        east.cluster.awaitReady();
        try (Twinlog db = east.connect()) {
            SiteView view = new Site(db).look().join();
            assertThat(view.is(Phase.PRIMARY)).isTrue();
            assertThat(view.epoch()).isGreaterThan(seen);
        }
    }

    @Test
    void aRevocationSucceedsOnlyOnceTheStandbyRefusesTheTokenOrIsForgotten() throws Exception {
        Place east = secured("east");
        Place west = secured("west");
        Path token = folder.resolve("app.token");
        run(0, "table create users --storage disk --key id:string" + east.options());
        run(0, "credentials add app read:users --to " + token + east.options());
        run(0, "standby start --no-old-backups" + west.options() + east.asOther());
        whileLinked(east, west, () -> {});
        String read = "count users --stale --token-file " + token + " --connect ";
        // A node reads the credentials a moment after they are copied.
        while (exitCodeOf(read + west.address()) != 0) {
            Thread.sleep(20);
        }
        String narrow = "credentials grant app read:other" + east.options();

        assertThat(run(1, narrow)).contains("may still take the old credentials", "standby forget");
        assertThat(exitCodeOf(read + east.address())).isNotZero();
        assertThat(exitCodeOf(read + west.address())).isZero();

        whileLinked(east, west, () -> {
            // A slow machine may need a repeat.
            assertThat(IntStream.range(0, 10).anyMatch(_ -> exitCodeOf(narrow) == 0))
                    .isTrue();
        });
        assertThat(exitCodeOf(read + west.address())).isNotZero();

        west.cluster.kill();
        run(0, "standby forget" + east.options());
        run(0, "credentials revoke app" + east.options());
    }

    /** The client has both sites' addresses and a token that both know. No link runs. */
    private Twinlog pairWithClient(Place east, Place west) throws Exception {
        Path token = folder.resolve("app.token");
        run(0, "table create users --storage disk --key id:string" + east.options());
        run(0, "credentials add app read:users --to " + token + east.options());
        run(0, "standby start --no-old-backups" + west.options() + east.asOther());
        whileLinked(east, west, () -> {});
        while (exitCodeOf("count users --stale --token-file " + token + " --connect " + west.address()) != 0) {
            Thread.sleep(20);
        }
        return east.cluster
                .client(List.of(east.address(), west.address()))
                .tokenFile(token)
                .timeout(Duration.ofSeconds(60))
                .connect();
    }

    @Test
    void aRevocationEndsAWatchAlthoughTheStandbyStillTakesTheToken() throws Exception {
        Place east = secured("east");
        try (Twinlog db = pairWithClient(east, secured("west"))) {
            CompletableFuture<WatchEvent> end = new CompletableFuture<>();
            db.watchAsync("users", List.of(), null, event -> {
                        if (event instanceof WatchEvent.Ended) {
                            end.complete(event);
                        }
                    })
                    .join();

            run(1, "credentials revoke app" + east.options());

            assertThat(end).succeedsWithin(Duration.ofSeconds(60));
        }
    }

    @Test
    void aRebuiltPrimaryThatKnowsNoTokenIsAnOutage() throws Exception {
        Place east = secured("east");
        try (Twinlog db = pairWithClient(east, secured("west"))) {
            db.watchAsync("users", List.of(), null, _ -> {}).join();
            east.cluster.kill();
            east.cluster.wipe();
            east.cluster.start();
            east.cluster.awaitReady();

            Twinlog brief = db.withTimeout(Duration.ofSeconds(2));
            TwinlogException failure;
            do {
                failure = catchThrowableOfType(
                        TwinlogException.class, () -> brief.tables().drop("users"));
            } while (!String.valueOf(failure.getMessage()).contains("token is unknown"));

            assertThat(failure.code()).isNotEqualTo(ErrorCode.UNAUTHENTICATED);
        }
    }

    private static void awaitLink(Place standby) {
        try (Twinlog other = standby.connect()) {
            long next = new Site(other).look().join().record().serial() + 1;
            SiteView view;
            do {
                LockSupport.parkNanos(Duration.ofMillis(20).toNanos());
                view = new Site(other).look().join();
            } while (!view.is(Phase.FOLLOWING) || view.record().serial() < next || view.lagMillis() > 2000);
        }
    }

    /** A crowded machine can leave a standby too far behind for a moment. */
    private static void switchTo(Place standby, Place primary) {
        assertThat(IntStream.range(0, 20).anyMatch(_ -> {
                    awaitLink(standby);
                    return exitCodeOf("standby switch --timeout-ms 60000" + standby.options() + primary.asOther()) == 0;
                }))
                .isTrue();
    }

    private static List<JsonNode> audit(Place site, String flags) {
        return run(0, "audit --json" + flags + site.options())
                .lines()
                .map(Http::json)
                .toList();
    }

    @Test
    void theTrailNamesEachCommitsCredentialAfterASwitchAndRepeatsNothing() throws Exception {
        Place east = secured("east");
        Place west = secured("west");
        Path token = folder.resolve("app.token");
        run(0, "credentials add app write:users --to " + token + east.options());
        run(0, "standby start --no-old-backups" + west.options() + east.asOther());
        whileLinked(east, west, () -> run(0, "table create users --storage disk --key id:string" + east.options()));
        run(0, "put users id=ada --token-file " + token + " --connect " + east.address());
        run(0, "put users id=bob" + east.options());
        whileLinked(east, west, () -> switchTo(west, east));
        List<JsonNode> atEast = audit(east, " --table users");

        assertThat(audit(west, " --table users"))
                .map(entry ->
                        List.of(entry.get("origin"), entry.get("credential"), entry.get("time"), entry.get("tables")))
                .hasSize(3)
                .isEqualTo(atEast.stream()
                        .map(entry -> List.of(
                                entry.get("version"), entry.get("credential"), entry.get("time"), entry.get("tables")))
                        .toList());
        assertThat(audit(
                        west,
                        " --table users --after " + atEast.get(1).get("version").asText()))
                .map(entry -> entry.get("origin"))
                .containsExactly(atEast.get(2).get("version"));
    }

    @Test
    void extraCommitsAreExportedAsTheyWereMadeAndThenLeaveTheTrail() throws Exception {
        Place east = open("east");
        Place west = open("west");
        run(0, "table create users --storage disk --key id:string --column phone:string" + east.options());
        run(0, "standby start --no-old-backups" + west.options() + east.asOther());
        whileLinked(east, west, () -> {});
        run(0, "put users id=ada phone=555" + east.options());
        run(0, "table create extra --storage disk --key id:string" + east.options());
        try (Twinlog db = east.connect()) {
            db.tables().change("users", TableChange.NONE.drop("phone"));
        }
        run(0, "standby fence" + east.options());
        run(0, "standby promote --force" + west.options());

        assertThat(run(0, "standby export" + east.options() + west.asOther())).contains("\"phone\":\"555\"");

        run(0, "standby start --discard" + east.options() + west.asOther());
        assertThat(run(0, "audit --actions" + east.options()))
                .contains("users", "discarded: create table", "fence site")
                .doesNotContain("extra", "phone");
    }

    @Test
    void aRefusedStartMarksNoBackup() {
        Place east = open("east");
        Place west = open("west");
        Path backup = folder.resolve("east.backup");
        backUp(east, backup);
        run(0, "table create own --storage disk --key id:string" + west.options());

        run(2, "standby start --old-backups " + backup + west.options() + east.asOther());

        run(0, "restore --from " + backup + " --data " + folder.resolve("restored"));
    }

    /** Returns a copy of a backup from before the mark, after a switch. */
    private Path unmarkedCopyOf(Place east) throws Exception {
        Place west = open("west");
        Path backup = folder.resolve("east.backup");
        backUp(east, backup);
        Path copy = Files.copy(backup, folder.resolve("copy"));
        run(0, "standby start --old-backups " + backup + west.options() + east.asOther());
        whileLinked(east, west, () -> switchTo(west, east));
        return copy;
    }

    @Test
    void aCopyFromBeforeTheMarkIsRefusedOnAMachineThatHasSeenThePair() throws Exception {
        Path copy = unmarkedCopyOf(open("east"));

        assertThat(run(1, "restore --from " + copy + " --data " + folder.resolve("refused")))
                .contains("--epoch-above");
    }

    @Test
    @KnownBug(journal = "an-unmarked-copy-restores-below-a-switch", failsWith = "the restored epoch")
    void andRestoresAboveTheSwitchOnAnyOther() throws Exception {
        Place east = open("east");
        Path copy = unmarkedCopyOf(east);
        try (Twinlog db = east.connect()) {
            for (Path memory :
                    PairedClusters.filesOf(new Site(db).look().join().record().sharedId())) {
                Files.deleteIfExists(memory);
            }
        }

        assertThat(epochOfRestored(copy, "")).as("the restored epoch").isGreaterThan(Generations.start(2));
    }

    @Test
    void aNewClientIsToldOfItsRevocationAlthoughTheStandbyStillTakesTheToken() throws Exception {
        Place east = secured("east");
        Place west = secured("west");
        pairWithClient(east, west).close();
        run(1, "credentials revoke app" + east.options());

        try (Twinlog db = Twinlog.options(List.of(east.address(), west.address()))
                .tokenFile(folder.resolve("app.token"))
                .timeout(Duration.ofSeconds(60))
                .connect()) {
            assertThat(catchThrowableOfType(
                                    TwinlogException.class, () -> db.reads().count(Scan.of("users")))
                            .code())
                    .isEqualTo(ErrorCode.UNAUTHENTICATED);
        }
    }

    @Test
    void onlyTheRootTokenTakesAStandbyBack() throws Exception {
        Place east = secured("east");
        Place west = secured("west");
        Path token = folder.resolve("admin.token");
        run(0, "credentials add ada admin:* --to " + token + east.options());
        pairWithClient(east, west).close();
        run(0, "standby forget" + east.options());

        assertThat(run(6, "standby start --connect " + west.address() + " --token-file " + token + east.asOther()))
                .contains("only the root token");
    }

    @Test
    void onlyTheRootTokenTrimsTheTrail() throws Exception {
        Place east = secured("east");
        Path token = folder.resolve("admin.token");
        run(0, "credentials add ada admin:* --to " + token + east.options());
        String trim = "audit --trim-through "
                + audit(east, " --actions").getLast().get("version").asText();

        assertThat(exitCodeOf(trim + " --timeout-ms 60000 --connect " + east.address() + " --token-file " + token))
                .isNotZero();
        assertThat(Waiting.until(
                        () -> run(0, "audit --actions" + east.options()).contains("only the root token"),
                        Duration.ofSeconds(60)))
                .isTrue();
        assertThat(run(2, trim + " --credential ada" + east.options())).contains("selects");
        assertThat(run(0, "audit --actions" + east.options())).contains("set credential");

        run(0, trim + east.options());
        assertThat(run(0, "audit --actions" + east.options()))
                .contains("trim audit trail")
                .doesNotContain("set credential");
    }

    @Test
    void aRestartedStandbyListsItsTablesOverHttp() throws Exception {
        Place east = open("east");
        Place west = open("west");
        run(0, "table create users --storage disk --key id:string" + east.options());
        run(0, "standby start --no-old-backups" + west.options() + east.asOther());
        whileLinked(east, west, () -> {});
        west.cluster.kill();
        west.cluster.start();
        west.cluster.awaitReady();

        assertThat(new Http(west.cluster.httpAddresses().getFirst())
                        .get("/v1/tables")
                        .ok()
                        .toString())
                .contains("users");
    }
}
