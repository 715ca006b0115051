package io.twinlog.server.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.Version;
import io.twinlog.server.storage.Folders;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.RedoPage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Two followers save a random history with drops, eras, rollbacks, wrong clocks and pruning. Each restore is exact, or refused for a reason. */
class SeededBackupTest {
    private static final int STEPS = 150;

    /** The tables after a commit, as the ids of all commits that they hold. */
    private record State(Version version, long timeMillis, List<Long> commits) {}

    @TempDir
    Path root;

    private final ModelCluster cluster = new ModelCluster();
    private final List<State> states = new ArrayList<>();
    /** Whether nothing has happened that excuses a refusal. */
    private boolean isCalm = true;

    private boolean clocksAreRight = true;

    private final class Follower implements AutoCloseable {
        final Path folder;
        final Map<RestorePlan.Full, List<Long>> fulls = new LinkedHashMap<>();
        final Map<Long, Long> savedTimes = new HashMap<>();
        ChangeWriter writer;
        int fullsTaken;
        boolean mayHaveAGap = true;

        Follower(String name) throws IOException {
            folder = root.resolve(name);
            writer = open();
            catchUp();
        }

        ChangeWriter open() throws IOException {
            return new ChangeWriter(folder, ModelCluster.ID, 700);
        }

        void restart() throws IOException {
            writer.close();
            writer = open();
            if (writer.end() == null) {
                savedTimes.clear();
            }
        }

        ChangePosition takeFull() {
            RestorePlan.Full full = new RestorePlan.Full(Path.of("full-" + fullsTaken++), cluster.position());
            fulls.put(full, cluster.commits());
            return full.position().settled();
        }

        void catchUp() throws IOException {
            ChangePosition end = writer.end();
            if (end == null || !cluster.pageAfter(end).continues(end)) {
                assertThat(mayHaveAGap).as("a gap has a reason").isTrue();
                end = takeFull();
                writer.restartAt(end);
            }
            mayHaveAGap = false;
            RedoPage page = cluster.pageAfter(end);
            writer.append(page, 0);
            writer.noteCaughtUpSince(List.copyOf(fulls.keySet()));
            page.records()
                    .forEach(record -> savedTimes.put(
                            ModelCluster.idOf(record),
                            record.commit().position().timeMillis()));
            cluster.report(writer.followerId(), page.through());
        }

        /** Deletes the oldest files, which may be all. The first is the lock. */
        void prune(Random random) throws IOException {
            List<Path> files = Folders.list(folder);
            int count = random.nextInt(files.size() + 1);
            for (Path file : files.subList(0, count)) {
                Files.delete(file);
            }
            mayHaveAGap |= count == files.size();
            fulls.keySet().removeIf(_ -> random.nextInt(3) == 0);
            isCalm = false;
        }

        Optional<List<Long>> restore(RestorePoint point) throws IOException {
            RestorePlan plan;
            try {
                plan = RestorePlan.of(folder, List.copyOf(fulls.keySet()), point);
            } catch (IOException refusal) {
                assertThat(isCalm).as(() -> refusal + ": " + describe(point)).isFalse();
                return Optional.empty();
            }
            List<Long> commits = new ArrayList<>();
            fulls.forEach((full, held) -> commits.addAll(full.path().equals(plan.fullBackup()) ? held : List.of()));
            plan.forEachCommit(record -> commits.add(ModelCluster.idOf(record)));
            return Optional.of(commits);
        }

        void check() throws IOException {
            catchUp();
            for (State state : states.subList(0, states.size() - 1)) {
                restore(RestorePoint.of(state.version))
                        .ifPresent(commits -> assertThat(states)
                                .anyMatch(any -> any.version.equals(state.version) && any.commits.equals(commits)));
                restore(RestorePoint.parse(
                                Instant.ofEpochMilli(state.timeMillis).toString()))
                        .ifPresent(commits -> {
                            assertThat(commits)
                                    .as(() -> describe(state))
                                    .noneMatch(id -> savedTimes.getOrDefault(id, 0L) > state.timeMillis);
                            if (clocksAreRight && savedTimes.containsKey(state.commits.getLast())) {
                                assertThat(commits).as(() -> describe(state)).isEqualTo(state.commits);
                            }
                        });
            }
            restore(RestorePoint.LATEST)
                    .ifPresent(commits ->
                            assertThat(commits).as(() -> describe("the end")).isEqualTo(cluster.commits()));
            fulls.keySet()
                    .removeIf(full -> full.version()
                                    .compareTo(cluster.position().settled().version())
                            > 0);
            var _ = takeFull();
            boolean wasCalm = isCalm;
            isCalm = true;
            assertThat(restore(RestorePoint.LATEST))
                    .as(() -> describe("the end"))
                    .contains(cluster.commits());
            isCalm = wasCalm;
        }

        String describe(Object point) {
            try {
                return "%s, from %s and %s".formatted(point, fulls.keySet(), ChangeFile.allIn(folder));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void close() throws IOException {
            writer.close();
        }
    }

    static LongStream seeds() {
        return LongStream.range(0, Long.getLong("seeds", 40));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void everyRestoreIsExactOrRefused(long seed) throws IOException {
        Random random = new Random(seed);
        try (Follower near = new Follower("near");
                Follower far = new Follower("far")) {
            Runnable rollBack = cluster.snapshot();
            for (int step = 0; step < STEPS; step++) {
                Follower follower = random.nextInt(4) == 0 ? far : near;
                int move = random.nextInt(seed % 4 == 0 ? 4 : 0, 60);
                switch (move) {
                    case 0, 1 -> {
                        (move == 0 ? rollBack : (Runnable) cluster::beginEra).run();
                        near.mayHaveAGap = far.mayHaveAGap = true;
                        isCalm = false;
                    }
                    case 2 -> follower.prune(random);
                    case 3 -> {
                        if (seed % 2 == 1) {
                            cluster.shiftClock(random.nextInt(-1, 2) * 60_000L);
                            clocksAreRight = isCalm = false;
                        }
                    }
                    case 4, 5 -> rollBack = cluster.snapshot();
                    case 6, 7 -> follower.restart();
                    case 8, 9, 10, 11, 12, 13 -> follower.takeFull();
                    case 14, 15, 16, 17, 18, 19, 20, 21, 22, 23 -> follower.catchUp();
                    case 24, 25, 26, 27, 28, 29, 30, 31, 32, 33, 34, 35 -> cluster.settle();
                    default -> commit(move >= 56);
                }
            }
            commit(false);
            cluster.settle();
            near.check();
            far.check();
        }
    }

    private void commit(boolean replacesTable) {
        Version version = cluster.commit(replacesTable);
        states.add(new State(version, cluster.wallMillis(), cluster.commits()));
    }
}
