package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.cli.operate.Fixtures;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.protocol.Generations;
import io.twinlog.server.admin.Operator;
import io.twinlog.standby.Link;
import io.twinlog.standby.Site;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

    private static void backUp(Place site, Path file) {
        String[] words = ("backup --to " + file + site.options()).split(" ");
        assertThat(Main.commandFor(words).execute(words)).isZero();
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
            var _ = new Link(new Site(one), new Site(other), Operator::keepChangesAfter, _ -> {}).run();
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

        assertThat(run(2, "standby start" + open("west").options() + primary.asOther()))
                .contains("one site has credentials");
    }

    @Test
    void aSitesBackupFoundsANewClusterOnlyAboveAGivenEpoch() {
        Place east = open("east");
        Place west = open("west");
        Path backup = folder.resolve("east.backup");
        run(0, "table create users --storage disk --key id:string" + east.options());
        run(0, "standby start" + west.options() + east.asOther());
        backUp(east, backup);

        assertThat(run(1, "restore --from " + backup + " --data " + folder.resolve("refused")))
                .contains("--epoch-above");
        run(0, "restore --from " + backup + " --table users --as before" + east.options());
        long seen = Generations.start(2) + 3;
        assertThat(epochOfRestored(backup, " --epoch-above " + seen)).isGreaterThan(seen);
    }

    @Test
    @KnownBug(journal = "a-backup-from-before-a-standby-restores-below-its-epochs", failsWith = "the restored epoch")
    void aBackupFromBeforeThePairingRestoresAboveTheEpochsOfASwitch() throws InterruptedException {
        Place east = open("east");
        Place west = open("west");
        Path backup = folder.resolve("east.backup");
        backUp(east, backup);
        run(0, "standby start" + west.options() + east.asOther());
        whileLinked(east, west, () -> run(0, "standby switch" + west.options() + east.asOther()));

        assertThat(epochOfRestored(backup, "")).as("the restored epoch").isGreaterThan(Generations.start(2));
    }

    @Test
    @KnownBug(journal = "a-revocation-does-not-wait-for-the-standby", failsWith = "revoke has succeeded")
    void aRevocationSucceedsOnlyOnceTheStandbyRefusesTheToken() throws Exception {
        Place east = secured("east");
        Place west = secured("west");
        Path token = folder.resolve("app.token");
        run(0, "table create users --storage disk --key id:string" + east.options());
        run(0, "credentials add app read:users --to " + token + east.options());
        run(0, "standby start" + west.options() + east.asOther());
        whileLinked(east, west, () -> {});
        String[] read = ("count users --stale --connect " + west.address() + " --token-file " + token).split(" ");
        // A node reads the credentials a moment after they are copied.
        while (Main.commandFor(read).execute(read) != 0) {
            Thread.sleep(20);
        }

        String[] revoke = ("credentials revoke app" + east.options()).split(" ");
        assertThat(Main.commandFor(revoke).execute(revoke))
                .as("revoke has succeeded with no link, although the standby still takes the token")
                .isNotZero();
    }
}
