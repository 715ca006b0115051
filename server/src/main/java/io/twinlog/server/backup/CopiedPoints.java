package io.twinlog.server.backup;

import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import io.twinlog.server.backup.Timeline.Place;
import io.twinlog.transactions.admission.FairQueue;
import io.twinlog.transactions.site.TableRows;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.CommitSummary;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.SiteProgress;
import io.twinlog.transactions.state.SiteRecord;
import io.twinlog.transactions.state.TableRef;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Places a point of the other site's turn as the primary. This site made those commits later, under its own versions, and several at
 * a time. But each time it also wrote its record, which says how far it had got by the primary's versions and times.
 */
final class CopiedPoints {
    private final RestorePoint point;
    private final Stretch stretch;

    /** From the last copied commit's time to that of its copy. */
    private long delayMillis;

    private CopiedPoints(RestorePoint point, Stretch stretch) {
        this.point = point;
        this.stretch = stretch;
    }

    /**
     * Throws unless some commit has exactly the tables of the point.
     *
     * @param own the last commit up to the point by this site's own versions or times
     */
    static Place place(RestorePoint point, Place own) throws IOException {
        Stretch stretch = own.stretch();
        long reached = own.position().version().epoch();
        long last = stretch.last().through().epoch();
        long wanted = point.version().epoch();
        boolean mayBeCopied = point.isTime()
                ? Generations.isStandby(reached) || Generations.of(last) > Generations.of(reached)
                : !Generations.isStandby(wanted)
                        && Generations.countOf(wanted) != 0
                        && Generations.of(reached) < Generations.of(wanted)
                        && Generations.of(last) > Generations.of(wanted);
        return mayBeCopied ? new Place(stretch, new CopiedPoints(point, stretch).search(own.position())) : own;
    }

    /** The sites' clocks differ, so a search for a time begins before a step that is early enough by the primary's. */
    private ChangePosition startFor(ChangePosition own) throws IOException {
        long epoch = own.version().epoch();
        if (!point.isTime() || !Generations.isStandby(epoch)) {
            return own;
        }
        for (ChangeFile file : stretch.files().reversed()) {
            ChangePosition start = file.start().version().compareTo(own.version()) < 0 ? startIn(file, own) : null;
            if (start != null) {
                return start;
            }
        }
        return stretch.start();
    }

    private @Nullable ChangePosition startIn(ChangeFile file, ChangePosition own) throws IOException {
        long turn = Generations.of(own.version().epoch());
        try (ChangeFile.Reader reader = new ChangeFile.Reader(file)) {
            ChangePosition start = null;
            for (ChangePosition before = reader.position(); !before.equals(own); before = reader.position()) {
                RedoRecord next = reader.next();
                if (next == null) {
                    break;
                } else if (Generations.of(before.version().epoch()) < turn
                        || progressIn(next)
                                .filter(progress -> !progress.isNone() && !isPast(progress))
                                .isPresent()) {
                    start = before;
                }
            }
            return start;
        }
    }

    private ChangePosition search(ChangePosition own) throws IOException {
        ChangePosition start = startFor(own);
        try (Stretch.Cursor cursor = stretch.readFromBefore(start.version())) {
            var _ = cursor.skipTo(start);
            ChangePosition reached = start;
            SiteProgress had = SiteProgress.NONE;
            for (RedoRecord next = cursor.next(); next != null; next = cursor.next()) {
                if (showsOwnTurn(own.version(), next)) {
                    if (point.isTime()
                            || (reached.equals(own)
                                    && Generations.of(next.commit().version().epoch())
                                            == Generations.of(point.version().epoch()))) {
                        return unlessLost(reached, had);
                    }
                    break;
                }
                SiteProgress progress = progressIn(next).orElse(had);
                if (progress.isNone() && wasCurrent(had)) {
                    break;
                } else if (isPast(progress)) {
                    return before(next, progress, reached, had);
                } else if (!had.isNone() && !progress.position().equals(had.position())) {
                    delayMillis = next.commit().position().timeMillis()
                            - progress.position().timeMillis();
                }
                reached = progress.isNone() ? reached : cursor.position();
                had = progress;
                if (progress.position().version().equals(point.version())) {
                    return reached;
                }
            }
            if (wasCurrent(had)) {
                return unlessLost(reached, had);
            }
            throw new IOException(
                    "the other site was the primary at %s, and this backup does not show that it has all up to there."
                                    .formatted(point)
                            + " Restore until " + reached.version()
                            + " for what it has, or use the other site's backups");
        }
    }

    /** For a step that ends past the point. It is left out, if none of its commits can belong to the point. */
    private ChangePosition before(RedoRecord step, SiteProgress after, ChangePosition reached, SiteProgress had)
            throws IOException {
        Optional<CommitSummary> first = TableRows.rowOf(TableRef.COPIED, step)
                .map(row -> CommitSummary.allIn(row).getFirst());
        Version next = first.map(CommitSummary::version).orElse(after.position().version());
        boolean hasOnlyLaterRows = first.map(commit -> isPast(commit.version(), commit.timeMillis()))
                .orElseGet(() -> writesNoRows(step) || wasCurrent(had));
        if (had.isNone() || !hasOnlyLaterRows || Timeline.mayHaveComeBy(point.version(), next)) {
            throw between(reached, step, after);
        } else if (!point.isTime()
                && LostHistory.endsWithEra(after)
                && next.equals(after.position().version())) {
            throw LostHistory.refusal(point, reached.version());
        }
        return unlessLost(reached, had);
    }

    private ChangePosition unlessLost(ChangePosition reached, SiteProgress had) throws IOException {
        if (point.isTime() && LostHistory.endsWithEra(had) && LostHistory.mayHold(point.millis(), had.position())) {
            throw LostHistory.refusal(point, reached.version());
        }
        return reached;
    }

    /** A primary may have been replaced unawares, unless it then commits for a caller. Its own work and its fence show nothing. */
    private static boolean showsOwnTurn(Version own, RedoRecord next) {
        long epoch = next.commit().version().epoch();
        return !Generations.isStandby(epoch)
                && (Generations.of(epoch) > Generations.of(own.epoch())
                        || !(next.credential().equals(FairQueue.OWN_WORK) || writesNoTable(next)));
    }

    private static boolean writesNoTable(RedoRecord record) {
        return record.commit().schemaChange() == null && writesNoRows(record);
    }

    private static boolean writesNoRows(RedoRecord record) {
        return record.commit().parts().stream().allMatch(part -> part.tableId() < Schema.FIRST_TABLE_ID);
    }

    /** In any other phase the tables are of no point of the primary's. */
    private static Optional<SiteProgress> progressIn(RedoRecord record) {
        return TableRows.rowOf(TableRef.SITE, record)
                .map(SiteRecord::decode)
                .map(site -> site.phase() == SiteRecord.Phase.FOLLOWING ? site.progress() : SiteProgress.NONE);
    }

    private boolean isPast(SiteProgress progress) {
        return isPast(progress.position().version(), progress.position().timeMillis());
    }

    private boolean isPast(Version primarys, long timeMillis) {
        return primarys.compareTo(point.version()) > 0 || timeMillis > point.millis();
    }

    /** The record has that time by this site's clock, which is ahead of the primary's by no more than a commit's delay. */
    private boolean wasCurrent(SiteProgress progress) {
        return point.isTime()
                && progress.currentAtMillis() - Math.max(TimeSearch.SKEW_MILLIS, delayMillis) >= point.millis();
    }

    private IOException between(ChangePosition before, RedoRecord next, SiteProgress after) {
        return new IOException(
                ("the other site was the primary at %s, and this one copied the commits around that together."
                                + " Restore until %s to leave them out, until %s to have all through the other site's %s,"
                                + " or use that site's backups")
                        .formatted(
                                point,
                                before.version(),
                                next.commit().version(),
                                Timeline.describe(
                                        after.position().version(),
                                        after.position().timeMillis())));
    }
}
