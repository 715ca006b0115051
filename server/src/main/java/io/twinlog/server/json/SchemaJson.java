package io.twinlog.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableChange;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Table and index definitions. */
public final class SchemaJson {
    private SchemaJson() {}

    public static TableDefinition readTable(String name, Input input) {
        input.allowOnly(List.of("storage", "key", "columns", "ordered"));
        TableDefinition definition = new TableDefinition(
                name,
                input.field("storage").choice(List.of(Storage.values())),
                input.field("columns").list(SchemaJson::readColumn),
                input.field("key").list(Input::text),
                input.optional("ordered", Input::bool, true));
        definition.validate();
        return definition;
    }

    public static TableChange readChange(Input input) {
        input.allowOnly(List.of("add", "drop", "rename"));
        Map<String, String> renames = new HashMap<>();
        Input rename = input.optional("rename");
        if (rename != null) {
            rename.forEachField((from, to) -> renames.put(from, to.text()));
        }
        return new TableChange(
                input.optional("drop", names -> names.list(Input::text), List.of()),
                input.optional("add", columns -> columns.list(SchemaJson::readAddition), List.of()),
                renames);
    }

    private static TableChange.Addition readAddition(Input input) {
        Column column =
                readColumn(input.allowOnly(List.of("name", "type", "default")).without("default"));
        return new TableChange.Addition(
                column, input.optional("default", given -> ValueJson.read(given, column.type()), Value.NULL));
    }

    public static IndexDefinition readIndex(String name, Input input) {
        input.allowOnly(List.of("columns", "unique"));
        return new IndexDefinition(
                name, input.field("columns").list(Input::text), input.optional("unique", Input::bool, false));
    }

    /** The field {@code tables}. */
    public static Json.Output schemaFields(Schema schema) {
        return out -> {
            out.writeArrayFieldStart("tables");
            for (Table table : schema.tables()) {
                Json.object(tableFields(table)).writeTo(out);
            }
            out.writeEndArray();
        };
    }

    public static Json.Output tableFields(Table table) {
        return out -> {
            TableDefinition definition = table.definition();
            out.writeStringField("name", definition.name());
            out.writeStringField("storage", Json.label(definition.storage()));
            out.writeBooleanField("ordered", definition.ordered());
            writeNames("key", definition.key(), out);
            out.writeArrayFieldStart("columns");
            for (Column column : definition.columns()) {
                out.writeStartObject();
                out.writeStringField("name", column.name());
                out.writeStringField("type", column.type().label());
                Value initial = table.defaultAt(table.slotOf(column.name()));
                if (!(initial instanceof Value.Null)) {
                    out.writeFieldName("default");
                    ValueJson.write(initial, out);
                }
                out.writeEndObject();
            }
            out.writeEndArray();
            out.writeArrayFieldStart("indexes");
            for (Index index : table.indexes()) {
                writeIndex(index, out);
            }
            out.writeEndArray();
        };
    }

    private static void writeIndex(Index index, JsonGenerator out) throws IOException {
        out.writeStartObject();
        out.writeStringField("name", index.definition().name());
        writeNames("columns", index.definition().columns(), out);
        out.writeBooleanField("unique", index.definition().unique());
        out.writeStringField("state", Json.label(index.state()));
        if (index.state() == Index.State.FAILED) {
            out.writeStringField("problem", index.problem());
        }
        out.writeEndObject();
    }

    private static Column readColumn(Input input) {
        input.allowOnly(List.of("name", "type"));
        return new Column(input.field("name").text(), input.field("type").choice(List.of(ColumnType.values())));
    }

    private static void writeNames(String field, List<String> names, JsonGenerator out) throws IOException {
        out.writeFieldName(field);
        out.writeArray(names.toArray(String[]::new), 0, names.size());
    }
}
