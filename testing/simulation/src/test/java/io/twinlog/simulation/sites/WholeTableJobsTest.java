package io.twinlog.simulation.sites;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ColumnType;
import io.twinlog.simulation.world.Task;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Jobs that read all disk tables, beside a lock manager whose passes are as long as under a full load. */
class WholeTableJobsTest {
    private static final int ROWS = 4000;
    private static final int ROW_BYTES = 8000;
    private static final long BUSY_PASS = 20 * MILLISECOND;

    @Test
    @KnownBug(journal = "whole-table-jobs-are-slow-under-load", failsWith = "the milliseconds under load")
    void verifyTakesAtMostThreeTimesAsLongUnderLoad() {
        assertKeepsItsPace(pair -> pair.east.verify());
    }

    @Test
    @KnownBug(journal = "whole-table-jobs-are-slow-under-load", failsWith = "the milliseconds under load")
    void soDoesAStandbysFirstCopy() {
        assertKeepsItsPace(Pair::follow);
    }

    private static void assertKeepsItsPace(Consumer<Pair> job) {
        long idle = millisOf(job, false);
        assertThat(millisOf(job, true)).as("the milliseconds under load").isLessThan(3 * idle);
    }

    private static long millisOf(Consumer<Pair> job, boolean isLoaded) {
        try (Pair pair = new Pair(1)) {
            fill(pair);
            if (isLoaded) {
                keepBusy(pair);
            }
            long start = pair.east.world().now();
            job.accept(pair);
            return (pair.east.world().now() - start) / MILLISECOND;
        }
    }

    private static void fill(Pair pair) {
        Twinlog db = pair.at(pair.east);
        TableBuilder wide = Pair.definition(TableBuilder.diskTable("wide")).column("data", ColumnType.BYTES);
        pair.await(db.tables().createAsync(wide.build()));
        for (int first = 0; first < ROWS; first += 100) {
            Steps steps = new Steps();
            for (int row = first; row < first + 100; row++) {
                steps.put("wide", with("id", "k" + row).and("data", new byte[ROW_BYTES]))
                        .quiet();
            }
            pair.await(db.runAsync(steps));
        }
        pair.east.runFor(2 * SECOND);
    }

    private static void keepBusy(Pair pair) {
        Task leader = pair.east.awaitLeader().life().task();
        pair.east.observe(life -> life.task().spend(life.task().equals(leader) ? BUSY_PASS : 0));
    }
}
