package io.twinlog.cli;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.cli.operate.Fixtures;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Terms;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.protocol.Outcome;
import io.twinlog.protocol.Version;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two real sites with credentials, under load. Each transaction adds one to a row of its own and to a total. */
@Timeout(400)
class StandbyTest {
    private record Site(LocalCluster cluster, Path token) {
        String seats() {
            return String.join(",", cluster.seatAddresses());
        }

        String options() {
            return " --connect " + seats() + " --token-file " + token;
        }

        String asOther() {
            return " --other " + seats() + " --other-token-file " + token;
        }

        Http http(String bearer) {
            return new Http(cluster.httpAddresses().getFirst(), "authorization", "Bearer " + bearer);
        }

        Http http() {
            return http(contentOf(token.toFile()));
        }
    }

    @TempDir
    Path folder;

    private final List<LocalCluster> clusters = new ArrayList<>();
    private final List<Process> links = new ArrayList<>();
    private final List<Thread> writers = new ArrayList<>();
    private final Map<String, Version> acknowledged = new ConcurrentHashMap<>();
    private final Set<String> refused = ConcurrentHashMap.newKeySet();
    private final AtomicInteger calls = new AtomicInteger();
    private volatile boolean isOver;

    @AfterEach
    void stop() {
        isOver = true;
        killLinks();
        clusters.forEach(LocalCluster::close);
    }

    private Site up(String name) throws IOException {
        Path own = Files.createDirectory(folder.resolve(name));
        clusters.add(Fixtures.upWithCredentials(own, 3));
        return new Site(clusters.getLast(), own.resolve("root.token"));
    }

    private static String run(int exitCode, String words) {
        return Commands.run(exitCode, words, new byte[0]);
    }

    private void startLink(Site one, Site other) throws IOException {
        String java = ProcessHandle.current().info().command().orElseThrow();
        List<String> words =
                new ArrayList<>(List.of(java, "-cp", System.getProperty("java.class.path"), Main.class.getName()));
        words.addAll(List.of(("standby link" + one.options() + other.asOther()).split(" ")));
        links.add(new ProcessBuilder(words)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(
                        folder.resolve("link.log").toFile()))
                .start());
    }

    private void killLinks() {
        links.forEach(link -> link.destroyForcibly().onExit().join());
    }

    private void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            assertThat(links.getLast().isAlive())
                    .as(() -> "the link runs: "
                            + contentOf(folder.resolve("link.log").toFile()))
                    .isTrue();
            Thread.sleep(50);
        }
    }

    private static JsonNode status(Site site) {
        return site.http().get("/v1/status").body().path("site");
    }

    private void awaitCurrent(Site standby) throws InterruptedException {
        await(() -> status(standby).path("lagMs").asLong(Long.MAX_VALUE) < 2000);
    }

    private void write(Twinlog db) {
        while (!isOver) {
            String id = "call" + calls.getAndIncrement();
            Steps steps = new Steps();
            List.of("total", id).forEach(row -> steps.add("counts", with("id", row), "count", Terms.value(1)));
            try {
                acknowledged.put(id, db.run(steps).version());
            } catch (TwinlogException error) {
                if (error.outcome() != Outcome.UNKNOWN) {
                    refused.add(id);
                }
            }
        }
    }

    private void awaitWrites() throws InterruptedException {
        int wanted = acknowledged.size() + 100;
        while (acknowledged.size() < wanted) {
            Thread.sleep(20);
        }
    }

    private static void loadLargestTransaction(Twinlog db) {
        db.tables().create(TableBuilder.diskTable("blobs").key("id", INT64).column("content", BYTES));
        Steps steps = new Steps();
        for (int id = 0; id < 15; id++) {
            steps.put("blobs", with("id", id).and("content", new byte[1 << 20]));
        }
        db.run(steps);
    }

    @Test
    void everyAcknowledgedCommitSurvivesAPlannedSwitchAndIsKeptOrExportedAfterAForcedOne() throws Exception {
        Site east = up("east");
        Site west = up("west");
        Path tokenFile = folder.resolve("app.token");
        run(0, "credentials add app admin:counts,admin:blobs --to " + tokenFile + east.options());
        String token = Files.readString(tokenFile).strip();
        run(0, "standby start --no-old-backups" + west.options() + east.asOther());
        startLink(east, west);
        try (Twinlog db = Twinlog.options(east.seats() + "," + west.seats())
                .token(token)
                .timeout(Duration.ofSeconds(60))
                .connect()) {
            db.tables()
                    .create(TableBuilder.diskTable("counts").key("id", STRING).column("count", INT64));
            Stream.generate(() -> Thread.ofPlatform().start(() -> write(db)))
                    .limit(4)
                    .forEach(writers::add);
            awaitCurrent(west);
            loadLargestTransaction(db);
            checkRightsAndRefusals(east, west, token);

            for (Site site : List.of(east, west)) {
                String manager = site.http()
                        .get("/v1/status")
                        .ok()
                        .at("/lockManager/node")
                        .asText();
                site.cluster.kill(manager);
                awaitWrites();
                site.cluster.start(manager);
                site.cluster.awaitReady();
            }
            awaitCurrent(west);
            assertThat(run(0, "standby switch" + west.options() + east.asOther()))
                    .contains("which is all of them");
            awaitWrites();
            awaitCurrent(east);

            killLinks();
            awaitWrites();
            west.cluster.kill();
            awaitSilence(east);
            Version last = Version.parse(east.http()
                    .send("POST", "/v1/site/promote", "{\"force\": true}")
                    .ok()
                    .get("lastCommit")
                    .asText());
            awaitWrites();
            west.cluster.start();
            west.cluster.awaitReady();
            startLink(east, west);
            await(() -> status(west).path("problem").asText().contains("export"));
            Set<String> exported = export(west, east, last);
            assertThat(run(2, "standby start" + west.options() + east.asOther()))
                    .contains("--discard");
            run(0, "standby start --discard" + west.options() + east.asOther());
            awaitCurrent(west);

            isOver = true;
            for (Thread writer : writers) {
                writer.join();
            }
            Map<String, Long> counts = check(db, exported);
            assertThat(db.reads().count(Scan.of("blobs"))).isEqualTo(15);
            checkStandby(west, token, counts);
            assertThat(run(0, "audit --actions" + east.options()))
                    .contains("add standby", "fence site", "promote site", "forced");
            run(0, "verify" + west.options());
        }
    }

    private static void checkRightsAndRefusals(Site primary, Site standby, String token) {
        primary.http(token).send("POST", "/v1/site/fence", "").refused(403, "forbidden");
        standby.http().send("POST", "/v1/site/promote", "{\"epochAbove\": 0}").refused(400, "bad_request");
        assertThat(standby.http()
                        .tx("{\"op\": \"delete\", \"table\": \"counts\", \"key\": {\"id\": \"total\"}}")
                        .refused(503, "unavailable"))
                .contains("not the primary");
        assertThat(standby.http().text("/metrics"))
                .contains("twinlog_primary 0")
                .containsPattern("standby_lag_seconds \\d");
        assertThat(run(0, "standby status" + standby.options())).contains("ms behind");
    }

    private static void awaitSilence(Site standby) throws InterruptedException {
        while (status(standby).path("lagMs").asLong() < 1000) {
            Thread.sleep(50);
        }
    }

    private static Set<String> export(Site old, Site successor, Version last) {
        Set<String> ids = new HashSet<>();
        run(0, "standby export" + old.options() + successor.asOther())
                .lines()
                .map(Http::json)
                .forEach(commit -> {
                    assertThat(Version.parse(commit.get("version").asText())).isGreaterThan(last);
                    assertThat(commit.get("credential").asText()).isEqualTo("app");
                    commit.get("writes")
                            .forEach(write -> ids.add(write.at("/put/id").asText()));
                });
        assertThat(ids).hasSizeGreaterThan(90);
        return ids;
    }

    private Map<String, Long> check(Twinlog db, Set<String> exported) {
        Map<String, Long> counts = new HashMap<>();
        db.reads().list(Scan.of("counts")).forEach(row -> counts.put(row.getString("id"), row.getLong("count")));
        assertThat(counts.get("total")).isEqualTo(counts.size() - 1);
        for (int call = 0; call < calls.get(); call++) {
            String id = "call" + call;
            assertThat(counts.getOrDefault(id, 0L) + (exported.contains(id) ? 1 : 0))
                    .as("the runs of %s, which was acknowledged at %s", id, acknowledged.get(id))
                    .isBetween(acknowledged.containsKey(id) ? 1L : 0L, refused.contains(id) ? 0L : 1L);
        }
        return counts;
    }

    private void checkStandby(Site standby, String token, Map<String, Long> counts) throws InterruptedException {
        try (Twinlog db = Twinlog.options(standby.seats()).token(token).connect()) {
            await(() -> {
                Map<String, Long> found = new HashMap<>();
                db.staleReads()
                        .list(Scan.of("counts"))
                        .forEach(row -> found.put(row.getString("id"), row.getLong("count")));
                return found.equals(counts);
            });
        }
    }
}
