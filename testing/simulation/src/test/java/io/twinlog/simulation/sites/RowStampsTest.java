package io.twinlog.simulation.sites;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.sites.Pair.DISK;
import static io.twinlog.simulation.sites.Pair.MEMORY;
import static io.twinlog.simulation.sites.Pair.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Row;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import io.twinlog.simulation.SimulatedNode;
import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A row has the same stamp for as long as it is not changed, and never again. */
class RowStampsTest extends SiteScenario {
    private final Twinlog db = pair.atBoth();

    private void change(String table, TableChange change) {
        pair.await(db.tables().changeAsync(table, change));
    }

    private Row read(String id) {
        return pair.await(db.reads().getAsync(DISK, with("id", id))).orElseThrow();
    }

    private long stampOf(String id) {
        Row row = read(id);
        return row.table().stampOf(row.stored());
    }

    @Test
    void onlyAChangeGivesANewOneThroughFailoversAndSwitches() {
        pair.await(put(db, DISK, "a", 0));
        change(DISK, TableChange.STAMPS);
        pair.follow();
        Random random = new Random(1);
        long stamp = stampOf("a");
        Set<Long> seen = new HashSet<>(Set.of(0L, stamp));
        for (int round = 1, count = 0; round <= 120; round++) {
            int next = random.nextInt(2);
            int kind = random.nextInt(4);
            if (kind == 0) {
                Steps delete = new Steps();
                delete.delete(DISK, with("id", "a"));
                pair.await(db.runAsync(delete));
            }
            Steps steps = new Steps();
            var row = with("id", "a").and("count", next);
            var _ = switch (kind) {
                case 1 -> steps.update(DISK, row);
                case 2 -> steps.upsert(DISK, row);
                default -> steps.put(DISK, row);
            };
            pair.await(db.runAsync(steps));
            if (round == 30) {
                SimulatedNode leader = east.awaitLeader();
                leader.kill();
                leader.start();
                east.awaitReady(east.nodes());
            } else if (round == 60) {
                pair.switchTo(west);
            }

            long now = stampOf("a");
            boolean isChanged = kind == 0 || next != count;
            assertThat(isChanged ? seen.add(now) : now == stamp)
                    .as("round %d", round)
                    .isTrue();
            stamp = now;
            count = next;
        }
    }

    @Test
    void callersNeitherSeeNorSetIt() {
        pair.await(put(db, DISK, "a", 1));
        Table before = read("a").table();
        change(DISK, TableChange.STAMPS);
        change(DISK, TableChange.STAMPS);
        Table after = read("a").table();
        String hidden = after.columnAt(after.stampSlot()).name();

        assertThat(after.definition()).isEqualTo(before.definition());
        assertThat(hidden).as("what release 0.8 takes for a dropped column").isEqualTo("-" + before.slotCount());
        assertThat(after.slotCount()).isEqualTo(before.slotCount() + 1);
        Steps forgery = new Steps();
        forgery.put(DISK, with("id", "a").and(hidden, true));
        assertRefused(db.runAsync(forgery), "has no column");
    }

    @Test
    void otherColumnsComeAndGoAroundIt() {
        change(DISK, TableChange.NONE.add("flag", ColumnType.BOOL, Value.of(true)));
        change(DISK, TableChange.STAMPS);
        pair.await(put(db, DISK, "a", 1));
        long first = stampOf("a");
        change(DISK, TableChange.NONE.drop("flag").add("tier", ColumnType.INT64, Value.of(7)));
        assertThat(stampOf("a")).isEqualTo(first);

        pair.await(put(db, DISK, "a", 2));

        assertThat(stampOf("a")).isNotIn(0L, first);
        assertThat(read("a"))
                .hasToString(DISK + "{id=" + Value.of("a") + ", count=" + Value.of(2) + ", tier=" + Value.of(7) + "}");
    }

    @Test
    void theyNeedADiskTableAndFeatureLevel8() {
        assertRefused(db.tables().changeAsync(MEMORY, TableChange.STAMPS), "disk table");
        try (Pair old = Pair.atLevel7()) {
            assertThatThrownBy(() -> old.await(old.at(old.east).tables().changeAsync(DISK, TableChange.STAMPS)))
                    .hasMessageContaining("-stamp");
        }
    }
}
