package io.twinlog.standby;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Schema;
import io.twinlog.transactions.site.CopiedRows;
import io.twinlog.transactions.site.SiteRequest;
import io.twinlog.transactions.site.TableRows;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.AuditTrail;
import io.twinlog.transactions.state.CommitSummary;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.SiteProgress;
import io.twinlog.transactions.state.SiteRecord;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Packs what one round has read of the primary into few commits of the standby. Each holds whole commits, and ends with any edit of the schema. */
final class Batch {
    private static final int STEP_BYTES = 1 << 20;
    private static final int PART_BYTES = 8;

    private final List<SiteRequest.Follow> steps = new ArrayList<>();
    private final boolean keepsSummaries;
    private SiteRecord record;
    private SiteProgress progress;
    private List<TableRows> rows = new ArrayList<>();
    private List<AuditNote> notes = new ArrayList<>();
    private final ByteSink summaries = new ByteSink();
    private long bytes;

    Batch(SiteRecord before, boolean keepsSummaries) {
        this.keepsSummaries = keepsSummaries;
        record = before;
        progress = before.progress();
    }

    void add(RedoRecord commit) {
        List<TableRows> parts = TableRows.allOf(commit);
        addRows(parts);
        CommitSummary summary = CommitSummary.of(commit);
        if (keepsSummaries && !summary.parts().isEmpty()) {
            summary.write(summaries);
        }
        long revision = progress.revision();
        progress = progress.with(commit.commit());
        addNotes(commit, parts);
        if (progress.revision() > revision && commit.commit().schemaChange() instanceof SchemaChange.Edit edit) {
            endStep(record.phase(), edit);
        }
    }

    /** Only a commit that sets thousands of credentials has so many that they take steps of their own. */
    private void addNotes(RedoRecord commit, List<TableRows> parts) {
        List<AuditNote> all = new ArrayList<>();
        parts.stream()
                .filter(part -> part.tableId() == TableRef.AUDIT_TRAIL.id())
                .forEach(part ->
                        part.forEach((_, row) -> all.addAll(row == null ? List.of() : AuditTrail.notesIn(row))));
        AuditNote origin = AuditTrail.origin(
                commit.commit().version(), commit.commit().position().timeMillis());
        ByteSink inStep = new ByteSink(0);
        for (AuditNote note : all) {
            if (inStep.size() > STEP_BYTES && commit.commit().schemaChange() == null) {
                endStep(record.phase(), null);
                inStep.clear();
                bytes = STEP_BYTES;
            }
            if (inStep.size() == 0 && keepsSummaries) {
                notes.add(origin);
            }
            notes.add(note);
            note.write(inStep);
        }
    }

    /** They must be no older than the commits before them. */
    void add(CopiedRows page) {
        addRows(page.tables());
        progress = progress.copyingFrom(page.next());
    }

    private void addRows(List<TableRows> parts) {
        long more = parts.stream()
                .mapToLong(part -> PART_BYTES + part.rows().length)
                .sum();
        if (bytes > 0 && bytes + summaries.size() + more > STEP_BYTES) {
            endStep(record.phase(), null);
        }
        bytes += more;
        parts.stream().filter(part -> part.tableId() >= Schema.FIRST_TABLE_ID).forEach(rows::add);
    }

    private void endStep(SiteRecord.Phase phase, SchemaChange.@Nullable Edit edit) {
        if (summaries.size() > 0) {
            ByteSink row = new ByteSink().writeBytes(SiteRecord.key()).writeOptionalBytes(summaries.toByteArray());
            rows.add(new TableRows(TableRef.COPIED.id(), row.toByteArray()));
            summaries.clear();
        }
        record = record.turning(phase, record.epoch(), progress);
        steps.add(new SiteRequest.Follow(record, rows, edit, notes));
        rows = new ArrayList<>();
        notes = new ArrayList<>();
        bytes = 0;
    }

    void end() {
        endStep(record.phase(), null);
    }

    /** With these steps the standby has all that the primary had acknowledged when the round began. */
    void endAsCurrent(long atMillis, long expiryMillis, boolean isDrained) {
        progress = progress.currentAt(atMillis, expiryMillis, isDrained);
        endStep(SiteRecord.Phase.FOLLOWING, null);
    }

    List<SiteRequest.Follow> steps() {
        return steps;
    }

    /** The standby's, after the last step. */
    SiteRecord record() {
        return record;
    }
}
