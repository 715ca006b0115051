package io.twinlog.client;

import io.twinlog.client.core.Catalog;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Fingerprint;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a transaction returned, and its place in the order of all transactions. */
public final class Result {
    private static final Comparator<StepResult> BY_STEP = Comparator.comparingInt(StepResult::step);

    private final Reply.Done done;
    private final Catalog.Names names;
    /** Decoded on first use. Threads may race to do it, and get equal immutable lists. */
    private @Nullable List<StepResult> steps;

    Result(Reply.Done done, Catalog.Names names) {
        this.done = done;
        this.names = names;
    }

    public long epoch() {
        return done.epoch();
    }

    /** The transaction's own if it wrote, and then a fencing token; otherwise that of the last write before it. */
    public Version version() {
        return new Version(done.epoch(), done.position());
    }

    /** The row as it was before the step. Empty if there was none, or if the step's branch was not taken. */
    public Optional<Row> row(RowStep step) {
        return rowOf(find(step.number, step.isQuiet()));
    }

    Optional<Row> rowOf(@Nullable StepResult step) {
        return step instanceof StepResult.OneRow one && one.row() != null
                ? Optional.of(toRow(one.tableId(), one.row()))
                : Optional.empty();
    }

    /** Whether the step's branch was taken. */
    public boolean ran(RowStep step) {
        return find(step.number, step.isQuiet()) != null;
    }

    /** The rows of a scan. None if its branch was not taken. */
    public Page page(RangeStep scan) {
        return pageOf(find(scan.number, scan.isQuiet()));
    }

    Page pageOf(@Nullable StepResult step) {
        if (step instanceof StepResult.Rows found) {
            List<Row> rows = found.rows().stream()
                    .map(row -> toRow(found.tableId(), row))
                    .toList();
            return new Page(rows, found.more(), version());
        }
        return new Page(List.of(), false, version());
    }

    /** How many rows a count found, a delete by prefix removed, or a scan returned. */
    public long count(RangeStep step) {
        return countOf(find(step.number, step.isQuiet()));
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

    public Row toRow(int tableId, StoredRow stored) {
        return new Row(tableId, names, stored);
    }

    /** The result as it was sent, in the form of {@link Results}. Do not change it. */
    public byte[] encoded() {
        return done.result();
    }

    byte[] encodedForCheck() {
        ByteSink results = new ByteSink(done.result().length + Long.BYTES).writeRaw(done.result());
        return Fingerprint.addSchemaRevision(results, names.schema()).toByteArray();
    }

    private @Nullable StepResult find(int number, boolean quiet) {
        if (quiet) {
            throw new IllegalArgumentException("step " + number + " is quiet, so it returns nothing");
        }
        int at = Collections.binarySearch(steps(), new StepResult.Count(number, 0), BY_STEP);
        return at < 0 ? null : steps().get(at);
    }

    @Override
    public String toString() {
        return "Result[" + version() + "]";
    }
}
