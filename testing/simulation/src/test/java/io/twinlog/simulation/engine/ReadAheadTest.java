package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.TableChange;
import io.twinlog.simulation.SimulatedNode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A read that usually follows from the row before it needs no trip of its own, and nothing else about a transaction changes. */
class ReadAheadTest extends EngineScenario {
    private static final String LINKS = "links";
    private static final int LESSONS = 40;

    private boolean wasReadAhead;
    private int attempts;

    @BeforeEach
    void fill() {
        create(memoryTable(LINKS).key("id", STRING).column("left", STRING).column("right", STRING));
        run(steps -> {
            steps.put(LINKS, id("x").and("left", "a").and("right", "b"));
            steps.put(LINKS, id("y").and("left", "b").and("right", "a"));
            steps.put(LINKS, id("dangling").and("left", "absent"));
            steps.put(LINKS, id("null"));
            for (String table : List.of(MEMORY, DISK)) {
                steps.put(table, row("a", 1));
                steps.put(table, row("b", 2));
            }
        });
    }

    private <T> T follow(String link, BiFunction<Transaction, Row, CompletableFuture<T>> second) {
        attempts = 0;
        return await(db.transactAsync(tx -> tx.getAsync(LINKS, id(link)).thenCompose(row -> {
                    attempts++;
                    CompletableFuture<T> read = second.apply(tx, row.orElseThrow());
                    wasReadAhead = read.isDone();
                    return read;
                })))
                .value();
    }

    private long countAt(String link, String column, String table) {
        return follow(link, (tx, row) -> tx.getAsync(table, id(row.getString(column))))
                .map(row -> row.getLong("count"))
                .orElse(0L);
    }

    private void teach(String table) {
        many(LESSONS, _ -> countAt("x", "left", table));
        assertThat(wasReadAhead).isTrue();
    }

    private void stopAt(String link) {
        follow(link, (tx, _) -> CompletableFuture.completedFuture(tx.put(MEMORY, row("out", 7))));
        assertThat(count(MEMORY, "out")).isEqualTo(7);
    }

    @Test
    void aRowAndAnAbsentKeyComeWithTheRowThatNamesThem() {
        teach(DISK);
        for (String link : List.of("y", "dangling")) {
            assertThat(countAt(link, "left", DISK)).isEqualTo(link.equals("y") ? 2 : 0);
            assertThat(wasReadAhead).isTrue();
            assertThat(attempts).isOne();
        }
    }

    @Test
    void soDoesAScan() {
        for (int lesson = 0; lesson < LESSONS; lesson++) {
            var page = follow(
                    lesson % 2 == 0 ? "x" : "y",
                    (tx, row) -> tx.scanAsync(Scan.of(MEMORY).prefix(with("id", row.value("left")))));
            assertThat(page.rows()).extracting(row -> row.getLong("count")).containsExactly(1L + lesson % 2);
            assertThat(attempts).isOne();
        }
        assertThat(wasReadAhead).isTrue();
    }

    @Test
    void anotherKeyOrTableIsReadAfresh() {
        await(increment(db, "a", DISK));
        teach(MEMORY);

        assertThat(countAt("x", "right", MEMORY)).isEqualTo(2);
        assertThat(attempts).isOne();
        assertThat(countAt("x", "left", DISK)).isEqualTo(2);
        assertThat(attempts).isOne();
    }

    @Test
    void aGuessThatIsRightOnlyHalfOfTheTimeIsDropped() {
        teach(MEMORY);
        many(4 * LESSONS, lesson -> countAt("x", lesson % 2 == 0 ? "right" : "left", MEMORY));
        assertThat(wasReadAhead).isFalse();
    }

    @Test
    void aFunctionSeesItsOwnWriteAndNotWhatWasReadAhead() {
        teach(MEMORY);
        Optional<Row> seen = follow("x", (tx, _) -> {
            tx.put(MEMORY, row("a", 9));
            return tx.getAsync(MEMORY, id("a"));
        });
        assertThat(seen.orElseThrow().getLong("count")).isEqualTo(9);
        assertThat(attempts).isOne();
    }

    @Test
    void theCommitChecksItOnlyIfTheFunctionAskedForIt() {
        teach(MEMORY);
        OpenTransaction asks = new OpenTransaction(db, false);
        OpenTransaction doesNot = new OpenTransaction(db, false);
        await(asks.tx().getAsync(LINKS, id("x")));
        await(doesNot.tx().getAsync(LINKS, id("x")));
        await(increment(db, "a", MEMORY));

        assertThat(asks.tx().getAsync(MEMORY, id("a"))).isDone();
        assertWaits(asks.commit());
        await(doesNot.commit());
        assertThat(List.of(asks.attempts(), doesNot.attempts())).containsExactly(2, 1);
    }

    @Test
    void aNullKeyOrADroppedTableFailsNoFunctionThatDoesNotReadIt() {
        teach(DISK);
        stopAt("null");
        teach(DISK);
        await(db.tables().dropAsync(DISK));
        stopAt("x");
        assertThat(attempts).isOne();
    }

    @Test
    void norDoesADiskThatHangs() {
        teach(DISK);
        cluster.nodes().forEach(node -> node.tableDisk().hang(FOR_EVER, true));
        stopAt("dangling");
    }

    /** The first attempt locks nothing, the second the link, and the third all that it reads. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void norDoesAnothersLock(int lastAttempt) {
        fill();
        many(LESSONS, _ -> await(db.transactAsync(this::countAndTurn)));
        assertThat(wasReadAhead).isTrue();
        Twinlog other = cluster.connect();
        OpenTransaction holder = begin(other);
        await(holder.tx().getForUpdateAsync(MEMORY, id("a")));
        cluster.runFor(SECOND / 10);

        var outcome = db.transactAsync(tx -> tx.getAsync(DISK, id("a"))
                .thenCompose(_ -> tx.getForUpdateAsync(LINKS, id("x")))
                .thenCompose(_ -> increment(other, ++attempts < lastAttempt ? "a" : "b", DISK))
                .thenApply(_ -> tx.delete(LINKS, id("x"))));
        cluster.runFor(SECOND / 2);

        assertThat(outcome).isCompleted();
        assertThat(attempts).isEqualTo(lastAttempt);
        await(holder.commit());
        assertThat(holder.attempts()).isOne();
    }

    @Test
    void columnsThatChangeTheirNamesLeadToTheRightRows() {
        teach(MEMORY);
        await(db.tables().changeAsync(LINKS, TableChange.NONE.rename("left", "former")));
        assertThat(countAt("x", "former", MEMORY)).isOne();
        await(db.tables().changeAsync(LINKS, TableChange.NONE.rename("right", "left")));

        assertThat(many(LESSONS, _ -> countAt("x", "left", MEMORY))).containsOnly(2L);
        assertThat(wasReadAhead).isTrue();
    }

    @Test
    void aNodeThatHasMissedARenamingBringsNoRowOfAnotherKey() {
        SimulatedNode behind = follower();
        db = cluster.connect(options -> options.readFrom(List.of(behind.seat().address())));
        teach(MEMORY);
        cluster.isolate(List.of(behind));
        await(db.tables().changeAsync(LINKS, TableChange.NONE.rename("left", "former")));
        await(db.tables().changeAsync(LINKS, TableChange.NONE.rename("right", "left")));

        List<String> askedAndGot = new ArrayList<>();
        await(allOf(many(
                4,
                _ -> db.transactAsync(tx -> tx.getAsync(LINKS, id("x")).thenCompose(link -> {
                    String asked = link.orElseThrow().getString("left");
                    return tx.getAsync(MEMORY, id(asked))
                            .thenAccept(got ->
                                    askedAndGot.add(asked + got.orElseThrow().getString("id")));
                })))));
        assertThat(askedAndGot).contains("bb").isSubsetOf("aa", "bb");
    }

    @Test
    void aRowWithADroppedColumnTeachesToo() {
        await(db.tables().changeAsync(LINKS, TableChange.NONE.drop("right")));
        teach(MEMORY);
    }

    @Test
    void aFunctionThatThrowsOnAnOutdatedRowRunsAgain() {
        teach(MEMORY);
        long seen = follow(
                "x",
                (tx, _) -> increment(db, attempts == 1 ? "a" : "b", MEMORY)
                        .thenCompose(_ -> tx.getAsync(MEMORY, id("a")))
                        .thenApply(row -> row.map(found -> found.getLong("count"))
                                .filter(count -> count > 1)
                                .orElseThrow()));
        assertThat(seen).isEqualTo(2);
        assertThat(attempts).isEqualTo(2);
    }

    /** Each transaction counts in the row that the link names, and turns the link to the other. */
    @Test
    void contendedLinksAreFollowedInOneOrderThroughFailovers() {
        List<Twinlog> clients = many(4, _ -> cluster.connect().withTimeout(Duration.ofMinutes(5)));
        for (int round = 0; round < 4; round++) {
            var all = allOf(many(200, number -> clients.get(number % 4).transactAsync(this::countAndTurn)));
            cluster.runFor(round * SECOND / 20);
            failOver();
            await(all);
        }
        assertThat(wasReadAhead).isTrue();
        assertThat(List.of(count(MEMORY, "a"), count(MEMORY, "b"))).containsExactly(401L, 402L);
    }

    private CompletableFuture<?> countAndTurn(Transaction tx) {
        return tx.getForUpdateAsync(LINKS, id("x")).thenCompose(link -> {
            String left = link.orElseThrow().getString("left");
            var read = tx.getAsync(MEMORY, id(left));
            wasReadAhead |= read.isDone();
            return read.thenAccept(row -> {
                tx.put(MEMORY, row(left, row.orElseThrow().getLong("count") + 1));
                tx.update(LINKS, id("x").and("left", left.equals("a") ? "b" : "a"));
            });
        });
    }

    @Test
    void lightClientsReadFromOneFollowerAndBusyOnesFromSeveral() {
        restartWith(5, FeatureLevel.HIGHEST);
        List<Twinlog> clients = many(10, _ -> cluster.connect());
        cluster.runFor(5 * SECOND);

        assertThat(followersThatServe(clients, 10)).isOne();
        assertThat(followersThatServe(clients, 1200)).isGreaterThan(1);
    }

    @Test
    void aFollowerThatIsCutOffSoonStopsSpoilingFirstAttempts() {
        SimulatedNode behind = follower();
        Twinlog client = cluster.connect(
                options -> options.readFrom(List.of(behind.seat().address())));
        await(client.staleReads().getAsync(MEMORY, id("a")));
        cluster.isolate(List.of(behind));

        for (int round = 0; round < 300; round++) {
            attempts = round == 200 ? 0 : attempts;
            await(increment(client, "a", MEMORY));
            cluster.runFor(SECOND / 50);
            await(allOf(many(
                    2,
                    _ -> client.transactAsync(tx -> {
                        attempts++;
                        return tx.getAsync(MEMORY, id("a"));
                    }))));
        }
        assertThat(attempts).isBetween(200, 240);
    }

    private long followersThatServe(List<Twinlog> clients, int each) {
        List<SimulatedNode> followers = cluster.nodesExcept(List.of(manager()));
        List<Long> before =
                followers.stream().map(node -> status(node).totals().reads()).toList();
        clients.forEach(client ->
                await(allOf(many(each, _ -> client.transactAsync(tx -> tx.getAsync(MEMORY, id("a")))))));
        return followers.stream()
                .filter(node -> status(node).totals().reads() >= before.get(followers.indexOf(node)) + 10)
                .count();
    }
}
