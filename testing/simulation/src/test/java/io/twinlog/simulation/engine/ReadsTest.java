package io.twinlog.simulation.engine;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Page;
import io.twinlog.client.Prepared;
import io.twinlog.client.RangeStep;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedNode;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads that nodes other than the lock manager serve. */
class ReadsTest extends EngineScenario {
    @Override
    EngineSettings settings() {
        return EngineSettings.withBudgets(64 << 20, 100, 1 << 20);
    }

    @Test
    void everyNodeAndReplicaSeesBothPartsOfAllThatWasAcknowledged() {
        await(increment(db, "a", MEMORY, DISK));
        startReplica();
        Steps both = new Steps();
        RowStep inMemory = both.get(MEMORY, id("a"));
        RangeStep onDisk = both.scan(Scan.of(DISK));
        Prepared read = both.prepare();

        for (long round = 1; round <= 100; round++) {
            CompletableFuture<Result> write = increment(db, "a", MEMORY, DISK);
            for (SimulatedNode node : cluster.nodes()) {
                long acknowledged = write.isDone() ? round + 1 : round;
                Result seen = await(on(node).reads().runAsync(read, Arguments.none()));
                assertThat(seen.row(inMemory).orElseThrow().getLong("count"))
                        .isBetween(acknowledged, round + 1)
                        .isEqualTo(seen.page(onDisk).rows().getFirst().getLong("count"));
            }
            await(write);
            cluster.runFor(round % 10 * 10 * MILLISECOND);
        }

        cluster.nodes()
                .forEach(node -> assertThat(status(node).totals().reads()).isGreaterThanOrEqualTo(100));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aNodeThatIsCutOffServesOnlyStaleReadsWithTheirVersion(boolean replica) {
        Version old = await(increment(db, "a", MEMORY)).version();
        SimulatedNode behind = replica ? startReplica() : follower();
        await(on(behind).reads().getAsync(MEMORY, id("a")));
        cluster.isolate(List.of(behind));

        Version latest = await(increment(db, "a", MEMORY)).version();

        Page stale = await(on(behind).staleReads().scanAsync(Scan.of(MEMORY)));
        assertThat(stale.rows().getFirst().getLong("count")).isOne();
        assertThat(stale.version()).isGreaterThanOrEqualTo(old).isLessThan(latest);
        assertFails(on(behind).reads().getAsync(MEMORY, id("a")), ErrorCode.UNAVAILABLE);
        Twinlog free = cluster.connect(
                options -> options.readFrom(List.of(behind.seat().address())));
        assertThat(await(free.reads().getAsync(MEMORY, id("a"))).orElseThrow().getLong("count"))
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"follower", "replica", "manager"})
    void staleReadsGoOnHoweverLongANodeIsCutOff(String role) {
        await(increment(db, "a", MEMORY, DISK));
        SimulatedNode alone = switch (role) {
            case "follower" -> follower();
            case "manager" -> manager();
            default -> startReplica();
        };
        cluster.runFor(SECOND);
        cluster.isolate(List.of(alone));

        for (int second = 0; second < 30; second++) {
            for (String table : alone.isReplica() ? List.of(MEMORY) : List.of(MEMORY, DISK)) {
                assertThat(await(on(alone).staleReads().getAsync(table, id("a"))))
                        .isPresent();
            }
            cluster.runFor(SECOND);
        }
        assertFails(on(alone).reads().getAsync(MEMORY, id("a")), ErrorCode.UNAVAILABLE);
    }

    @ParameterizedTest
    @CsvSource({"in_memory, 0", "in_memory, 9", "on_disk, 0", "on_disk, 9"})
    void aListingDoesNotGoOnInANewTableOfTheSameName(String table, int newRows) {
        load(5, (steps, number) -> steps.put(table, id(numbered(number))));
        Scan scan = Scan.of(table).limit(2);
        Page first = await(db.reads().scanAsync(scan));

        await(db.tables().dropAsync(table));
        create(counters(table.equals(DISK) ? diskTable(table) : memoryTable(table)));
        load(newRows, (steps, number) -> steps.put(table, id(numbered(number))));

        assertFails(db.reads().scanAsync(first.next(scan)), ErrorCode.NO_SUCH_TABLE, table);
        assertFails(db.reads().scanAsync(scan.after(first.rows().getLast())), ErrorCode.NO_SUCH_TABLE, table);
    }

    @Test
    void aResetEndsThePagesOfAMemoryTableOnly() {
        load(3, (steps, number) -> List.of(MEMORY, DISK).forEach(table -> steps.put(table, id(numbered(number)))));
        Scan inMemory = Scan.of(MEMORY).limit(2);
        Scan onDisk = Scan.of(DISK).limit(2);
        Scan restInMemory = await(db.reads().scanAsync(inMemory)).next(inMemory);
        Scan restOnDisk = await(db.reads().scanAsync(onDisk)).next(onDisk);

        reset();

        assertFails(db.reads().scanAsync(restInMemory), ErrorCode.WRONG_EPOCH);
        assertThat(await(db.reads().scanAsync(restOnDisk)).rows()).hasSize(1);
    }

    @Test
    void aDeposedManagerAnswersNoReadFromItsOldTables() {
        SimulatedNode old = manager();
        await(on(old).reads().getAsync(MEMORY, id("a")));
        old.pause();
        cluster.isolate(List.of(old));
        await(increment(cluster.connect(), "a", MEMORY));

        CompletableFuture<Optional<Row>> read = on(old).reads().getAsync(MEMORY, id("a"));
        cluster.runFor(MILLISECOND);
        old.resume();

        assertFails(read, ErrorCode.UNAVAILABLE);
    }

    @Test
    void aFollowerWhoseTableStoreLagsStillReadsWhatIsPublished() {
        run(steps -> List.of("a", "b", "c").forEach(id -> steps.put(DISK, row(id, 1))));
        cluster.runFor(SECOND);
        SimulatedNode lagging = follower();
        lagging.disks().forEach(disk -> disk.hang(FOR_EVER, false));

        run(steps -> {
            steps.delete(DISK, id("b"));
            steps.put(DISK, row("d", 1));
        });
        cluster.runFor(2 * SECOND);

        assertThat(await(on(lagging).reads().scanAsync(Scan.of(DISK))).rows())
                .extracting(row -> row.getString("id"))
                .containsExactly("a", "c", "d");
    }

    @Test
    void aReplicaFollowsAReset() {
        await(increment(db, "a", MEMORY, DISK));
        SimulatedNode replica = startReplica();
        List<SimulatedNode> voters = cluster.nodesExcept(List.of(replica));

        voters.forEach(SimulatedNode::kill);
        voters.forEach(SimulatedNode::start);
        cluster.await(
                "the replica is in the new epoch",
                () -> replica.ready() && status(replica).applied().epoch() == 2);

        assertThat(await(on(replica).reads().getAsync(MEMORY, id("a")))).isEmpty();
        assertThat(await(on(replica).reads().getAsync(DISK, id("a")))).isPresent();
    }

    private SimulatedNode startReplica() {
        SimulatedNode replica = cluster.addReplica();
        replica.start();
        cluster.awaitReady(List.of(replica));
        return replica;
    }
}
