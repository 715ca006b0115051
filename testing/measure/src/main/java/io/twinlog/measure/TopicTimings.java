package io.twinlog.measure;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Page;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.IndexDefinition;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Times queries by topic among a million rows, one at a time, on the cluster at the addresses that it is given. */
public final class TopicTimings {
    private static final int ROWS = 1_000_000;
    private static final int DEVICES = 150;
    private static final int TENANTS = 7;
    private static final int TOPICS_OF_A_DEVICE = ROWS / (TENANTS * DEVICES);
    private static final int ROWS_PER_CALL = 2000;
    private static final int QUERIES = 1000;

    private TopicTimings() {}

    public static void main(String[] addresses) {
        try (Twinlog db = Twinlog.options(List.of(addresses))
                .timeout(Duration.ofMinutes(1))
                .connect()) {
            for (boolean onDisk : List.of(false, true)) {
                load(db, onDisk, "topics", TopicTimings::topic);
                time(
                        db,
                        "plain scan",
                        DEVICES,
                        n -> Scan.of("topics").from(with("name", device(n))).limit(DEVICES));
                time(db, "topics", DEVICES, n -> Scan.of("topics").matchesFilter(with("name", filter(n))));
                time(
                        db,
                        "descending",
                        DEVICES,
                        n -> Scan.of("topics").descending().matchesFilter(with("name", filter(n))));
                time(
                        db,
                        "by an index",
                        DEVICES,
                        n -> Scan.of("topics").index("by_copy").matchesFilter(with("copy", filter(n))));
                db.tables().drop("topics");
                load(db, onDisk, "filters", TopicTimings::storedFilter);
                time(db, "filters", 2, n -> Scan.of("filters").matchesTopic(with("name", topic(n))));
                time(
                        db,
                        "by an index",
                        2,
                        n -> Scan.of("filters").index("by_copy").matchesTopic(with("copy", topic(n))));
                db.tables().drop("filters");
            }
        }
    }

    private static String device(int number) {
        return "tenant" + number % TENANTS + "/device" + number / TENANTS % DEVICES;
    }

    private static String topic(int number) {
        return device(number) + "/metric" + number / (TENANTS * DEVICES);
    }

    private static String filter(int number) {
        return "tenant" + number % TENANTS + "/+/metric" + number % TOPICS_OF_A_DEVICE;
    }

    /** Each device has one filter for all of its topics, and one for each. */
    private static String storedFilter(int number) {
        return number < ROWS ? topic(number) : device(number) + "/#";
    }

    private static void load(Twinlog db, boolean onDisk, String table, IntFunction<String> names) {
        System.out.println(table + (onDisk ? " on disk" : " in memory"));
        db.tables()
                .create((onDisk ? TableBuilder.diskTable(table) : TableBuilder.memoryTable(table))
                        .key("name", STRING)
                        .column("copy", STRING)
                        .column("payload", BYTES));
        db.tables().createIndex(table, new IndexDefinition("by_copy", List.of("copy"), false));
        int rows = ROWS + TENANTS * DEVICES;
        IntStream.range(0, Math.ceilDiv(rows, ROWS_PER_CALL)).parallel().forEach(call -> {
            Steps steps = new Steps();
            for (int row = call * ROWS_PER_CALL; row < Math.min(rows, (call + 1) * ROWS_PER_CALL); row++) {
                String name = names.apply(row);
                steps.put(table, with("name", name).and("copy", name).and("payload", new byte[64]))
                        .quiet();
            }
            db.run(steps);
        });
    }

    /** The first half of the queries only warms up. */
    private static void time(Twinlog db, String what, int expectedRows, IntFunction<Scan> query) {
        Random random = new Random();
        double[] millis = new double[2 * QUERIES];
        for (int i = 0; i < millis.length; i++) {
            Scan scan = query.apply(random.nextInt(ROWS));
            long start = System.nanoTime();
            Page page = db.reads().scan(scan);
            millis[i] = (System.nanoTime() - start) / 1e6;
            if (page.rows().size() != expectedRows) {
                throw new IllegalStateException(scan + " found " + page.rows().size() + " rows");
            }
        }
        Arrays.sort(millis, QUERIES, millis.length);
        System.out.printf(
                "  %-12s %3d rows  p10 %.2f ms  p50 %.2f ms  p99 %.2f ms%n",
                what,
                expectedRows,
                millis[QUERIES + QUERIES / 10],
                millis[QUERIES + QUERIES / 2],
                millis[QUERIES + QUERIES * 99 / 100]);
    }
}
