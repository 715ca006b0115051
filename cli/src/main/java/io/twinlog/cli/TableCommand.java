package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.ResultWriter;
import io.twinlog.server.json.SchemaJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "Create, list, describe, change and drop tables.",
        subcommands = {
            TableCommand.Create.class,
            TableCommand.ListAll.class,
            TableCommand.Describe.class,
            TableCommand.Change.class,
            TableCommand.Drop.class
        })
final class TableCommand {
    @Command(
            name = "create",
            description = "Create a table. Repeating the same definition succeeds.",
            footer =
                    "%nExample:%n  twinlog table create clients --storage memory --key id:string --column owner:string")
    static final class Create extends ClientCommand {
        @Parameters(index = "0", paramLabel = "TABLE")
        String name = "";

        @Parameters(
                index = "1",
                arity = "0..1",
                paramLabel = "JSON|FILE",
                description = "The definition, as for PUT /v1/tables/TABLE, in place of the options.")
        @Nullable
        String json;

        @ArgGroup(exclusive = false)
        @Nullable
        Definition definition;

        @Override
        int run(Twinlog db) throws IOException {
            Input input;
            if (json != null && definition == null) {
                input = Json.parse(TxCommand.read(json));
            } else if (json == null && definition != null) {
                input = definition.toJson();
            } else {
                throw ErrorCode.BAD_REQUEST.failure("give either --storage and --key, or a definition in JSON");
            }
            return reportDone(db.tables().create(SchemaJson.readTable(name, input)), "table " + name + " exists");
        }
    }

    static final class Definition {
        @Option(names = "--storage", required = true, paramLabel = "KIND", description = "memory or disk.")
        String storage = "";

        @Option(
                names = "--key",
                required = true,
                split = ",",
                paramLabel = "NAME:TYPE",
                description = "The key's columns, in order. The types are string, bytes, int64, double and bool.")
        List<String> key = new ArrayList<>();

        @Option(names = "--column", split = ",", paramLabel = "NAME:TYPE", description = "The other columns.")
        List<String> others = new ArrayList<>();

        @Option(
                names = "--unordered",
                description = "Hash a memory table by its first key column: faster, but a range must fix that column.")
        boolean unordered;

        Input toJson() {
            ObjectNode table = JsonNodeFactory.instance.objectNode();
            table.put("storage", storage).put("ordered", !unordered);
            ArrayNode columns = table.putArray("columns");
            ArrayNode keyNames = table.putArray("key");
            key.forEach(column -> keyNames.add(addColumn(columns, column)));
            others.forEach(column -> addColumn(columns, column));
            return Input.root(table);
        }

        private static String addColumn(ArrayNode columns, String nameAndType) {
            String[] parts = nameAndType.split(":", 2);
            if (parts.length < 2) {
                throw ErrorCode.BAD_REQUEST.failure("expected NAME:TYPE, found " + Failure.quote(nameAndType));
            }
            columns.addObject().put("name", parts[0]).put("type", parts[1]);
            return parts[0];
        }
    }

    @Command(name = "list", description = "List the tables.")
    static final class ListAll extends ClientCommand {
        @Override
        int run(Twinlog db) {
            Schema schema = db.tables().schema();
            TextTable text = new TextTable("TABLE", "STORAGE", "BYTES", "KEY", "INDEXES");
            NodeStatus status = new Operator(db).status().join();
            NodeStatus.Disk disk = status.disk();
            Map<String, Long> sizes = new HashMap<>(status.memory().bytesByTable());
            sizes.putAll(disk == null ? Map.of() : disk.bytesByTable());
            for (Table table : schema.tables()) {
                text.add(
                        table.name(),
                        storage(table.definition()),
                        sizes.containsKey(table.name()) ? Amounts.bytes(sizes.get(table.name())) : "-",
                        String.join(", ", table.definition().key()),
                        table.indexes().stream()
                                .map(index -> index.definition().name())
                                .collect(Collectors.joining(", ")));
            }
            return report(ResultWriter.answer(db.epoch(), SchemaJson.schemaFields(schema)), text.take());
        }
    }

    @Command(name = "describe", description = "Show a table's columns and indexes.")
    static final class Describe extends ClientCommand {
        @Parameters(paramLabel = "TABLE")
        String name = "";

        @Override
        int run(Twinlog db) {
            Table table = db.tables().schema().table(name);
            TableDefinition definition = table.definition();
            TextTable columns = new TextTable("COLUMN", "TYPE");
            for (Column column : definition.columns()) {
                String initial = TextValues.toText(table.defaultAt(table.slotOf(column.name())));
                columns.add(column.name(), column.type().label() + (initial == null ? "" : " = " + initial));
            }
            String text = "%s: %s, key (%s)%n%n%s"
                    .formatted(name, storage(definition), String.join(", ", definition.key()), columns.take());
            return report(ResultWriter.answer(db.epoch(), SchemaJson.tableFields(table)), text + indexes(table));
        }

        private static String indexes(Table table) {
            TextTable text = new TextTable("INDEX", "COLUMNS", "UNIQUE", "STATE");
            for (Index index : table.indexes()) {
                text.add(
                        index.definition().name(),
                        String.join(", ", index.definition().columns()),
                        index.definition().unique() ? "yes" : "no",
                        Json.label(index.state()) + (index.problem().isEmpty() ? "" : ": " + index.problem()));
            }
            return table.indexes().isEmpty() ? "" : "\n\n" + text.take();
        }
    }

    @Command(
            name = "change",
            description = "Drop, add and rename columns, in that order. It takes effect at once.",
            footer = "%nExample:%n  twinlog table change users --add tier:int64=7 --drop old --rename mail=email")
    static final class Change extends ClientCommand {
        @Parameters(paramLabel = "TABLE")
        String name = "";

        @Option(
                names = "--add",
                paramLabel = "NAME:TYPE[=DEFAULT]",
                description = "May be repeated, as may the others.")
        List<String> additions = new ArrayList<>();

        @Option(names = "--drop", split = ",", paramLabel = "NAME")
        List<String> drops = new ArrayList<>();

        @Option(names = "--rename", split = ",", paramLabel = "OLD=NEW")
        Map<String, String> renames = new LinkedHashMap<>();

        @Override
        int run(Twinlog db) {
            ObjectNode change = JsonNodeFactory.instance.objectNode();
            drops.forEach(change.putArray("drop")::add);
            renames.forEach(change.putObject("rename")::put);
            ArrayNode columns = change.putArray("add");
            for (String addition : additions) {
                String[] parts = addition.split("=", 2);
                Definition.addColumn(columns, parts[0]);
                ObjectNode column = (ObjectNode) columns.get(columns.size() - 1);
                if (parts.length == 2) {
                    ColumnType type = Input.root(column).field("type").choice(List.of(ColumnType.values()));
                    column.set("default", TextValues.toJson(parts[1], type));
                }
            }
            return reportDone(
                    db.tables().change(name, SchemaJson.readChange(Input.root(change))), "table " + name + " changed");
        }
    }

    @Command(name = "drop", description = "Drop a table with its rows and indexes.")
    static final class Drop extends ClientCommand {
        @Parameters(paramLabel = "TABLE")
        String name = "";

        @Override
        int run(Twinlog db) {
            return reportDone(db.tables().drop(name), "table " + name + " dropped");
        }
    }

    private static String storage(TableDefinition table) {
        return Json.label(table.storage()) + (table.ordered() ? "" : ", unordered");
    }
}
