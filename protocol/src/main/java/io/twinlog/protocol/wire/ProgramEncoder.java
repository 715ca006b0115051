package io.twinlog.protocol.wire;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Writes a program as {@link ProgramDecoder} reads it. */
public final class ProgramEncoder {
    private final ProgramBudget budget = new ProgramBudget();
    private final ByteSink out = new ByteSink(256);

    /** Where literals go if they are to become arguments. */
    private final @Nullable ByteSink literals;

    private final int givenArguments;
    private int nextArgument;
    private boolean hasNoShape;

    private ProgramEncoder(@Nullable ByteSink literals, int givenArguments) {
        this.literals = literals;
        this.givenArguments = givenArguments;
        this.nextArgument = givenArguments;
    }

    /**
     * Encodes the steps with each literal made into a further argument, so that calls which differ only in them are alike.
     * Returns null if that would change their meaning, as when they use an argument that was not given.
     *
     * @param literals gets the further arguments
     */
    public static byte @Nullable [] encodeShape(List<Step> steps, int givenArguments, ByteSink literals) {
        ProgramEncoder encoder = new ProgramEncoder(literals, givenArguments);
        encoder.steps(steps, 1);
        return encoder.hasNoShape || encoder.nextArgument > Limits.ARGUMENTS ? null : encoder.out.toByteArray();
    }

    /** Throws a {@link io.twinlog.protocol.Failure} if the program is past a limit. */
    public static byte[] encode(Program program) {
        ProgramEncoder encoder = new ProgramEncoder(null, 0);
        encoder.steps(program.steps(), 1);
        return encoder.out.toByteArray();
    }

    /** Throws as {@link #encode} does. */
    public static int sizeOf(Program program) {
        ProgramEncoder encoder = new ProgramEncoder(null, 0);
        encoder.steps(program.steps(), 1);
        return encoder.out.size();
    }

    private void steps(List<Step> steps, int depth) {
        out.writeList(steps, (step, unused) -> step(step, depth));
        budget.endSteps(depth);
    }

    private void step(Step step, int depth) {
        budget.step(depth);
        if (step instanceof Step.Row row) {
            row(row);
        } else if (step instanceof Step.Scan scan && !scan.selection().columns().isEmpty()) {
            scan(Tags.SCAN_STEP, Tags.CHOSEN_COLUMNS_STEP, scan);
            ProgramBudget.columns(scan.selection().columns().size());
            out.writeList(scan.selection().columns(), (name, to) -> to.writeString(name));
        } else if (step instanceof Step.Scan scan) {
            scan(Tags.SCAN_STEP, Tags.SELECTIVE_SCAN_STEP, scan);
        } else if (step instanceof Step.Count count) {
            scan(Tags.COUNT_STEP, Tags.SELECTIVE_COUNT_STEP, count.scan());
        } else if (step instanceof Step.DeletePrefix delete) {
            boolean isPlain = delete.startsWith().isEmpty();
            out.writeByte(isPlain ? Tags.DELETE_PREFIX_STEP : Tags.DELETE_STARTS_WITH_STEP)
                    .writeString(delete.table());
            columns(delete.prefix());
            out.writeBoolean(delete.quiet());
            if (!isPlain) {
                columns(delete.startsWith());
            }
        } else if (step instanceof Step.LockTable lock) {
            out.writeByte(Tags.LOCK_TABLE_STEP).writeString(lock.table()).writeBoolean(lock.exclusive());
        } else if (step instanceof Step.If branch) {
            out.writeByte(Tags.IF_STEP);
            condition(branch.condition(), 1);
            steps(branch.then(), depth + 1);
            steps(branch.otherwise(), depth + 1);
        } else if (step instanceof Step.Note note) {
            out.writeByte(Tags.NOTE_STEP);
            expression(note.entry(), 1);
        } else if (step instanceof Step.Check check) {
            hasNoShape = true;
            out.writeByte(Tags.CHECK_STEP);
            number(check.arguments(), "the count of a check's arguments");
        } else {
            out.writeByte(Tags.ABORT_STEP);
            expression(((Step.Abort) step).reason(), 1);
        }
    }

    private void row(Step.Row row) {
        out.writeByte(Tags.ROW_STEP).writeByte(row.operation().ordinal()).writeString(row.table());
        columns(row.values());
        out.writeBoolean(row.expect() != null);
        if (row.expect() != null) {
            columns(row.expect());
        }
        out.writeBoolean(row.lease() != null);
        if (row.lease() != null) {
            expression(row.lease(), 1);
        }
        out.writeBoolean(row.quiet());
    }

    private void scan(int plainTag, int selectiveTag, Step.Scan scan) {
        Step.Selection selection = scan.selection();
        if (selection.equals(Step.Selection.NONE)) {
            scan(plainTag, scan);
            return;
        }
        scan(selectiveTag, scan);
        out.writeBoolean(selection.descending());
        columns(selection.startsWith());
        out.writeBoolean(selection.where() != null);
        if (selection.where() != null) {
            condition(selection.where(), 1);
        }
    }

    private void scan(int tag, Step.Scan scan) {
        out.writeByte(tag).writeString(scan.table()).writeBoolean(scan.index() != null);
        if (scan.index() != null) {
            out.writeString(scan.index());
        }
        columns(scan.prefix());
        columns(scan.from());
        columns(scan.to());
        columns(scan.after());
        number(scan.limit(), "the limit of a scan");
        out.writeBoolean(scan.quiet());
    }

    private void columns(Map<String, Expression> columns) {
        ProgramBudget.columns(columns.size());
        out.writeList(columns.entrySet(), (column, unused) -> {
            out.writeString(column.getKey());
            expression(column.getValue(), 1);
        });
    }

    private void expression(Expression expression, int depth) {
        budget.term(depth);
        if (expression instanceof Expression.Literal literal) {
            Texts.requireWellFormed(literal.value());
            if (literals == null) {
                Values.write(literal.value(), out.writeByte(Tags.LITERAL));
            } else {
                Values.write(literal.value(), literals);
                out.writeByte(Tags.ARGUMENT).writeVarLong(nextArgument++);
            }
        } else if (expression instanceof Expression.Argument argument) {
            hasNoShape |= argument.index() >= givenArguments;
            out.writeByte(Tags.ARGUMENT);
            number(argument.index(), "the number of an argument");
        } else if (expression instanceof Expression.ColumnOf column) {
            out.writeByte(Tags.COLUMN_OF);
            number(column.step(), "the number of a step");
            out.writeString(column.column());
        } else if (expression instanceof Expression.RowColumn column) {
            out.writeByte(Tags.ROW_COLUMN).writeString(column.column());
        } else if (expression instanceof Expression.CountOf count) {
            out.writeByte(Tags.COUNT_OF);
            number(count.rows().step(), "the number of a step");
        } else if (expression instanceof Expression.Context context) {
            out.writeByte(Tags.CONTEXT).writeByte(budget.note(context).ordinal());
        } else if (expression instanceof Expression.Sum sum) {
            pair(Tags.SUM, sum.left(), sum.right(), depth);
        } else {
            Expression.Concat concat = (Expression.Concat) expression;
            pair(Tags.CONCAT, concat.left(), concat.right(), depth);
        }
    }

    private void pair(int tag, Expression left, Expression right, int depth) {
        out.writeByte(tag);
        expression(left, depth + 1);
        expression(right, depth + 1);
    }

    private void condition(Condition condition, int depth) {
        budget.term(depth);
        if (condition instanceof Condition.Found found) {
            out.writeByte(Tags.FOUND);
            number(found.step(), "the number of a step");
        } else if (condition instanceof Condition.Compare compare) {
            out.writeByte(Tags.COMPARE);
            expression(compare.left(), 1);
            out.writeByte(compare.relation().ordinal());
            expression(compare.right(), 1);
        } else if (condition instanceof Condition.Not not) {
            out.writeByte(Tags.NOT);
            condition(not.condition(), depth + 1);
        } else if (condition instanceof Condition.All all) {
            conditions(Tags.ALL, all.conditions(), depth);
        } else {
            conditions(Tags.ANY, ((Condition.Any) condition).conditions(), depth);
        }
    }

    private void conditions(int tag, List<Condition> conditions, int depth) {
        out.writeByte(tag).writeList(conditions, (condition, unused) -> condition(condition, depth + 1));
    }

    private void number(int number, String what) {
        if (number < 0) {
            throw ErrorCode.BAD_REQUEST.failure(what + " is negative: " + number);
        }
        out.writeVarLong(number);
    }
}
