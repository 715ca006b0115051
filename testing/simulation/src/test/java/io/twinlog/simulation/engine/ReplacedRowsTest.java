package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Columns;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.ReplacedRows;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ReplacedRowsTest extends EngineScenario {
    private static final List<ReplacedRows> FILTERS = List.of(
            new ReplacedRows("left", "x"),
            new ReplacedRows("left", ""),
            new ReplacedRows("right", "x"),
            new ReplacedRows("left", "x", true));

    @Test
    void liveOrResumedItGetsItsPartOfWhatAWatchOfTheWholeTableGets() {
        create(withColumns(memoryTable("owned")));
        Version start = await(db.runAsync(randomWrites(new Random(0)))).version();
        List<WatchEvent.Change> all = watch("owned", List.of(), null);
        List<List<WatchEvent.Change>> live = FILTERS.stream()
                .map(filter -> watch("owned", filter.toPrefix(), null))
                .toList();
        Random random = new Random(45);
        for (int i = 0; i < 600; i++) {
            var written = db.runAsync(randomWrites(random));
            if (i % 30 == 0) {
                await(written);
            }
        }
        cluster.runFor(SECOND);

        for (ReplacedRows filter : FILTERS) {
            List<WatchEvent.Change> resumed = watch("owned", filter.toPrefix(), start);
            cluster.runFor(SECOND);
            assertThat(all.stream()
                            .filter(change -> (change.newRow() == null) == filter.deleted() && change.oldRow() != null)
                            .filter(change ->
                                    change.oldRow().value(filter.column()).equals(Value.of(filter.text())))
                            .toList())
                    .hasSizeGreaterThan(50)
                    .isEqualTo(live.get(FILTERS.indexOf(filter)))
                    .isEqualTo(resumed);
        }
    }

    @Test
    void onlyAStringOutsideTheKeyOfAMemoryTableCanBeWatched() {
        create(withColumns(memoryTable("owned")));
        create(withColumns(diskTable("stored")));
        for (List<String> place :
                List.of(List.of("owned", "id"), List.of("owned", "size"), List.of("stored", "left"))) {
            assertThatThrownBy(() -> watch(place.get(0), new ReplacedRows(place.get(1), "x").toPrefix(), null))
                    .hasMessageContaining("replaced rows can be watched only");
        }
    }

    private static TableBuilder withColumns(TableBuilder table) {
        return table.key("id", STRING)
                .column("left", STRING)
                .column("size", INT64)
                .column("right", STRING);
    }

    private static Steps randomWrites(Random random) {
        Steps steps = new Steps();
        for (int left = random.nextInt(3); left >= 0; left--) {
            Columns key = with("id", "k" + random.nextInt(6));
            Columns row = key.and("left", "x".repeat(random.nextInt(3)));
            switch (random.nextInt(4)) {
                case 0 -> steps.delete("owned", key);
                case 1 -> steps.put("owned", row);
                default -> steps.put("owned", row.and("right", "x".repeat(random.nextInt(3))));
            }
        }
        return steps;
    }

    private List<WatchEvent.Change> watch(String table, List<Value> prefix, @Nullable Version after) {
        List<WatchEvent.Change> heard = new ArrayList<>();
        await(db.watchAsync(table, prefix, after, event -> {
            if (event instanceof WatchEvent.Changes batch) {
                heard.addAll(batch.changes());
            }
        }));
        return heard;
    }
}
