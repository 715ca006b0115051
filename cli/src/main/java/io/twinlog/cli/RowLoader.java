package io.twinlog.cli;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import io.twinlog.server.json.Problem;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Writes rows in batches. One batch is in flight while the next fills, so rows commit in the order of the file. */
final class RowLoader {
    private static final int BATCH_ROWS = 500;
    private static final int BATCH_BYTES = 1 << 20;
    private static final Expression NONE = new Expression.Literal(Value.NULL);

    private static final Failure NOW_EXPIRES = ErrorCode.ALREADY_DEFINED.failure("the table's rows can now expire");

    /** Errors that one row of a batch can cause. */
    private static final Set<ErrorCode> ROW_ERRORS =
            EnumSet.of(ErrorCode.ROW_EXISTS, ErrorCode.UNIQUE_VIOLATION, ErrorCode.TOO_LARGE, ErrorCode.BAD_REQUEST);

    /** One row of the file: the columns that it gives, in the table's order, and their values. */
    record Line(long number, List<String> columns, List<Value> values) {
        static Line of(long number, Map<String, Value> given, Table table) {
            List<String> columns = new ArrayList<>(given.size());
            List<Value> values = new ArrayList<>(given.size());
            for (int slot = 0; slot < table.slotCount(); slot++) {
                String column = table.columnAt(slot).name();
                Value value = given.get(column);
                if (slot < table.keyColumns() && (value == null || value instanceof Value.Null)) {
                    throw ErrorCode.BAD_REQUEST.failure(column + ": a column of the key needs a value");
                }
                if (value != null) {
                    columns.add(column);
                    values.add(value);
                }
            }
            Value timeLeft = given.get(Table.TTL);
            if (!table.expires() && timeLeft != null) {
                columns.add(Table.TTL);
                values.add(timeLeft);
            }
            return new Line(number, columns, values);
        }

        boolean givesTimeToLive() {
            int at = columns.indexOf(Table.TTL);
            return at >= 0 && values.get(at) instanceof Value.Int64;
        }

        /** For a table that lacks that column, so that it comes last. */
        Line withoutTimeToLive() {
            int at = columns.indexOf(Table.TTL);
            return at < 0 ? this : new Line(number, columns.subList(0, at), values.subList(0, at));
        }

        int roughBytes() {
            int bytes = 0;
            for (Value value : values) {
                bytes += switch (value) {
                    case Value.Text text -> text.value().length();
                    case Value.Bytes raw -> raw.value().length;
                    default -> Long.BYTES;
                };
            }
            return bytes;
        }
    }

    private record Sent(List<Line> lines, CompletableFuture<Result> answer) {}

    final RepeatedKeys repeatedKeys = new RepeatedKeys();
    private final Twinlog db;
    private final Table table;
    private final Step.RowOperation operation;
    private final AtomicLong loaded = new AtomicLong();
    private List<Line> filling = new ArrayList<>();
    private int fillingBytes;
    /** Whether the programs take it that rows can have a time to live. A table may gain that at any moment. */
    private boolean expires;

    private @Nullable Sent inFlight;
    private List<List<String>> lastColumns = List.of();
    private @Nullable Prepared repeated;

    RowLoader(Twinlog db, Table table, Step.RowOperation operation) {
        this.db = db;
        this.table = table;
        this.operation = operation;
        this.expires = table.expires();
    }

    long loaded() {
        return loaded.get();
    }

    void add(Line line) {
        filling.add(line);
        fillingBytes += line.roughBytes();
        if (filling.size() == Math.min(BATCH_ROWS, (Limits.ARGUMENTS - 1) / (table.slotCount() + 1))
                || fillingBytes >= BATCH_BYTES) {
            advance();
        }
    }

    /** Returns when every row added so far has committed. */
    void finish() {
        advance();
        advance();
    }

    Failure stoppedAt(long line, ErrorCode code, String why) {
        return code.failure("line " + line + ": " + why + " (rows imported before it: " + loaded + ")");
    }

    private void advance() {
        if (inFlight != null) {
            await(inFlight);
        }
        inFlight = filling.isEmpty() ? null : send(filling);
        filling = new ArrayList<>();
        fillingBytes = 0;
    }

    /** A batch that one row has spoiled is halved until that row is alone. */
    private void await(Sent sent) {
        List<Line> lines = sent.lines();
        try {
            sent.answer().join();
            loaded.addAndGet(lines.size());
            lines.forEach(line -> repeatedKeys.add(line.values().subList(0, table.keyColumns()), line.number()));
        } catch (CompletionException error) {
            Problem problem = Problem.of(error).orElseThrow(() -> error);
            if (!expires && problem.code() == NOW_EXPIRES.code()) {
                expires = true;
                lastColumns = List.of();
                await(send(lines));
                return;
            }
            if (lines.size() == 1 || !ROW_ERRORS.contains(problem.code())) {
                throw stoppedAt(lines.getFirst().number(), problem.code(), problem.message());
            }
            await(send(lines.subList(0, lines.size() / 2)));
            await(send(lines.subList(lines.size() / 2, lines.size())));
        }
    }

    private Sent send(List<Line> lines) {
        expires = expires || lines.stream().anyMatch(Line::givesTimeToLive);
        // A program that names that column would add it to the table.
        List<Line> written =
                expires ? lines : lines.stream().map(Line::withoutTimeToLive).toList();
        Arguments arguments = new Arguments();
        written.forEach(line -> line.values().forEach(arguments::add));
        return new Sent(lines, db.runAsync(programFor(written), arguments));
    }

    /** In most files every batch has the same columns, so a program is kept on the node once it is needed twice running. */
    private Prepared programFor(List<Line> lines) {
        List<List<String>> columns = lines.stream().map(Line::columns).toList();
        if (!columns.equals(lastColumns)) {
            lastColumns = columns;
            repeated = null;
            return guarded(Prepared.once(program(columns)), columns);
        }
        if (repeated == null) {
            repeated = guarded(Prepared.of(program(columns)), columns);
        }
        return repeated;
    }

    /** The file's names stand for the columns that had them when the import began. */
    private Prepared guarded(Prepared program, List<List<String>> columnsOfRows) {
        Set<String> names = new LinkedHashSet<>();
        columnsOfRows.forEach(names::addAll);
        names.remove(Table.TTL);
        boolean madeForExpiry = expires;
        return program.assuming(table.name(), schema -> {
            Table now = schema.withId(table.id());
            if (now == null) {
                throw ClientCommand.droppedMeanwhile(table);
            }
            if (now.expires() && !madeForExpiry) {
                throw NOW_EXPIRES;
            }
            for (String name : names) {
                if (!now.columnAt(table.slotOf(name)).name().equals(name)) {
                    throw ErrorCode.NO_SUCH_COLUMN.failure(
                            "the column " + name + " was dropped or renamed while this command ran");
                }
            }
        });
    }

    private Program program(List<List<String>> columnsOfRows) {
        List<Step> steps = new ArrayList<>();
        int argument = 0;
        for (List<String> columns : columnsOfRows) {
            Map<String, Expression> values = new LinkedHashMap<>();
            for (String column : columns) {
                values.put(column, new Expression.Argument(argument++));
            }
            // A whole row loses its lease and its time to live, as by a put. But a put would wipe a column added since.
            boolean whole = operation == Step.RowOperation.UPSERT
                    && columns.size() - (columns.contains(Table.TTL) ? 1 : 0)
                            == table.definition().columns().size();
            if (whole && expires) {
                values.putIfAbsent(Table.TTL, NONE);
            }
            Expression lease = whole && table.definition().storage() == Storage.MEMORY ? NONE : null;
            steps.add(new Step.Row(operation, table.name(), values, null, lease, true));
        }
        return new Program(steps);
    }
}
