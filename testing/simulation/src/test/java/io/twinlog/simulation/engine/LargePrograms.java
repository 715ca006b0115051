package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.concat;
import static io.twinlog.client.Terms.value;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.Value;
import java.util.List;
import java.util.Random;

/** A random table, and random programs on it that are small as sent and may be near any limit as they run. */
final class LargePrograms {
    static final String TABLE = "random";
    private static final int ROWS = 300;

    private final Random random;
    private final int keyColumns;
    private final String keyText;
    private final int indexes;

    LargePrograms(long seed) {
        random = new Random(new Random(seed).nextLong());
        keyColumns = oneOf(2, 5, 15);
        keyText = "k".repeat(oneOf(1, 200, 6000) / (keyColumns - 1) + 1);
        indexes = oneOf(0, 2, 16);
    }

    private int oneOf(int... choices) {
        return choices[random.nextInt(choices.length)];
    }

    /** The rows are older than the added columns and the indexes. */
    void setUp(EngineScenario scenario) {
        TableBuilder table = random.nextBoolean() ? TableBuilder.memoryTable(TABLE) : TableBuilder.diskTable(TABLE);
        for (int i = 1; i < keyColumns; i++) {
            table.key("k" + i, STRING);
        }
        scenario.create(table.key("number", INT64).column("text", STRING));
        Prepared fill = EngineScenario.steps(steps -> EngineScenario.many(
                        ROWS, row -> steps.put(TABLE, key(row)).quiet()))
                .prepare();
        scenario.await(scenario.db.runAsync(fill, arguments()));
        TableChange change = TableChange.NONE;
        Value initial = Value.of("d".repeat(oneOf(1, 1000)));
        for (int i = oneOf(1, 20, 100); i > 0; i--) {
            change = change.add("c" + i, STRING, initial);
        }
        scenario.await(scenario.db.tables().changeAsync(TABLE, change));
        for (int i = 0; i < indexes; i++) {
            IndexDefinition index = new IndexDefinition("i" + i, List.of(i % 2 == 0 ? "text" : "c1"), false);
            scenario.await(scenario.db.tables().createIndexAsync(TABLE, index));
        }
    }

    Arguments arguments() {
        return Arguments.of(keyText, "t".repeat(oneOf(1, 500)));
    }

    /** Its only result is the count of the rows at its end. */
    Prepared next() {
        int count = oneOf(30, 300, 3000);
        int rows = oneOf(3, ROWS, 100 * ROWS);
        int[] kinds = {random.nextInt(8), random.nextInt(8)};
        return EngineScenario.steps(steps -> {
                    for (int i = 0; i < count; i++) {
                        add(steps, oneOf(kinds), random.nextInt(rows));
                    }
                    steps.count(Scan.of(TABLE));
                })
                .prepare();
    }

    private void add(Steps steps, int kind, int row) {
        Scan range = Scan.of(TABLE).prefix(prefix()).from(with("number", row));
        var _ = switch (kind) {
            case 0 -> steps.get(TABLE, key(row)).quiet();
            case 1 -> steps.getForUpdate(TABLE, key(row)).quiet();
            case 2 -> steps.put(TABLE, key(row).and("text", arg(1))).quiet();
            case 3 ->
                steps.upsert(TABLE, key(row).and("text", concat(arg(1), value("x"))))
                        .quiet();
            case 4 -> steps.delete(TABLE, key(row)).quiet();
            case 5 -> steps.scan(range.limit(oneOf(1, 20))).quiet();
            case 6 -> steps.count(range.to(with("number", row + 5))).quiet();
            default ->
                steps.scan(
                                indexes == 0
                                        ? range.limit(2)
                                        : Scan.of(TABLE).index("i0").limit(2))
                        .quiet();
        };
    }

    private Columns prefix() {
        Columns prefix = Columns.NONE;
        for (int i = 1; i < keyColumns; i++) {
            prefix = prefix.and("k" + i, arg(0));
        }
        return prefix;
    }

    private Columns key(int row) {
        return prefix().and("number", row);
    }
}
