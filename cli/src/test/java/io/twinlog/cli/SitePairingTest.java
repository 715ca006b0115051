package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cli.operate.Fixtures;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.protocol.Generations;
import io.twinlog.server.admin.SiteNodes;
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
}
