package io.twinlog.client;

import io.twinlog.client.internal.ColumnNames;
import io.twinlog.client.internal.Statement;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Fingerprint;
import io.twinlog.protocol.KeptResults;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Step;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a transaction returned, and its place in the order of all transactions. */
public final class Result {
    private static final Comparator<StepResult> BY_STEP = Comparator.comparingInt(StepResult::step);

    private final Reply.Done done;
    private final ColumnNames names;
    /** The program that gave it, if that is known. */
    private final @Nullable Statement statement;

    /** A write has committed by now. Its pages were checked within its transaction. */
    private final boolean ofWrite;

    /** Decoded on first use. Threads may race to do it, and get equal immutable lists. */
    private @Nullable List<StepResult> steps;

    Result(Reply.Done done, ColumnNames names) {
        this(done, names, null);
    }

    Result(Reply.Done done, ColumnNames names, @Nullable Statement statement) {
        this(done, names, statement, statement != null && statement.mayWrite());
    }

    private Result(Reply.Done done, ColumnNames names, @Nullable Statement statement, boolean ofWrite) {
        this.ofWrite = ofWrite;
        this.statement = statement;
        this.done = done;
        this.names = names;
    }

    /** The answer that the record of a keyed write has kept. */
    static Result kept(Reply.Done done, ColumnNames names) {
        return new Result(done, names, null, true);
    }

    Result with(ColumnNames others) {
        return new Result(done, others, statement, ofWrite);
    }

    /** One of its {@link #steps}, as a program of that step alone would have returned it. Its number must fit in a byte. */
    Result only(int index) {
        ByteSink out = new ByteSink(done.result().length);
        Results.write(out, steps().get(index));
        out.array()[0] = 0;
        return new Result(
                new Reply.Done(done.sequence(), done.epoch(), done.position(), done.counterpart(), out.toByteArray()),
                names);
    }

    @Nullable
    StepResult firstStep() {
        return steps().isEmpty() ? null : steps().get(0);
    }

    public long epoch() {
        return done.epoch();
    }

    /** The transaction's own if it wrote, which gives a {@linkplain Version#fencingToken fencing token}; otherwise that of the last write before it. */
    public Version version() {
        return new Version(done.epoch(), done.position(), done.counterpart());
    }

    /** The row as it was before the step. Empty if there was none, or if the step's branch was not taken. */
    public Optional<Row> row(RowStep step) {
        return rowOf(find(step.number, step.built(), step.isQuiet()));
    }

    Optional<Row> rowOf(@Nullable StepResult step) {
        return step instanceof StepResult.OneRow one && one.row() != null
                ? Optional.of(toRow(one.tableId(), one.row()))
                : Optional.empty();
    }

    /** Whether the step's branch was taken. */
    public boolean ran(RowStep step) {
        return find(step.number, step.built(), step.isQuiet()) != null;
    }

    /** The rows of a scan. None if its branch was not taken. */
    public Page page(RangeStep scan) {
        return pageOf(find(scan));
    }

    Page pageOf(@Nullable StepResult step) {
        if (step instanceof StepResult.Rows found) {
            List<Row> rows = found.rows().stream()
                    .map(row -> new Row(found.tableId(), names, row, found.chosen()))
                    .toList();
            byte[] last = found.last();
            return new Page(
                    rows,
                    found.more(),
                    version(),
                    last == null ? null : scan -> scan.after(this, found.tableId(), last));
        }
        return new Page(List.of(), false, version());
    }

    /** How many rows a count found, a delete by prefix removed, or a scan returned. */
    public long count(RangeStep step) {
        return countOf(find(step));
    }

    long countOf(@Nullable StepResult step) {
        if (step instanceof StepResult.Tally tally) {
            return tally.count();
        }
        return step instanceof StepResult.Count deleted
                ? deleted.count()
                : pageOf(step).rows().size();
    }

    /** What each step that ran and was not quiet returned, in order. For programs made without {@link Steps}. */
    public List<StepResult> steps() {
        List<StepResult> decoded = steps;
        if (decoded == null) {
            decoded = Collections.unmodifiableList(Results.read(done.result()));
            steps = decoded;
        }
        return decoded;
    }

    /**
     * The table that one of {@link #steps} names, as it was then.
     *
     * @throws IllegalStateException as {@link Row#table} does
     */
    public Table table(int id) {
        return names.table(id);
    }

    /** @throws IllegalStateException if reading any of its rows would, which only befalls an answer that was lost for a time */
    public void checkReadable() {
        if (names.isLate()) {
            KeptResults.tablesToName(steps()).forEach(names::table);
        }
    }

    /** The same results, which do not keep their program in memory. */
    public Result withoutProgram() {
        return new Result(done, names, null, ofWrite);
    }

    /** The same results with no cursor, as the record of a keyed call gives them again. */
    public Result withoutCursor() {
        Reply.Done plain = new Reply.Done(done.sequence(), done.epoch(), done.position(), done.result());
        return version().isBound() ? this : new Result(plain, names, statement, ofWrite);
    }

    /** The same as the node that answered had it, which is what gave a page its order. */
    public Table tableAsServed(int id) {
        return names.tableAsServed(id);
    }

    /** What the next page of a scan by this index, or by the key, must have in common with one among {@link #steps}. */
    public Scan.Origin originOf(int tableId, @Nullable String index) {
        return Scan.Origin.of(names, tableId, index, epoch());
    }

    ColumnNames names() {
        return names;
    }

    Schema schemaAsServed() {
        return names.schemaAsServed();
    }

    /** Throws a {@link TwinlogException} if one of {@link #steps} is a page that does not belong with the earlier ones. */
    public @Nullable StepResult checked(@Nullable StepResult step, Scan.@Nullable Origin origin) {
        if (origin != null && step instanceof StepResult.Rows page) {
            origin.checkPage(page.tableId(), this);
        } else if (origin != null && step instanceof StepResult.Tally page) {
            origin.checkPage(page.tableId(), this);
        }
        return step;
    }

    public Row toRow(int tableId, StoredRow stored) {
        return new Row(tableId, names, stored);
    }

    /** The result as it was sent, in the form of {@link Results}. Do not change it. */
    public byte[] encoded() {
        return done.result();
    }

    byte[] encodedForCheck() {
        ByteSink results = new ByteSink(done.result().length + Long.BYTES).writeRaw(done.result());
        return Fingerprint.addSchema(results, names.schema()).toByteArray();
    }

    private @Nullable StepResult find(RangeStep step) {
        return checked(find(step.number, step.built(), step.isQuiet()), ofWrite ? null : step.origin);
    }

    private @Nullable StepResult find(int number, @Nullable Step step, boolean quiet) {
        if (quiet) {
            throw new IllegalArgumentException("step " + number + " is quiet, so it returns nothing");
        } else if (statement != null && !statement.answersFor(number, step)) {
            throw new IllegalArgumentException("the handle is of another program than the one that gave this result");
        }
        int at = Collections.binarySearch(steps(), new StepResult.Count(number, 0), BY_STEP);
        return at < 0 ? null : steps().get(at);
    }

    @Override
    public String toString() {
        return "Result[" + version() + "]";
    }
}
