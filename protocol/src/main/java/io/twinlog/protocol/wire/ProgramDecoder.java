package io.twinlog.protocol.wire;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Reads a program from bytes that are not trusted. */
public final class ProgramDecoder {
    private static final Step.RowOperation[] OPERATIONS = Step.RowOperation.values();
    private static final Condition.Relation[] RELATIONS = Condition.Relation.values();

    private final ProgramBudget budget = new ProgramBudget();
    private final ByteSource in;

    private ProgramDecoder(ByteSource in) {
        this.in = in;
    }

    /** Reads all of the source. Throws a {@link Failure} past a limit, or else a {@link MalformedException}. */
    public static Program decode(ByteSource in) {
        Program program = new Program(new ProgramDecoder(in).steps(1));
        if (in.hasRemaining()) {
            throw new MalformedException(in.remaining() + " bytes follow a program's last step");
        }
        return program;
    }

    private List<Step> steps(int depth) {
        List<Step> steps = in.readList(unused -> step(depth));
        budget.endSteps(depth);
        return steps;
    }

    private Step step(int depth) {
        budget.step(depth);
        int tag = in.readByte();
        return switch (tag) {
            case Tags.ROW_STEP ->
                new Step.Row(
                        in.readEnum(OPERATIONS),
                        in.readString(),
                        columns(),
                        in.readBoolean() ? columns() : null,
                        in.readBoolean() ? expression(1) : null,
                        in.readBoolean());
            case Tags.SCAN_STEP, Tags.SELECTIVE_SCAN_STEP -> scan(tag != Tags.SCAN_STEP, false);
            case Tags.CHOSEN_COLUMNS_STEP -> scan(true, true);
            case Tags.COUNT_STEP, Tags.SELECTIVE_COUNT_STEP -> new Step.Count(scan(tag != Tags.COUNT_STEP, false));
            case Tags.DELETE_PREFIX_STEP -> new Step.DeletePrefix(in.readString(), columns(), in.readBoolean());
            case Tags.DELETE_STARTS_WITH_STEP ->
                new Step.DeletePrefix(in.readString(), columns(), in.readBoolean(), columns());
            case Tags.LOCK_TABLE_STEP -> new Step.LockTable(in.readString(), in.readBoolean());
            case Tags.IF_STEP -> new Step.If(condition(1), steps(depth + 1), steps(depth + 1));
            case Tags.ABORT_STEP -> new Step.Abort(expression(1));
            case Tags.NOTE_STEP -> new Step.Note(expression(1));
            case Tags.CHECK_STEP -> new Step.Check(in.readVarInt());
            default -> throw new MalformedException("no step has the tag " + tag);
        };
    }

    private Step.Scan scan(boolean selective, boolean chooses) {
        return new Step.Scan(
                in.readString(),
                in.readBoolean() ? in.readString() : null,
                columns(),
                columns(),
                columns(),
                columns(),
                in.readVarInt(),
                in.readBoolean(),
                selective
                        ? new Step.Selection(
                                in.readBoolean(),
                                columns(),
                                in.readBoolean() ? condition(1) : null,
                                chooses ? names() : List.of())
                        : Step.Selection.NONE,
                null);
    }

    private List<String> names() {
        int count = in.readVarInt();
        ProgramBudget.columns(count);
        return Stream.generate(in::readString).limit(count).toList();
    }

    /** Sorted, so that the order in which a client listed the columns changes nothing. */
    private Map<String, Expression> columns() {
        int count = in.readVarInt();
        ProgramBudget.columns(count);
        Map<String, Expression> columns = new TreeMap<>();
        for (int i = 0; i < count; i++) {
            String name = in.readString();
            if (columns.put(name, expression(1)) != null) {
                throw ErrorCode.BAD_REQUEST.failure("a step names the column " + Failure.quote(name) + " twice");
            }
        }
        return columns;
    }

    private Expression expression(int depth) {
        budget.term(depth);
        int tag = in.readByte();
        return switch (tag) {
            case Tags.LITERAL -> new Expression.Literal(literal(in));
            case Tags.ARGUMENT -> new Expression.Argument(in.readVarInt());
            case Tags.COLUMN_OF -> new Expression.ColumnOf(in.readVarInt(), in.readString());
            case Tags.ROW_COLUMN -> new Expression.RowColumn(in.readString());
            case Tags.COUNT_OF -> new Expression.CountOf(new Condition.Found(in.readVarInt()));
            case Tags.CONTEXT -> budget.note(in.readEnum(Expression.Context.values()));
            case Tags.SUM -> new Expression.Sum(expression(depth + 1), expression(depth + 1));
            case Tags.CONCAT -> new Expression.Concat(expression(depth + 1), expression(depth + 1));
            default -> throw new MalformedException("no expression has the tag " + tag);
        };
    }

    static Value literal(ByteSource in) {
        int start = in.position();
        Arguments.checkValue(in);
        return Values.read(new ByteSource(in.array(), start, in.position() - start));
    }

    private Condition condition(int depth) {
        budget.term(depth);
        int tag = in.readByte();
        return switch (tag) {
            case Tags.FOUND -> new Condition.Found(in.readVarInt());
            case Tags.COMPARE -> new Condition.Compare(expression(1), in.readEnum(RELATIONS), expression(1));
            case Tags.NOT -> new Condition.Not(condition(depth + 1));
            case Tags.ALL -> new Condition.All(in.readList(unused -> condition(depth + 1)));
            case Tags.ANY -> new Condition.Any(in.readList(unused -> condition(depth + 1)));
            default -> throw new MalformedException("no condition has the tag " + tag);
        };
    }
}
