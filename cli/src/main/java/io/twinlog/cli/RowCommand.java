package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.Table;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.JsonTransactions;
import io.twinlog.server.json.ValueJson;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code get}, {@code put}, {@code update} and {@code delete}: JSON transactions of one step. */
abstract class RowCommand extends ClientCommand {
    @Parameters(index = "0", paramLabel = "TABLE")
    String tableName = "";

    @Parameters(
            index = "1..*",
            arity = "1..*",
            paramLabel = "COLUMN=VALUE",
            description = "Or one JSON object. Bytes are base64.")
    List<String> columns = List.of();

    @Option(
            names = "--expect",
            paramLabel = "COLUMN=VALUE",
            description = "Fail unless the row exists with this value. May be repeated.")
    @Nullable
    List<String> expect;

    @Option(names = "--epoch", paramLabel = "N", description = "Fail in any other epoch.")
    @Nullable
    Long epoch;

    final ObjectNode request = JsonNodeFactory.instance.objectNode();
    final ObjectNode step = request.putArray("steps").addObject();

    JsonTransactions.Answered send(Twinlog db, String op, String field, boolean stale) {
        Table table = db.tables().schema().table(tableName);
        step.put("op", op).put("table", tableName);
        setColumns(field, columns, table);
        if (expect != null) {
            setColumns("expect", expect, table);
        }
        if (epoch != null) {
            request.put("epoch", epoch);
        }
        if (stale) {
            request.put("read", "stale");
        }
        return new JsonTransactions(db, null).runOnce(Input.root(request)).join();
    }

    private void setColumns(String field, List<String> arguments, Table table) {
        Input object = TextValues.toObject(arguments, table);
        // Checked here, so that a complaint names the argument and not a place in JSON that the user never saw.
        ValueJson.readColumns(object, table);
        step.set(field, object.node());
        if (field.equals("startsWith") && object.node() instanceof ObjectNode leading) {
            int last = ValueJson.readKeyPrefix(object, table).size() - 1;
            if (last < 0) {
                throw ErrorCode.BAD_REQUEST.failure("--starts-with needs a column");
            }
            step.set("prefix", leading.deepCopy().without(table.columnAt(last).name()));
            leading.retain(table.columnAt(last).name());
        } else if (field.equals("set") && object.node() instanceof ObjectNode changes) {
            step.set("key", changes.deepCopy().retain(table.definition().key()));
            changes.remove(table.definition().key());
        }
    }

    int reportWritten(JsonTransactions.Answered answer, @Nullable String old) {
        String written = "written at version " + answer.result().version();
        return report(answer.json(), old == null ? written : written + ", replacing\n" + old);
    }

    /** The row before the step, under its header; null if there was none. */
    static @Nullable String oldRow(Result result) {
        StepResult.OneRow found = (StepResult.OneRow) result.steps().getFirst();
        if (found.row() == null) {
            return null;
        }
        Row row = result.toRow(found.tableId(), found.row());
        TextTable text = new TextTable(TextValues.columnNames(row.table()));
        text.add(TextValues.cells(row));
        return text.take();
    }

    @Command(description = "Read one row by its key. The exit code is 3 if there is none.")
    static final class Get extends RowCommand {
        @Option(names = "--stale", description = "Take what one node has now, without asking the lock manager.")
        boolean stale;

        @Override
        int run(Twinlog db) {
            JsonTransactions.Answered answer = send(db, "get", "key", stale);
            String row = oldRow(answer.result());
            report(answer.json(), row == null ? "no such row" : row);
            return row == null ? ExitCodes.NOT_MET : ExitCodes.OK;
        }
    }

    @Command(
            description =
                    "Write one whole row, and show the one that it replaced. Columns left out get their defaults, or null.")
    static final class Put extends RowCommand {
        @Option(names = "--insert", description = "Fail if the row exists.")
        boolean insert;

        @Option(names = "--lease", paramLabel = "ID", description = "The row goes when this lease ends.")
        @Nullable
        String lease;

        @Option(names = "--ttl-ms", paramLabel = "N", description = "The row goes after this long.")
        @Nullable
        Long ttlMs;

        @Override
        int run(Twinlog db) {
            step.put("lease", lease).put("ttlMs", ttlMs);
            JsonTransactions.Answered answer = send(db, insert ? "insert" : "put", "row", false);
            return reportWritten(answer, oldRow(answer.result()));
        }
    }

    @Command(
            description =
                    "Change some columns of the row with this key, and keep the rest. The exit code is 3 if there is none.")
    static final class Update extends RowCommand {
        @Option(names = "--upsert", description = "Make the row if there is none.")
        boolean upsert;

        @Option(
                names = "--ttl-ms",
                paramLabel = "N",
                description = "The row goes after this long. Default: as it would have.")
        @Nullable
        Long ttlMs;

        @Override
        int run(Twinlog db) {
            step.put("ttlMs", ttlMs);
            JsonTransactions.Answered answer = send(db, upsert ? "upsert" : "update", "set", false);
            String old = oldRow(answer.result());
            if (old == null && !upsert) {
                report(answer.json(), "no such row");
                return ExitCodes.NOT_MET;
            }
            return reportWritten(answer, old);
        }
    }

    @Command(description = "Delete one row by its key, and show it.")
    static final class Delete extends RowCommand {
        @Option(names = "--prefix", description = "Delete every row that has these leading key columns.")
        boolean prefix;

        @Option(
                names = "--starts-with",
                description = "Like --prefix, but the last of those columns need only begin so.")
        boolean startsWith;

        @Override
        int run(Twinlog db) {
            JsonTransactions.Answered answer = prefix || startsWith
                    ? send(db, "delete_prefix", startsWith ? "startsWith" : "prefix", false)
                    : send(db, "delete", "key", false);
            String when = " at version " + answer.result().version();
            if (answer.result().steps().getFirst() instanceof StepResult.Count deleted) {
                return report(answer.json(), "rows deleted" + when + ": " + deleted.count());
            }
            String old = oldRow(answer.result());
            return report(answer.json(), old == null ? "no such row" : "deleted" + when + "\n" + old);
        }
    }
}
