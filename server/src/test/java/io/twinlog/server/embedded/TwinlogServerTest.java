package io.twinlog.server.embedded;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.INT64;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Arguments;
import io.twinlog.client.Mirror;
import io.twinlog.client.Prepared;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Version;
import io.twinlog.server.json.WatchLines;
import io.twinlog.server.runtime.FillingHeap;
import io.twinlog.server.runtime.MemoryBudget;
import io.twinlog.server.runtime.ServerSettings;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TwinlogServerTest {
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    @TempDir
    Path folder;

    private final List<ServerSettings> settings = new ArrayList<>();
    private final List<TwinlogServer> nodes = new ArrayList<>();

    private void startCluster(int size) throws Exception {
        List<String> addresses = FreeAddresses.take(size);
        String seats = IntStream.range(0, size)
                .mapToObj(i -> "n" + i + "=" + addresses.get(i))
                .collect(Collectors.joining(","));
        for (int i = 0; i < size; i++) {
            settings.add(TwinlogServer.settings("n" + i, seats)
                    .data(folder.resolve("n" + i))
                    .workers(1)
                    .build());
            nodes.add(TwinlogServer.start(settings.get(i)));
        }
        for (TwinlogServer node : nodes) {
            node.awaitReady(PATIENCE);
        }
    }

    @AfterEach
    void stop() {
        nodes.forEach(TwinlogServer::kill);
    }

    private int lockManager() {
        return Integer.parseInt(Objects.requireNonNull(nodes.getFirst().status().lockManager())
                .node()
                .substring(1));
    }

    private Twinlog connect(int node) {
        Twinlog db = nodes.get(node % nodes.size()).connect(options -> options.timeout(PATIENCE));
        db.tables().create(memoryTable("rows").key("id", INT64));
        return db;
    }

    @Test
    void writesThroughAFollowerRunOnceAcrossAFailover() throws Exception {
        startCluster(3);
        int manager = lockManager();
        Twinlog db = connect(manager + 1);
        List<CompletableFuture<?>> inserts = new ArrayList<>();
        for (int id = 0; id < 2000; id++) {
            Steps steps = new Steps();
            steps.insert("rows", with("id", id));
            inserts.add(db.runAsync(steps));
            if (id == 1000) {
                nodes.get(manager).kill();
            }
        }
        inserts.forEach(CompletableFuture::join);

        nodes.set(manager, TwinlogServer.start(settings.get(manager)));
        nodes.get(manager).awaitReady(PATIENCE);
        Twinlog back = connect(manager);
        assertThat(IntStream.range(0, 2000))
                .allMatch(id -> back.get("rows", with("id", id)).isPresent());
    }

    @Test
    void aBugOnAnyThreadHaltsTheWholeNodeAndIsReported() throws Exception {
        startCluster(3);
        int manager = lockManager();
        Twinlog own = connect(manager);
        Twinlog other = connect(manager + 1);
        own.put("rows", with("id", 1));
        ThreadGroup group = Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().equals("twinlog-n" + manager))
                .findAny()
                .orElseThrow()
                .getThreadGroup();
        assertThat(Thread.getAllStackTraces().keySet())
                .filteredOn(thread -> group.equals(thread.getThreadGroup()))
                .map(Thread::getName)
                .anyMatch(name -> name.contains("writer"))
                .contains("loop", "security");
        IllegalStateException bug = new IllegalStateException("planted");
        Thread.ofPlatform().group(group).start(() -> {
            throw bug;
        });

        assertThatThrownBy(nodes.get(manager).ended().toCompletableFuture()::join)
                .hasRootCause(bug);
        assertThatThrownBy(nodes.get(manager)::status).hasCause(bug);
        assertThatThrownBy(() -> own.put("rows", with("id", 2))).isInstanceOf(TwinlogException.class);
        assertThat(other.delete("rows", with("id", 1))).isPresent();
    }

    @Test
    void everyListenerOfANodesClientHearsThatTheNodeHasEnded() throws Exception {
        startCluster(3);
        Twinlog db = connect(lockManager() + 1);
        Steps steps = new Steps();
        steps.put("rows", with("id", arg(0))).lease(arg(1));
        Prepared claim = steps.prepare();
        CompletableFuture<List<Integer>> dropped = new CompletableFuture<>();
        db.leases().keep(Duration.ofSeconds(30), held -> {
            List<Integer> lost = db.reregister(
                    held.epoch(),
                    claim,
                    List.of(1, 2),
                    id -> new Arguments().add(id).add(held));
            if (!lost.isEmpty()) {
                dropped.complete(lost);
            }
        });
        CompletableFuture<TwinlogException> watchEnd = new CompletableFuture<>();
        db.watch("rows", event -> {
            if (event instanceof WatchEvent.Ended(TwinlogException cause)) {
                watchEnd.complete(cause);
            }
        });
        Mirror mirror = db.mirror("rows");

        nodes.get((lockManager() + 1) % 3).close();

        assertThat(dropped).succeedsWithin(PATIENCE).isEqualTo(List.of(1, 2));
        assertThat(watchEnd).succeedsWithin(PATIENCE).isInstanceOf(TwinlogException.Closed.class);
        assertThat(mirror.isFollowing()).isFalse();
        assertThatThrownBy(mirror::rows).isInstanceOf(TwinlogException.Closed.class);
        assertThatThrownBy(() -> db.transact(tx -> tx.get("rows", with("id", 1))))
                .isInstanceOfSatisfying(
                        TwinlogException.class,
                        error -> assertThat(error.retryable()).isFalse());
    }

    @Test
    void aSecondStartOnTheSameFolderIsRefusedAndHarmsNothing() throws Exception {
        startCluster(1);
        assertThatThrownBy(() -> TwinlogServer.start(settings.getFirst()))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("n0");
        ServerSettings samePort = TwinlogServer.settings(
                        "n0", "n0=" + settings.getFirst().cluster().self().address())
                .data(folder.resolve("other"))
                .build();
        assertThatThrownBy(() -> TwinlogServer.start(samePort)).hasMessageContaining("cannot listen");
        assertThat(connect(0).put("rows", with("id", 1))).isEmpty();
    }

    @Test
    void aNodeThatAFullHeapHaltsAlwaysEndsAndStartsAgain() throws Exception {
        runInOwnJvm(FullHeaps.class, "-Xmx96m");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-XX:+UseParallelGC -Xmn96m -XX:SurvivorRatio=10 -XX:-UseAdaptiveSizePolicy",
                "-XX:+UseG1GC",
                "-XX:+UseG1GC -XX:+DisableExplicitGC"
            })
    void aHeapIsFoundNearlyFullBeforeItRunsOutAndNotForItsGarbage(String collector) throws Exception {
        String flags = "-Xms" + MemoryBudget.HEAP_BYTES + " -Xmx" + MemoryBudget.HEAP_BYTES + " " + collector;
        runInOwnJvm(FillingHeap.class, flags.split(" "));
    }

    @Test
    void manyLivesInAJvmWithNoFlagsLeaveNothingBehind() throws Exception {
        runInOwnJvm(ManyLives.class);
    }

    private void runInOwnJvm(Class<?> main, String... flags) throws Exception {
        Path output = folder.resolve("output");
        ProcessBuilder command = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        main.getName(),
                        folder.resolve("data").toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        command.command().addAll(1, List.of(flags));
        Process java = command.start();
        try {
            boolean ended = java.waitFor(4, TimeUnit.MINUTES);
            assertThat(ended && java.exitValue() == 0)
                    .as(Files.readString(output))
                    .isTrue();
        } finally {
            java.destroyForcibly();
        }
    }

    @Test
    void nodesCanBeClosedInTurnAndKeepTheMemoryTablesUntilTheLast() throws Exception {
        startCluster(3);
        Twinlog db = connect(2);
        db.put("rows", with("id", 1));
        closeInTime(0);
        closeInTime(1);
        assertThat(db.get("rows", with("id", 1))).isPresent();

        nodes.set(0, TwinlogServer.start(settings.get(0)));
        nodes.set(1, TwinlogServer.start(settings.get(1)));
        nodes.get(1).awaitReady(PATIENCE);
        assertThat(db.get("rows", with("id", 1))).isPresent();

        IntStream.range(0, 3).forEach(this::closeInTime);
        assertThat(nodes).allSatisfy(node -> assertThat(node.ended()).isCompleted());
    }

    @Test
    void theLastOldNodeWaitsForOneThatHasJustBeenStarted() throws Exception {
        startCluster(3);
        connect(2).put("rows", with("id", 1));
        closeInTime(0);
        closeInTime(1);
        nodes.set(0, TwinlogServer.start(settings.get(0)));
        nodes.get(2).close();

        nodes.set(1, TwinlogServer.start(settings.get(1)));
        nodes.get(1).awaitReady(PATIENCE);
        assertThat(connect(1).get("rows", with("id", 1))).isPresent();
    }

    @Test
    void closedNodesGoInTheOrderOfTheirClosesWhateverTheirNames() throws Exception {
        startCluster(3);
        closeInTime(2);
        closeInTime(1);
        nodes.set(2, TwinlogServer.start(settings.get(2)));
        nodes.getFirst().close();

        assertThat(nodes.get(1).ended()).succeedsWithin(PATIENCE);
    }

    @Test
    void nodesCanBeStartedInAnotherOrderThanTheyWereClosedIn() throws Exception {
        startCluster(3);
        connect(2).put("rows", with("id", 1));
        closeInTime(0);
        closeInTime(1);
        startInTime(1);
        assertThatThrownBy(() -> nodes.get(1).awaitReady(Duration.ZERO))
                .hasMessageContaining("another seat is started");
        closeInTime(2);
        startInTime(0);

        nodes.get(1).awaitReady(PATIENCE);
        assertThat(connect(1).get("rows", with("id", 1))).isPresent();
    }

    @Test
    void aKillOfANodeThatWaitsForItsAddressEndsTheClosedOneThere() throws Exception {
        startCluster(3);
        TwinlogServer closed = nodes.get(1);
        closeInTime(0);
        closeInTime(1);
        startInTime(1);
        nodes.get(1).kill();
        assertThat(List.of(closed, nodes.get(1)))
                .allSatisfy(node -> assertThat(node.ended()).isCompleted());
    }

    private void startInTime(int node) {
        FutureTask<TwinlogServer> start = new FutureTask<>(() -> TwinlogServer.start(settings.get(node)));
        Thread.ofPlatform().daemon().start(start);
        assertThat(start).as("the start of n" + node).succeedsWithin(PATIENCE);
        nodes.set(node, start.resultNow());
    }

    @Test
    void aKillOfTheLastOpenNodeLeavesNoClosedOneRunning() throws Exception {
        startCluster(3);
        closeInTime(0);
        closeInTime(1);
        nodes.getLast().kill();
        assertThat(nodes).allSatisfy(node -> assertThat(node.ended()).isCompleted());
    }

    private void closeInTime(int node) {
        assertThat(CompletableFuture.runAsync(nodes.get(node)::close, Thread::startVirtualThread))
                .as("the close of n" + node)
                .succeedsWithin(PATIENCE);
    }

    @Test
    void aKillEndsTheWaitOfAnEarlierClose() throws Exception {
        startCluster(3);
        nodes.getFirst().kill();
        TwinlogServer node = nodes.getLast();
        Twinlog client = node.connect();
        CompletableFuture<Void> closed = CompletableFuture.runAsync(node::close, Thread::startVirtualThread);
        while (!client.isClosed()) {
            Thread.sleep(10);
        }
        assertThat(node.ended()).isNotDone();
        assertThat(CompletableFuture.runAsync(node::kill, Thread::startVirtualThread))
                .succeedsWithin(PATIENCE);
        assertThat(closed).succeedsWithin(PATIENCE);
    }

    @Test
    void aListenerOfItsEndMayCloseIt() throws Exception {
        startCluster(1);
        TwinlogServer node = nodes.removeFirst();
        var closed = node.ended().thenRun(node::close);

        Thread.startVirtualThread(node::kill);

        assertThat(closed).succeedsWithin(PATIENCE);
    }

    @Test
    void aQuietWatchSaysProgressWhileOtherTablesAreBusy() throws Exception {
        startCluster(1);
        Twinlog db = connect(0);
        Version start = db.tables().create(memoryTable("quiet").key("id", INT64));
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        try (WatchLines lines = WatchLines.open(db, "quiet", null, start).join()) {
            for (long end = System.nanoTime() + PATIENCE.toNanos(); text.size() == 0 && System.nanoTime() < end; ) {
                db.put("rows", with("id", 1));
                assertThat(lines.writeNext(text)).isTrue();
            }
        }

        assertThat(text.toString(UTF_8)).contains("progress");
    }

    @Test
    void aReaderThatHoldsUpItsLinesGetsNoProgressBeforeTheirEnd() throws Exception {
        startCluster(1);
        Twinlog db = connect(0);
        Version start = db.reads().version();
        ByteArrayOutputStream text = new ByteArrayOutputStream() {
            @Override
            public synchronized void write(byte[] bytes, int offset, int length) {
                if (size() == 0) {
                    CompletableFuture.runAsync(() -> {}, CompletableFuture.delayedExecutor(5100, TimeUnit.MILLISECONDS))
                            .join();
                }
                super.write(bytes, offset, length);
            }
        };
        try (WatchLines lines = WatchLines.open(db, "rows", null, start).join()) {
            db.put("rows", with("id", 1));
            db.delete("rows", with("id", 1));
            while (!text.toString(UTF_8).contains("delete")) {
                assertThat(lines.writeNext(text)).isTrue();
            }
        }

        assertThat(text.toString(UTF_8)).doesNotContainPattern("(?s)put.*progress");
    }
}
