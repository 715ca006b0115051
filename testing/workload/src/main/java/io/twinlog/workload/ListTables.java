package io.twinlog.workload;

import io.twinlog.checker.history.Elements;
import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Operation;
import io.twinlog.checker.history.Space;
import io.twinlog.client.Columns;
import io.twinlog.client.Page;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Terms;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.program.Expression;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** How the checker's lists are kept in tables: as text, with a comma after each element. */
record ListTables(String prefix) {
    static final int SLOTS = 4;
    static final String ITEMS = "items";
    static final IndexDefinition BY_TAG = new IndexDefinition("by_tag", List.of("bucket", "tag"), false);

    String name(Space space) {
        return prefix + space.name().toLowerCase(Locale.ROOT);
    }

    TableDefinition definition(Space space) {
        TableBuilder table = switch (space) {
            case MEMORY -> TableBuilder.memoryTable(name(space));
            case HASHED -> TableBuilder.memoryTable(name(space)).unordered();
            case DISK -> TableBuilder.diskTable(name(space));
        };
        return table.key("bucket", ColumnType.INT64)
                .key("slot", ColumnType.INT64)
                .column(ITEMS, ColumnType.STRING)
                .column("tag", ColumnType.INT64)
                .build();
    }

    static Columns columns(Key key) {
        return Columns.with("bucket", key.bucket()).and("slot", key.slot());
    }

    /** The row that results from appending to the old text. */
    static Columns appended(Key key, Expression oldItems, int element) {
        return columns(key)
                .and(ITEMS, Terms.concat(oldItems, Terms.value(element + ",")))
                .and("tag", Operation.tagOf(element));
    }

    Scan range(Space space, int bucket, int from, int to) {
        Scan scan = Scan.of(name(space));
        return from == 0 && to == SLOTS
                ? scan.prefix(Columns.with("bucket", bucket))
                : scan.from(columns(new Key(space, bucket, from)))
                        .to(columns(new Key(space, bucket, to)))
                        .prefix(space == Space.HASHED ? Columns.with("bucket", bucket) : Columns.NONE);
    }

    Scan tagged(Space space, int bucket, int tag) {
        return Scan.of(name(space))
                .index(BY_TAG.name())
                .prefix(Columns.with("bucket", bucket).and("tag", tag));
    }

    static Key key(Space space, Row row) {
        return new Key(space, (int) row.getLong("bucket"), (int) row.getLong("slot"));
    }

    static String text(Optional<Row> row) {
        return row.map(found -> found.getString(ITEMS)).orElse("");
    }

    static Elements list(Optional<Row> row) {
        return parse(text(row));
    }

    static Elements parse(String text) {
        return text.isEmpty()
                ? Elements.ABSENT
                : Elements.of(Arrays.stream(text.split(",", 0))
                        .mapToInt(Integer::parseInt)
                        .toArray());
    }

    /** A row of another bucket, or one given twice, gets a slot that the checker rejects. */
    static Map<Integer, Elements> bySlot(int bucket, Page page) {
        Map<Integer, Elements> found = new TreeMap<>();
        for (Row row : page.rows()) {
            int slot = (int) row.getLong("slot");
            boolean stray = row.getLong("bucket") != bucket || found.containsKey(slot);
            found.put(stray ? -1 : slot, list(Optional.of(row)));
        }
        return found;
    }
}
