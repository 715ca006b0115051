package io.twinlog.cli.crowd;

import static io.twinlog.cli.crowd.Stock.MEBIBYTE;
import static io.twinlog.cli.crowd.Stock.MEMORY;
import static io.twinlog.client.Columns.with;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Prepared;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.runtime.MemoryBudget;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Legal inputs that once ended nodes or shut callers out, one after another against the same real nodes. With
 * {@code -Dcrowd.scale=1} the schemas and the numbers of changes are ten times as large.
 */
class HardInputsTest {
    private static final int SCALE = Integer.getInteger("crowd.scale", 10);

    @Test
    void noneHarmsANodeOrABystander(@TempDir Path folder) throws IOException {
        try (Venue venue = new Venue(folder, "2g", "1g", "2g");
                Bystander bystander = new Bystander(venue)) {
            Stock.create(venue.root);
            watchersOverHttpStopReading(venue, bystander);
            manyClientsPrepareOneLongProgram(venue);
            aWideTableComesAndGoes(venue, bystander);
            connectionsDoNotReadTheChangesOfALargeSchema(venue, bystander);
            theSmallestNodeLimitsTheTables(venue, bystander);
        }
    }

    @Test
    void theDefaultMemoryHolds1250MebibytesOfTables() {
        assertThat(new MemoryBudget(2L << 30).memoryTableBytes())
                .as("room for memory tables")
                .isGreaterThanOrEqualTo(1_250L << 20);
    }

    private static void watchersOverHttpStopReading(Venue venue, Bystander bystander) throws IOException {
        List<Visit> watchers = venue.addCredentials(16, "read:*").stream()
                .map(token -> new Visit(venue, List.of(token), 0, token.hashCode()))
                .toList();
        for (Visit watcher : watchers) {
            for (int i = 0; i < 4; i++) {
                byte[] status = watcher.http("GET /v1/watch?table=" + MEMORY, "", 0)
                        .getInputStream()
                        .readNBytes(12);
                assertThat(status).asString().endsWith("200");
            }
        }
        for (int round = 0; round < 9; round++) {
            venue.root.run(Stock.puts(MEMORY, "watched" + round, 10).prepare(), Stock.copies(10, MEBIBYTE));
            bystander.takeTurn();
        }
        venue.assertUnharmed();
        watchers.forEach(Visit::close);
    }

    private static void manyClientsPrepareOneLongProgram(Venue venue) {
        Prepared program = Stock.puts(MEMORY, "long", 1_000).prepare();
        List<Twinlog> clients = Stream.generate(() ->
                        venue.options(venue.rootToken()).timeout(Venue.PATIENCE).connect())
                .limit(100)
                .toList();
        try {
            clients.forEach(client -> client.run(program, Stock.copies(1_000, "value")));
            clients.forEach(client -> client.put(MEMORY, with("k", "plain")));
            assertThat(venue.mostHeld("programs")).isBetween(1L, 100_000L);
        } finally {
            clients.forEach(Twinlog::close);
        }
    }

    private static void aWideTableComesAndGoes(Venue venue, Bystander bystander) throws IOException {
        try (Visit caller = new Visit(venue, List.of(venue.rootToken()), 0, 1)) {
            for (int round = 0; round < 6_000 / SCALE; round++) {
                venue.root.tables().create(Stock.wide("passing"));
                venue.root.tables().drop("passing");
                if (round % 100 == 0) {
                    caller.askOverHttp("POST /v1/tx", LegalActs.largeGetsAsJson(caller));
                    bystander.takeTurn();
                }
            }
        }
        venue.assertUnharmed();
    }

    private static void connectionsDoNotReadTheChangesOfALargeSchema(Venue venue, Bystander bystander)
            throws IOException {
        Stock.createWide(venue.root, 1_000 / SCALE);
        try (Visit deaf = new Visit(venue, List.of(venue.rootToken()), 0, 1)) {
            for (String address : venue.cluster.seatAddresses()) {
                for (int i = 0; i < 10; i++) {
                    var _ = new RawCaller(deaf.dial(address), venue.rootToken(), Wire.HIGHEST_VERSION);
                }
            }
            for (int round = 0; round < 300 / SCALE; round++) {
                venue.root.tables().create(Stock.wide("passing"));
                venue.root.tables().drop("passing");
            }
            bystander.takeTurn();
            assertThat(venue.mostHeld("answers")).isLessThan(16 << 20);
        }
        venue.assertUnharmed();
    }

    private static void theSmallestNodeLimitsTheTables(Venue venue, Bystander bystander) {
        long small = new MemoryBudget(1L << 30).memoryTableBytes();
        long large = new MemoryBudget(2L << 30).memoryTableBytes();
        Stock.fill(venue.root, "full");
        bystander.takeTurn();

        NodeStatus status = venue.status(0);
        assertThat(status.memory().tableLimitBytes()).isEqualTo(small);
        assertThat(status.memory().tableBytes()).isBetween(small - (16 << 20), small + (1 << 20));
        assertThat(status.seats())
                .extracting(ClusterStatus.SeatStatus::tableLimitBytes)
                .containsExactly(large, small, large);
        venue.assertUnharmed();
    }
}
