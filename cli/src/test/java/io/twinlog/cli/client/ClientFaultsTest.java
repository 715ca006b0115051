package io.twinlog.cli.client;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Lease;
import io.twinlog.client.Mirror;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.Waiting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a client sees while processes are killed, frozen and restarted. */
class ClientFaultsTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);
    private static final int CALLS = 1000;

    private static LocalCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, 3);
    }

    @AfterEach
    void heal() {
        cluster.resume();
        cluster.start();
        cluster.awaitReady();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static Twinlog connectTo(String node) {
        return Twinlog.options(cluster.node(node).seat()).timeout(PATIENCE).connect();
    }

    @Test
    void killingTheLockManagerRunsEachCallOnceAndBreaksNoWatchOrLease() {
        countAcross("killed", cluster::kill);
    }

    @Test
    void freezingTheLockManagerRunsEachCallOnceAndBreaksNoWatchOrLease() {
        countAcross("frozen", cluster::pause);
    }

    /** The client is given only the doomed node's address. Every tenth call also writes to disk. */
    private void countAcross(String table, Consumer<String> fault) {
        String lockManager = cluster.awaitLockManager();
        try (Twinlog db = connectTo(lockManager)) {
            db.tables().create(memoryTable(table).key("id", INT64).column("n", INT64));
            db.tables().create(diskTable(table + "_disk").key("id", INT64).column("n", INT64));
            List<Long> watched = Collections.synchronizedList(new ArrayList<>());
            db.watch(table, event -> {
                if (event instanceof WatchEvent.Changes batch) {
                    batch.changes().forEach(change -> watched.add(change.row().getLong("n")));
                }
            });
            Lease lease = db.leases().hold(Duration.ofSeconds(3), _ -> {});
            Steps steps = new Steps();
            RowStep before = steps.add(table, with("id", 1), "n", value(1)).lease(lease);
            Prepared memory = steps.prepare();
            steps.add(table + "_disk", with("id", 1), "n", value(1));
            Prepared mixed = steps.prepare();

            List<CompletableFuture<Result>> calls = new ArrayList<>();
            for (int i = 0; i < CALLS; i++) {
                calls.add(db.runAsync(i % 10 == 0 ? mixed : memory, Arguments.none()));
                if (i == CALLS / 2) {
                    calls.get(i / 10).join();
                    fault.accept(lockManager);
                }
            }

            List<Long> counts = LongStream.rangeClosed(1, CALLS).boxed().toList();
            assertThat(calls.stream()
                            .map(call -> call.join()
                                            .row(before)
                                            .map(row -> row.getLong("n"))
                                            .orElse(0L)
                                    + 1)
                            .sorted())
                    .containsExactlyElementsOf(counts);
            assertThat(db.get(table + "_disk", with("id", 1)).orElseThrow().getLong("n"))
                    .isEqualTo(CALLS / 10);
            assertThat(Waiting.until(() -> watched.size() >= CALLS && lease.isHeld(), PATIENCE))
                    .isTrue();
            assertThat(watched).isEqualTo(counts);
        }
    }

    @Test
    void anIdleClientHearsOfAResetAndRegistersAgainWithoutDisplacingAnyone() throws Exception {
        try (Twinlog db = connectTo("n1")) {
            long epoch = db.tables()
                    .create(memoryTable("owners").key("id", INT64).column("owner", STRING))
                    .epoch();
            Steps steps = new Steps();
            steps.claim("owners", with("id", arg(0)), with("owner", "me")).quiet();
            Prepared claim = steps.prepare();
            List<Integer> ids = IntStream.range(0, 10_000).boxed().toList();
            assertThat(db.reregister(epoch, claim, ids, id -> new Arguments().add(id)))
                    .isEmpty();
            Mirror mirror = db.mirror("owners");
            assertThat(mirror.rows()).hasSize(ids.size());
            CompletableFuture<Long> heard = new CompletableFuture<>();
            db.onNewEpoch(heard::complete);

            cluster.restart("n1", "n2");
            long newEpoch = heard.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
            assertThat(newEpoch).isGreaterThan(epoch);
            assertThat(Waiting.until(() -> mirror.isFollowing() && mirror.rows().isEmpty(), PATIENCE))
                    .isTrue();

            db.put("owners", with("id", 77).and("owner", "another"));
            for (int run = 0; run < 2; run++) {
                assertThat(db.reregister(newEpoch, claim, ids, id -> new Arguments().add(id)))
                        .containsExactly(77);
            }
            assertThat(db.get("owners", with("id", 77)).orElseThrow().getString("owner"))
                    .isEqualTo("another");
            assertThat(Waiting.until(() -> mirror.rows().size() == ids.size(), PATIENCE))
                    .isTrue();
        }
    }
}
