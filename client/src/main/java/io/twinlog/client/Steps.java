package io.twinlog.client;

import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import io.twinlog.protocol.program.Step.RowOperation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds a one-shot transaction: steps that run in order, in one round trip. A row step returns the row as it was
 * before the step. Not thread-safe; what it {@linkplain #prepare prepares} is.
 */
public final class Steps {
    /** The branch being written. Steps are made last, since their handles take options after they are added. */
    private List<Supplier<Step>> block = new ArrayList<>();

    /** What its handles know it by. */
    private final Object identity = new Object();

    private int count;

    /** How many of the outermost steps came from a finished program. */
    private int inherited;

    /** Further steps for a finished program. */
    static Steps after(Program program) {
        Steps steps = new Steps();
        program.steps().forEach(step -> steps.block.add(() -> step));
        steps.count = program.allSteps().size();
        steps.inherited = program.steps().size();
        return steps;
    }

    public RowStep get(String table, Columns key) {
        return row(RowOperation.GET, table, key);
    }

    /** A get that takes the lock of a write. Only of use in an interactive transaction. */
    public RowStep getForUpdate(String table, Columns key) {
        return row(RowOperation.GET_FOR_UPDATE, table, key);
    }

    /** Replaces the whole row. Columns left out get their defaults, or null. */
    public RowStep put(String table, Columns row) {
        return row(RowOperation.PUT, table, row);
    }

    /** Fails the transaction if the row exists. */
    public RowStep insert(String table, Columns row) {
        return row(RowOperation.INSERT, table, row);
    }

    /** Sets the given columns if the row exists, and keeps the others. */
    public RowStep update(String table, Columns keyAndChanges) {
        return row(RowOperation.UPDATE, table, keyAndChanges);
    }

    /** An update that makes the row if there is none. */
    public RowStep upsert(String table, Columns keyAndChanges) {
        return row(RowOperation.UPSERT, table, keyAndChanges);
    }

    /** Adds to a number. A missing row starts from the column's default, and a null counts as zero. */
    public RowStep add(String table, Columns key, String column, Expression amount) {
        return upsert(table, key.and(column, Terms.sum(new Expression.ColumnOf(count, column), amount)));
    }

    public RowStep delete(String table, Columns key) {
        return row(RowOperation.DELETE, table, key);
    }

    /**
     * A put that displaces nobody: it fails the transaction if the row exists with other values in the owner's columns.
     * Unlike an insert it may be repeated.
     */
    public RowStep claim(String table, Columns key, Columns owner) {
        return claim(table, key, owner, Columns.NONE);
    }

    /** A claim that also writes columns which say nothing of who the owner is. */
    public RowStep claim(String table, Columns key, Columns owner, Columns rest) {
        when(
                get(table, key).quiet().found(),
                () -> get(table, key).expect(owner).quiet());
        return put(table, key.and(owner).and(rest));
    }

    public RangeStep scan(Scan scan) {
        return range(scan::toStep, scan.origin());
    }

    /** Counts all the rows within a scan's bounds, whatever its limit. It fails past the rows that one request may read. */
    public RangeStep count(Scan scan) {
        return countPage(scan.limit(Step.Count.ALL));
    }

    RangeStep countPage(Scan scan) {
        return range(quiet -> new Step.Count(scan.toStep(quiet)), scan.origin());
    }

    /** Deletes every row whose leading key columns have these values. */
    public RangeStep deletePrefix(String table, Columns prefix) {
        return deletePrefix(table, prefix, Columns.NONE);
    }

    /** The same for those of them in which the next column of the key begins with this string, or these bytes. */
    public RangeStep deletePrefix(String table, Columns prefix, Columns startsWith) {
        return range(quiet -> new Step.DeletePrefix(table, prefix.values(), quiet, startsWith.values()), null);
    }

    /** The steps that {@code then} adds run only if the condition holds. */
    public void when(Condition condition, Runnable then) {
        when(condition, then, () -> {});
    }

    public void when(Condition condition, Runnable then, Runnable otherwise) {
        count++;
        List<Supplier<Step>> thenBlock = branch(then);
        List<Supplier<Step>> otherwiseBlock = branch(otherwise);
        block.add(() -> new Step.If(condition, build(thenBlock), build(otherwiseBlock)));
    }

    /** Fails the transaction with {@link TwinlogException.ConditionFailed}, whose detail is the reason. */
    public void abort(Expression reason) {
        append(() -> new Step.Abort(reason));
    }

    public void abort(String reason) {
        abort(Terms.value(reason));
    }

    void note(byte[] entry) {
        append(() -> new Step.Note(Terms.value(Value.of(entry))));
    }

    void lockTable(String table, boolean exclusive) {
        append(() -> new Step.LockTable(table, exclusive));
    }

    /** For a program that runs many times: it is sent once, and each call then carries only its arguments. */
    public Prepared prepare() {
        return Prepared.of(this, true);
    }

    Prepared once() {
        return Prepared.of(this, false);
    }

    public Program toProgram() {
        List<Step> steps = build(block);
        new References(identity).check(steps.subList(inherited, steps.size()));
        return new Program(steps);
    }

    int count() {
        return count;
    }

    private RowStep row(RowOperation operation, String table, Columns values) {
        RowStep step = new RowStep(identity, count, operation, table, values);
        append(step::toStep);
        return step;
    }

    private RangeStep range(Function<Boolean, Step> stepIfQuiet, Scan.@Nullable Origin origin) {
        RangeStep step = new RangeStep(identity, count, stepIfQuiet, origin);
        append(step::toStep);
        return step;
    }

    private void append(Supplier<Step> step) {
        count++;
        block.add(step);
    }

    private List<Supplier<Step>> branch(Runnable writer) {
        List<Supplier<Step>> outer = block;
        block = new ArrayList<>();
        try {
            writer.run();
            return block;
        } finally {
            block = outer;
        }
    }

    private static List<Step> build(List<Supplier<Step>> steps) {
        Step[] built = new Step[steps.size()];
        Arrays.setAll(built, number -> steps.get(number).get());
        return List.of(built);
    }
}
