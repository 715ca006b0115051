package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.PresentRows;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.client.internal.ChangeQuota;
import io.twinlog.client.internal.Holdings;
import io.twinlog.node.leader.ChangeRetention;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedClient;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The promises that every kind of watch makes, tried on each of them. A new kind belongs in {@link Form}. */
class EveryWatchTest extends EngineScenario {
    private static final String WATCHED = "watched";
    private static final String BESIDE = "beside";
    private static final long ROOM_BYTES = 1 << 20;

    enum Form {
        PLAIN,
        BY_TOPIC,
        SEVERAL,
        PRESENT_ROWS
    }

    record Kind(Form form, boolean onDisk) {
        TableBuilder table(String name) {
            return onDisk ? diskTable(name) : memoryTable(name);
        }
    }

    static Stream<Kind> all() {
        return Stream.of(Form.values()).flatMap(form -> Stream.of(new Kind(form, false), new Kind(form, true)));
    }

    static Stream<Kind> onDisk() {
        return all().filter(Kind::onDisk);
    }

    static Stream<Kind> thatResume() {
        return all().filter(kind -> kind.form != Form.PRESENT_ROWS);
    }

    /** One batch fits when there is no other, as in a client's own quota. */
    private static final class Room implements ChangeQuota {
        long used;
        long most;

        @Override
        public boolean hasRoom(long held, long bytes) {
            return used == 0 || used + bytes <= ROOM_BYTES;
        }

        @Override
        public boolean mayResume(long declinedBytes, long promisedToOthers) {
            return hasRoom(0, declinedBytes + promisedToOthers);
        }

        @Override
        public void add(long bytes) {
            used += bytes;
            most = Math.max(most, used);
        }
    }

    private final class Heard implements Consumer<WatchEvent>, PresentRows {
        /** The id of each row, and the kind of each other event. */
        final List<String> words = new ArrayList<>();

        long mostUncountedBytes;

        @Override
        public void accept(WatchEvent event) {
            switch (event) {
                case WatchEvent.Changes batch ->
                    onRows(batch.changes().stream().map(WatchEvent.Change::row).toList());
                case WatchEvent.Ended ended -> words.add(ended.cause().code().name());
                default -> words.add(event.getClass().getSimpleName());
            }
        }

        @Override
        public void onRows(List<Row> rows) {
            rows.forEach(row -> words.add(row.getString(row.table().columnAt(0).name())));
            long bytes = rows.stream()
                    .mapToLong(row -> row.isNull("data") ? 0 : row.getBytes("data").length)
                    .sum();
            mostUncountedBytes = Math.max(mostUncountedBytes, bytes - room.used);
        }

        void await(String word) {
            cluster.await("it hears " + word, () -> words.contains(word));
        }
    }

    private final Room room = new Room();
    private final Heard heard = new Heard();
    private SimulatedClient watcherProcess;
    private Twinlog watcher;

    @Override
    EngineSettings settings() {
        return EngineSettings.withBudgets(64 << 20, 8 << 20, 4 << 20)
                .with(new ChangeRetention(Duration.ofSeconds(60), 4 << 20));
    }

    @BeforeEach
    void connectWatcher() {
        watcherProcess = cluster.newProcess();
        watcher = Twinlog.options(cluster.firstAddresses())
                .connect(watcherProcess, new Holdings(Holdings.ofOneClient().catalog(), room));
    }

    private void createTables(Kind kind) {
        create(counters(kind.table(WATCHED)));
        create(counters(kind.table(BESIDE)));
    }

    private CompletableFuture<Watch> open(Kind kind, String table, @Nullable Version after, Heard listener) {
        Scan rows = Scan.of(table).matchesFilter(id("a/+"));
        return switch (kind.form) {
            case PLAIN -> watcher.watchAsync(table, List.of(), after, listener);
            case BY_TOPIC -> watcher.watchAsync(rows, after, listener);
            case SEVERAL -> watcher.watchAsync(List.of(table, BESIDE), after, listener);
            case PRESENT_ROWS -> watcher.listAndWatchAsync(rows, listener, listener);
        };
    }

    private Watch follow(Kind kind) {
        createTables(kind);
        Watch watch = await(open(kind, WATCHED, null, heard));
        cluster.await("it follows", watch::isFollowing);
        return watch;
    }

    private Version write(String id) {
        return await(increment(db, id, WATCHED)).version();
    }

    /** Writes more than the nodes keep for watches. */
    private void outrunTheHistory() {
        for (int i = 0; i < 60; i++) {
            run(steps -> steps.put(BESIDE, row("large", 1).and("data", new byte[100_000]))
                    .quiet());
        }
        cluster.runFor(90 * SECOND);
    }

    @ParameterizedTest
    @MethodSource("all")
    void aDropEndsItAtTheVersionOfTheDropOrAfterAGap(Kind kind) {
        Watch watch = follow(kind);
        write("a/1");
        heard.await("a/1");
        Version drop = await(db.tables().dropAsync(WATCHED));
        heard.await("NO_SUCH_TABLE");

        if (kind.equals(new Kind(Form.SEVERAL, true))) {
            // The change log forgets a dropped table's rows.
            assertThat(heard.words).containsExactly("a/1", "Gap", "NO_SUCH_TABLE");
        } else {
            assertThat(heard.words).containsExactly("a/1", "NO_SUCH_TABLE");
            assertThat(watch.droppedAt()).contains(drop);
        }
    }

    @ParameterizedTest
    @MethodSource("all")
    void itSkipsNoChangeBeforeADropInSilence(Kind kind) {
        follow(kind);
        watcherProcess.task().pause();
        reset();
        write("a/1");
        await(db.tables().dropAsync(WATCHED));
        watcherProcess.task().resume();
        heard.await("NO_SUCH_TABLE");

        assertThat(heard.words).containsAnyOf("a/1", "Gap").endsWith("NO_SUCH_TABLE");
    }

    @ParameterizedTest
    @MethodSource("onDisk")
    void aGapComesBeforeTheResetThatFollowsIt(Kind kind) {
        follow(kind);
        watcherProcess.task().pause();
        failOver();
        reset();
        write("a/1");
        outrunTheHistory();
        reset();
        watcherProcess.task().resume();
        heard.await("Reset");

        assertThat(heard.words).startsWith("Gap", "Reset");
    }

    @ParameterizedTest
    @MethodSource("all")
    void itGoesOnThroughALossAfterAColumnOfItsKeyWasRenamed(Kind kind) {
        follow(kind);
        await(db.tables().changeAsync(WATCHED, TableChange.NONE.rename("id", "topic")));
        watcherProcess.task().pause();
        reset();
        outrunTheHistory();
        watcherProcess.task().resume();
        heard.await("Reset");
        cluster.runFor(5 * SECOND);
        run(steps -> steps.put(WATCHED, with("topic", "a/1")));

        heard.await("a/1");
        assertThat(heard.words).containsOnly("Gap", "Reset", "a/1");
    }

    @ParameterizedTest
    @MethodSource("thatResume")
    void itResumesOnTheTableThatWasDroppedThoughTheNextHasAnotherKey(Kind kind) {
        createTables(kind);
        Version after = write("a/0");
        write("a/1");
        await(db.tables().dropAsync(WATCHED));
        create(kind.table(WATCHED).key("tenant", INT64).key("id", STRING).column("data", BYTES));
        run(steps -> steps.put(WATCHED, with("tenant", 1).and("id", "a/2")));

        await(open(kind, WATCHED, after, heard));
        heard.await("NO_SUCH_TABLE");

        assertThat(heard.words)
                .containsExactly(kind.equals(new Kind(Form.SEVERAL, true)) ? "Gap" : "a/1", "NO_SUCH_TABLE");
    }

    @ParameterizedTest
    @MethodSource("all")
    void textWithHalfACharacterIsRefused(Kind kind) {
        createTables(kind);
        String broken = "a\uD83D";
        Scan rows = Scan.of(WATCHED).startsWith(id(broken));

        assertThatThrownBy(() -> await(
                        switch (kind.form) {
                            case BY_TOPIC -> watcher.watchAsync(rows, null, heard);
                            case PRESENT_ROWS -> watcher.listAndWatchAsync(rows, heard, heard);
                            default -> open(kind, broken, null, heard);
                        }))
                .isInstanceOfSatisfying(
                        TwinlogException.class,
                        refusal -> assertThat(refusal.code()).isIn(ErrorCode.BAD_REQUEST, ErrorCode.NO_SUCH_TABLE));
    }

    @ParameterizedTest
    @MethodSource("all")
    void aCrowdWithLittleRoomGetsALargeTransactionWholeAndAllThatItHoldsIsCounted(Kind kind) {
        createTables(kind);
        List<Heard> crowd = many(12, _ -> new Heard());
        List<Watch> watches = crowd.stream()
                .map(each -> await(open(kind, WATCHED, null, each)))
                .toList();
        int rowBytes = 700_000;
        run(steps -> {
            steps.put(WATCHED, id("a/1").and("data", new byte[rowBytes])).quiet();
            steps.put(BESIDE, id("a/2").and("data", new byte[rowBytes])).quiet();
        });
        crowd.forEach(each -> each.await("a/1"));
        watches.forEach(Watch::close);
        cluster.runFor(SECOND);

        assertThat(crowd).allSatisfy(each -> {
            assertThat(each.words).isEqualTo(kind.form == Form.SEVERAL ? List.of("a/1", "a/2") : List.of("a/1"));
            assertThat(each.mostUncountedBytes).isZero();
        });
        assertThat(room.most).isLessThan(3L * rowBytes);
        assertThat(room.used).isZero();
    }
}
