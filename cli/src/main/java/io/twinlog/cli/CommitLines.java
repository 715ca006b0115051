package io.twinlog.cli;

import com.fasterxml.jackson.core.JsonGenerator;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.ValueJson;
import io.twinlog.standby.ExtraCommits;
import io.twinlog.transactions.site.TableRows;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.SchemaChange;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Writes an old site's extra commits as JSON, in their order. */
final class CommitLines {
    private record Write(int tableId, byte[] key, byte @Nullable [] value) {}

    private final ExtraCommits extra;
    private final Map<Integer, Table> tables = new HashMap<>();
    private final Set<Integer> indexIds = new HashSet<>();

    CommitLines(ExtraCommits extra, List<Table> firstTables) {
        this.extra = extra;
        firstTables.forEach(this::learn);
    }

    private void learn(Table table) {
        tables.put(table.id(), table);
        indexIds.remove(table.id());
        table.indexes().forEach(index -> indexIds.add(index.id()));
    }

    String of(RedoRecord record) {
        List<Write> writes = new ArrayList<>();
        for (TableRows rows : TableRows.allOf(record)) {
            if (extra.isShared(rows.tableId()) && !indexIds.contains(rows.tableId())) {
                rows.forEach((key, value) -> writes.add(new Write(rows.tableId(), key, value)));
            }
        }
        return Json.text(out -> {
            out.writeStartObject();
            out.writeStringField("version", record.commit().version().toString());
            out.writeStringField(
                    "time",
                    Instant.ofEpochMilli(record.commit().position().timeMillis())
                            .toString());
            out.writeStringField("credential", record.credential());
            out.writeArrayFieldStart("writes");
            for (Write write : writes) {
                write(write, out);
            }
            out.writeEndArray();
            if (record.commit().schemaChange() instanceof SchemaChange.Edit change) {
                write(change, out);
            }
            out.writeEndObject();
        });
    }

    /** A row whose table or columns neither site remembers is written as it is stored. */
    private void write(Write write, JsonGenerator out) throws IOException {
        Table table = tables.get(write.tableId);
        boolean isNamed = table != null && (write.value == null || !hasDroppedValues(table, valuesOf(write)));
        out.writeStartObject();
        if (table == null || !isNamed) {
            out.writeNumberField("tableId", write.tableId);
            out.writeArrayFieldStart(write.value == null ? "delete" : "put");
            for (Value value : valuesOf(write)) {
                ValueJson.write(value, out);
            }
            out.writeEndArray();
        } else if (write.value == null) {
            out.writeStringField("table", table.name());
            out.writeFieldName("delete");
            ValueJson.writeColumns(table, table.definition().key(), valuesOf(write), out);
        } else {
            out.writeStringField("table", table.name());
            out.writeFieldName("put");
            ValueJson.writeRow(table, valuesOf(write), out);
        }
        out.writeEndObject();
    }

    private static boolean hasDroppedValues(Table table, List<Value> slots) {
        return IntStream.range(table.keyColumns(), Math.min(slots.size(), table.slotCount()))
                .anyMatch(slot -> table.isDropped(slot) && !(slots.get(slot) instanceof Value.Null));
    }

    private static List<Value> valuesOf(Write write) {
        return write.value == null ? Keys.decode(write.key) : new StoredRow(write.key, write.value).columns();
    }

    private void write(SchemaChange.Edit change, JsonGenerator out) throws IOException {
        if (!change.droppedTable().isEmpty()) {
            out.writeStringField("dropped", change.droppedTable());
        }
        for (Table table : change.edit().tables()) {
            learn(table);
            out.writeStringField("defined", table.name());
        }
    }
}
