package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Scan;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.TableChange;
import io.twinlog.simulation.SimulatedClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A listing goes on only in the table and the order that it began in. */
class ContinuedScanTest extends EngineScenario {
    private static final String SALES = "sales";
    private static final Scan BY_INDEX = Scan.of(SALES).index("report").limit(3);

    private void createSales(TableBuilder table) {
        create(table.key("shop", INT64).key("day", INT64));
        load(16, (steps, number) -> steps.put(SALES, with("shop", number / 4).and("day", number % 4)));
    }

    private void createIndex(String... columns) {
        await(db.tables().createIndexAsync(SALES, new IndexDefinition("report", List.of(columns), false)));
    }

    private Scan secondPage(Scan scan) {
        return await(db.reads().scanAsync(scan)).next(scan);
    }

    private CompletableFuture<Result> scanAndWrite(Twinlog client, Scan scan, String into) {
        return client.runAsync(steps(steps -> {
            steps.scan(scan);
            steps.add(into, id("pages"), "count", value(1));
        }));
    }

    private void assertRefusedEverywhere(Scan scan, ErrorCode code) {
        assertFails(db.reads().scanAsync(scan), code);
        assertFails(db.staleReads().countAsync(scan), code);
        assertFails(db.transactAsync(tx -> tx.scanAsync(scan)), code);
        assertFails(scanAndWrite(db, scan, DISK), code);
        Prepared both = steps(steps -> {
                    steps.scan(scan);
                    steps.add(DISK, id("pages"), "count", value(1));
                })
                .prepare();
        assertFails(db.transactAsync(tx -> tx.runAsync(both, Arguments.none()).handle((_, _) -> 0)), code);
        assertFails(db.runAsync(Prepared.once(both.program()), Arguments.none()), code);
        assertFails(db.runAsync(both.assuming(DISK, _ -> {}), Arguments.none()), code);
        for (boolean locks : List.of(false, true)) {
            assertFails(
                    db.transactAsync(tx -> {
                        if (locks) {
                            tx.takeLocks();
                        }
                        tx.put(DISK, row("pages", 1));
                        return tx.countAsync(scan).handle((_, _) -> 0);
                    }),
                    code);
        }
        assertFails(
                db.transactAsync(tx -> {
                    tx.runAtCommit(both, Arguments.none());
                    return CompletableFuture.completedFuture(0);
                }),
                code);
        assertThat(count(DISK, "pages")).isZero();
    }

    @Test
    void anIndexThatIsMadeAgainServesOnlyIfItsOrderIsTheSame() {
        createSales(diskTable(SALES));
        createIndex("day", "shop");
        Scan next = secondPage(BY_INDEX);

        await(db.tables().dropIndexAsync(SALES, "report"));
        createIndex("day", "shop");
        assertThat(list(next)).hasSize(13);
        Prepared going = steps(steps -> {
                    steps.scan(next);
                    steps.put(MEMORY, row("pages", 1));
                })
                .prepare();
        await(db.transactAsync(tx -> {
            tx.runAtCommit(going, Arguments.none());
            return CompletableFuture.completedFuture(0);
        }));
        assertThat(count(MEMORY, "pages")).isOne();

        await(db.tables().dropIndexAsync(SALES, "report"));
        createIndex("shop", "day");
        cluster.runFor(SECOND);
        assertRefusedEverywhere(next, ErrorCode.NO_SUCH_INDEX);
    }

    @Test
    void columnsOfTheKeyThatTradeNamesEndIt() {
        createSales(memoryTable(SALES));
        Scan next = secondPage(Scan.of(SALES).limit(3));
        await(db.tables()
                .changeAsync(SALES, TableChange.NONE.rename("shop", "day").rename("day", "shop")));
        cluster.runFor(SECOND);
        assertRefusedEverywhere(next, ErrorCode.NO_SUCH_COLUMN);
    }

    @Test
    void aResetEndsItEvenInATransactionThatWrites() {
        createSales(memoryTable(SALES));
        Scan next = secondPage(Scan.of(SALES).limit(3));
        reset();
        assertRefusedEverywhere(next, ErrorCode.WRONG_EPOCH);
    }

    @ParameterizedTest
    @ValueSource(strings = {MEMORY, DISK})
    void aClientThatHasNotHeardOfAChangeWritesOnlyIfItsTableIsStillThere(String into) {
        createSales(into.equals(DISK) ? diskTable(SALES) : memoryTable(SALES));
        Scan next = secondPage(Scan.of(SALES).limit(3));
        Twinlog unaware = cluster.connect();
        SimulatedClient process = cluster.clients().getLast();
        await(unaware.tables().schemaAsync());

        process.openSockets().forEach(socket -> socket.otherEnd().stall(200 * MILLISECOND));
        await(db.tables().changeAsync(SALES, TableChange.NONE.add("total", INT64)));
        await(scanAndWrite(unaware, next, into));
        assertThat(count(into, "pages")).isOne();

        process.openSockets().forEach(socket -> socket.otherEnd().stall(200 * MILLISECOND));
        await(db.tables().dropAsync(SALES));
        createSales(diskTable(SALES));
        assertThat(unaware.tables().lastKnownSchema().table(SALES).slotCount()).isEqualTo(3);
        assertFails(scanAndWrite(unaware, next, into), ErrorCode.NO_SUCH_TABLE);
        assertThat(count(into, "pages")).isOne();
    }

    private Scan secondPageOfAReplacedTable() {
        createSales(diskTable(SALES));
        Scan next = secondPage(Scan.of(SALES).limit(3));
        await(db.tables().dropAsync(SALES));
        createSales(diskTable(SALES));
        return next;
    }

    @Test
    void aBareProgramCommitsNothingInAReplacedTable() {
        Scan next = secondPageOfAReplacedTable();
        Prepared bare = Prepared.of(steps(steps -> {
                    steps.scan(next);
                    steps.put(DISK, row("pages", 1));
                })
                .toProgram());
        await(db.runAsync(bare, Arguments.none()).handle((_, _) -> 0));
        assertThat(count(DISK, "pages")).as("writes beside the scan").isZero();
    }

    @Test
    void aTransactionThatCatchesTheErrorOfAReplacedTableCommitsNothing() {
        Scan next = secondPageOfAReplacedTable();
        assertFails(db.transactAsync(tx -> tx.scanAsync(next)), ErrorCode.NO_SUCH_TABLE);
        await(db.transactAsync(tx -> {
                    tx.put(DISK, row("pages", 1));
                    return tx.scanAsync(next).handle((_, _) -> 0);
                })
                .handle((_, _) -> 0));
        assertThat(count(DISK, "pages")).as("writes beside the scan").isZero();
    }

    @Test
    void namingThePresentEpochDoesNotCarryAPageOverAReset() {
        createSales(memoryTable(SALES));
        Scan next = secondPage(Scan.of(SALES).limit(3));
        reset();
        long epoch = await(increment(db, "any", MEMORY)).epoch();

        assertFails(scanAndWrite(db.inEpoch(epoch), next, DISK), ErrorCode.WRONG_EPOCH, "reset");
        assertThat(count(DISK, "pages")).isZero();
    }
}
