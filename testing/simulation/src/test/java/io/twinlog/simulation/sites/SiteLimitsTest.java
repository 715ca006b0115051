package io.twinlog.simulation.sites;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.put;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Limits;
import io.twinlog.standby.Site;
import io.twinlog.standby.Sites;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The largest commits, and slow disks. */
class SiteLimitsTest extends SiteScenario {
    private static final int MIB = 1 << 20;

    static void createFiles(Pair pair) {
        pair.await(pair.at(pair.east)
                .tables()
                .createAsync(TableBuilder.diskTable("files")
                        .key("id", ColumnType.STRING)
                        .column("data", ColumnType.BYTES)
                        .build()));
    }

    /** Its record keeps a row of a megabyte, beside the most that any transaction may write. */
    static void commitTheLargest(Pair pair) {
        Twinlog db = pair.at(pair.east);
        Steps original = new Steps();
        original.put("files", with("id", "original").and("data", new byte[MIB - 600]))
                .quiet();
        pair.await(db.runAsync(original));
        Steps steps = new Steps();
        steps.get("files", with("id", "original"));
        for (int copy = 0; copy < Limits.WRITE_BYTES / MIB; copy++) {
            steps.put("files", with("id", "copy" + copy).and("data", new byte[MIB - 600]))
                    .quiet();
        }
        pair.await(db.keyed("copies", new byte[0]).runAsync(steps.prepare(), Arguments.none()));
    }

    private void awaitRow(String id) {
        Twinlog db = pair.at(west);
        for (int second = 0; second < 200 && pair.staleCount(db, DISK, id) < 0; second++) {
            west.runFor(SECOND);
        }
        assertThat(pair.staleCount(db, DISK, id))
                .as("the row, after %s", pair.news)
                .isEqualTo(1);
    }

    @Test
    void theLargestCommitIsCopied() {
        createFiles(pair);
        pair.follow();

        commitTheLargest(pair);
        write(east, "later");

        awaitRow("later");
    }

    @Test
    void soIsOneOfTheMostRows() {
        Twinlog db = pair.at(east);
        load(pair, Limits.WRITES);
        pair.follow();
        Steps steps = new Steps();
        steps.deletePrefix(DISK, Columns.NONE);

        pair.await(db.runAsync(steps));
        write(east, "later");

        awaitRow("later");
    }

    static void load(Pair pair, int rows) {
        Twinlog db = pair.at(pair.east);
        for (int first = 0; first < rows; first += 1000) {
            Steps steps = new Steps();
            IntStream.range(first, first + 1000)
                    .forEach(row -> steps.put(DISK, with("id", "row" + row).and("count", row)));
            pair.await(db.runAsync(steps));
        }
    }

    @Test
    void aSwitchFromVerySlowDisksEnds() {
        pair.follow();
        List<WatchEvent> events = new ArrayList<>();
        pair.await(pair.atBoth().watchAsync(DISK, List.of(), null, events::add));
        east.nodes().forEach(node -> node.logDisk().setLongestFlush(900 * MILLISECOND));
        Twinlog writer = pair.atBoth();
        for (int row = 0; row < 50; row++) {
            east.world().after(row * 50L * MILLISECOND, () -> {
                var _ = put(writer, DISK, "busy", 1);
            });
        }
        Site impatient = new Site(pair.at(east).withTimeout(Duration.ofSeconds(1)));

        assertThat(pair.await(Sites.switchTo(pair.site(west), impatient)).is(Phase.PRIMARY))
                .isTrue();
        west.runFor(SECOND);
        assertThat(events).noneMatch(WatchEvent.Gap.class::isInstance);
    }

    @Test
    void aFirstCopyBeginsWhileAnIndexIsBuilt() {
        Twinlog db = pair.at(east);
        load(pair, 30_000);
        pair.await(Sites.start(pair.site(west), pair.site(east), false));
        pair.await(db.tables().startIndexAsync(DISK, new IndexDefinition("by_count", List.of("count"), false)));

        pair.startLink();

        pair.awaitPhase(west, Phase.FOLLOWING);
        pair.awaitSameTables();
    }
}
