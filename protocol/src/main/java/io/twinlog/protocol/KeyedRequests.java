package io.twinlog.protocol;

import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.List;

/**
 * The two tables that remember the requests which came with a key. A request's row is written in its own transaction: on disk
 * if that may write there, and otherwise in memory. Every credential may use the rows that have its own name.
 *
 * <p>A row that belongs in memory and finds no room there may be <i>spilled</i> to disk, where it counts only in its own epoch.
 * Such a row is written by an upsert, and any other by a put.
 */
public final class KeyedRequests {
    public static final String CALLER = "caller";

    // How far a request may pass each limit for its record: the rows that it reads or locks, their bytes, and its
    // steps' bytes.
    public static final int SPARE_ROWS = 16;
    public static final int SPARE_BYTES = 2 * Limits.ROW_BYTES;
    public static final int SPARE_REQUEST_BYTES = 16 << 10;

    /** The most that a record takes for the tables that an error quotes, or for the answer to a credential that writes no table. */
    public static final int ANSWER_BYTES = 32 << 10;

    public static final TableDefinition IN_MEMORY = table("_requests_in_memory", Storage.MEMORY);
    public static final TableDefinition ON_DISK = table("_requests_on_disk", Storage.DISK);

    private KeyedRequests() {}

    public static boolean isTable(String name) {
        return name.equals(IN_MEMORY.name()) || name.equals(ON_DISK.name());
    }

    /** The table for the record of this program's request. Those of its tables that the schema lacks count for nothing. */
    public static String tableFor(Program program, Schema schema) {
        boolean onDisk = writtenBy(program).stream()
                .flatMap(name -> schema.find(name).stream())
                .anyMatch(table -> table.definition().storage() == Storage.DISK);
        return (onDisk ? ON_DISK : IN_MEMORY).name();
    }

    /** The tables that it may write, apart from those of the records. */
    public static List<String> writtenBy(Program program) {
        return program.allSteps().stream()
                .filter(step -> step instanceof Step.OnTable onTable && onTable.writes() && !isTable(onTable.table()))
                .map(step -> ((Step.OnTable) step).table())
                .distinct()
                .toList();
    }

    /** Whether all its writes are deletes, which must work however full the memory tables are. */
    public static boolean onlyDeletes(Program program) {
        return program.allSteps().stream()
                .noneMatch(step ->
                        step instanceof Step.Row row && row.writes() && row.operation() != Step.RowOperation.DELETE);
    }

    /** The place of the first of the program's last steps that keep a record, or -1 if it ends in no such steps. */
    public static int firstStepOfRecord(Program program) {
        List<Step> steps = program.steps();
        int first = steps.size() - 1;
        while (first > 0 && steps.get(first - 1) instanceof Step.Row row && isTable(row.table())) {
            first--;
        }
        return first < steps.size() - 1
                        && ((Step.Row) steps.get(steps.size() - 2)).values().get("results")
                                == Expression.Context.RESULTS
                ? first
                : -1;
    }

    /** Throws a {@link Failure} if the program's client chose the table for its record by a schema that is no longer true. */
    public static void checkPlaceOfRecord(Program program, Schema schema) {
        String rightPlace = null;
        for (Step step : program.steps()) {
            if (step instanceof Step.Row row
                    && isTable(row.table())
                    && row.values().get("results") == Expression.Context.RESULTS) {
                rightPlace = rightPlace != null ? rightPlace : tableFor(program, schema);
                String chosen = row.operation() == Step.RowOperation.UPSERT ? IN_MEMORY.name() : row.table();
                if (!chosen.equals(rightPlace)) {
                    writtenBy(program).forEach(schema::table);
                    throw ErrorCode.WRONG_TYPE.failure(
                            "a table of this keyed request has been made again with another kind of storage; send it again");
                }
            }
        }
    }

    /** A column's place among those that follow the key. */
    public static int placeInValue(String column) {
        return ON_DISK.columns().stream().map(Column::name).toList().indexOf(column)
                - ON_DISK.key().size();
    }

    private static TableDefinition table(String name, Storage storage) {
        List<Column> columns = List.of(
                new Column("key", ColumnType.STRING),
                new Column(CALLER, ColumnType.STRING),
                new Column("digest", ColumnType.BYTES),
                new Column("results", ColumnType.BYTES),
                new Column("answer", ColumnType.STRING),
                new Column("error", ColumnType.STRING));
        return new TableDefinition(name, storage, columns, List.of("key", CALLER), storage == Storage.DISK);
    }
}
