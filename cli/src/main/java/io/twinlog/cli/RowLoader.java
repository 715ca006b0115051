package io.twinlog.cli;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import io.twinlog.server.json.Problem;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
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

    /** Errors that one row of a batch can cause. */
    private static final Set<ErrorCode> ROW_ERRORS =
            EnumSet.of(ErrorCode.ROW_EXISTS, ErrorCode.UNIQUE_VIOLATION, ErrorCode.TOO_LARGE, ErrorCode.BAD_REQUEST);

    /** One row of the file, with its values by slot. */
    record Line(long number, List<Value> values) {
        static Line of(long number, Map<String, Value> columns, Table table) {
            List<Value> values = new ArrayList<>(table.slotCount());
            for (int slot = 0; slot < table.slotCount(); slot++) {
                String column = table.columnAt(slot).name();
                values.add(columns.getOrDefault(column, Value.NULL));
                if (slot < table.keyColumns() && values.get(slot) instanceof Value.Null) {
                    throw ErrorCode.BAD_REQUEST.failure(column + ": a column of the key needs a value");
                }
            }
            return new Line(number, values);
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

    private final Twinlog db;
    private final Table table;
    private final Step.RowOperation operation;
    private final Map<Integer, Prepared> programsByRows = new HashMap<>();
    private final AtomicLong loaded = new AtomicLong();
    private List<Line> filling = new ArrayList<>();
    private int fillingBytes;
    private @Nullable Sent inFlight;

    RowLoader(Twinlog db, Table table, boolean insert) {
        this.db = db;
        this.table = table;
        this.operation = insert ? Step.RowOperation.INSERT : Step.RowOperation.PUT;
    }

    long loaded() {
        return loaded.get();
    }

    void add(Line line) {
        filling.add(line);
        fillingBytes += line.roughBytes();
        if (filling.size() == Math.min(BATCH_ROWS, Limits.ARGUMENTS / table.slotCount())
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
        } catch (CompletionException error) {
            Problem problem = Problem.of(error).orElseThrow(() -> error);
            if (lines.size() == 1 || !ROW_ERRORS.contains(problem.code())) {
                throw stoppedAt(lines.getFirst().number(), problem.code(), problem.message());
            }
            await(send(lines.subList(0, lines.size() / 2)));
            await(send(lines.subList(lines.size() / 2, lines.size())));
        }
    }

    private Sent send(List<Line> lines) {
        Arguments arguments = new Arguments();
        lines.forEach(line -> line.values().forEach(arguments::add));
        return new Sent(lines, db.runAsync(programsByRows.computeIfAbsent(lines.size(), this::program), arguments));
    }

    private Prepared program(int rows) {
        List<Step> steps = new ArrayList<>();
        for (int row = 0; row < rows; row++) {
            Map<String, Expression> values = new LinkedHashMap<>();
            for (int slot = 0; slot < table.slotCount(); slot++) {
                values.put(table.columnAt(slot).name(), new Expression.Argument(row * table.slotCount() + slot));
            }
            steps.add(new Step.Row(operation, table.name(), values, null, null, true));
        }
        return Prepared.of(new Program(steps));
    }
}
