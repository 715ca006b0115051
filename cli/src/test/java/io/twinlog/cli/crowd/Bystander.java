package io.twinlog.cli.crowd;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** A modest client of its own tables. Every one of its calls must be answered, and rightly. */
final class Bystander implements AutoCloseable {
    private static final List<String> TABLES = List.of("bystander_memory", "bystander_disk");

    private final List<Twinlog> readers;
    private final Twinlog db;
    private final Map<String, List<Long>> millis = new TreeMap<>();
    private int rounds;

    Bystander(Venue venue) {
        readers = venue.cluster.seatAddresses().stream()
                .map(node -> venue.options(venue.rootToken())
                        .readFrom(List.of(node))
                        .timeout(Venue.PATIENCE)
                        .connect())
                .toList();
        db = venue.options(venue.rootToken()).timeout(Venue.PATIENCE).connect();
        db.tables().create(Stock.plain(memoryTable(TABLES.getFirst())));
        db.tables().create(Stock.plain(diskTable(TABLES.getLast())));
        TABLES.forEach(table -> db.put(table, with("k", "row").and("v", value(0))));
    }

    /** All have one length, so they fit in full tables. */
    private static String value(int round) {
        return "%09d".formatted(round);
    }

    /** Writes each table, and reads it back from one of the nodes. */
    void takeTurn() {
        String before = value(rounds);
        String after = value(++rounds);
        Twinlog reader = readers.get(rounds % readers.size());
        for (String table : TABLES) {
            timed(
                    "write " + table,
                    () -> assertThat(db.put(table, with("k", "row").and("v", after))
                                    .orElseThrow()
                                    .getString("v"))
                            .isEqualTo(before));
            timed(
                    "read " + table,
                    () -> assertThat(reader.reads()
                                    .get(table, with("k", "row"))
                                    .orElseThrow()
                                    .getString("v"))
                            .isEqualTo(after));
        }
    }

    private void timed(String what, Runnable call) {
        long start = System.nanoTime();
        call.run();
        millis.computeIfAbsent(what, _ -> new ArrayList<>())
                .add(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start));
    }

    String report() {
        StringBuilder text = new StringBuilder(rounds + " turns; p50/p99/worst in ms:");
        millis.forEach((what, times) -> {
            List<Long> sorted = times.stream().sorted().toList();
            text.append(" %s %d/%d/%d;"
                    .formatted(
                            what,
                            sorted.get(sorted.size() / 2),
                            sorted.get(sorted.size() * 99 / 100),
                            sorted.getLast()));
        });
        return text.toString();
    }

    @Override
    public void close() {
        db.close();
        readers.forEach(Twinlog::close);
    }
}
