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

/**
 * Places a point of the other site's turn as the primary. This site made those commits later, under its own versions, and several at
 * a time. But each time it also wrote its record, which says how far it had got by the primary's versions and times.
 */
final class CopiedPoints {
    private final RestorePoint point;
    private final Stretch stretch;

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

    private ChangePosition search(ChangePosition own) throws IOException {
        try (Stretch.Cursor cursor = stretch.readFromBefore(own.version())) {
            var _ = cursor.skipTo(own);
            ChangePosition reached = own;
            SiteProgress had = SiteProgress.NONE;
            for (RedoRecord next = cursor.next(); next != null; next = cursor.next()) {
                if (showsOwnTurn(own.version(), next)) {
                    if (point.isTime()
                            || (reached.equals(own)
                                    && Generations.of(next.commit().version().epoch())
                                            == Generations.of(point.version().epoch()))) {
                        return reached;
                    }
                    break;
                }
                SiteProgress progress = progressIn(next).orElse(had);
                if (isPast(progress.position().version(), progress.position().timeMillis())) {
                    if (!had.isNone() && hasOnlyLaterRows(next)) {
                        return reached;
                    }
                    throw between(reached, next, progress);
                }
                reached = progress.isNone() ? reached : cursor.position();
                had = progress;
                if (hasAll(progress)) {
                    return reached;
                }
            }
            throw new IOException(
                    "the other site was the primary at %s, and this backup does not show that it has all up to there."
                                    .formatted(point)
                            + " Restore until " + reached.version()
                            + " for what it has, or use the other site's backups");
        }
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

    /** For a step that ends past the point. An edit of the schema is always a step's last commit. */
    private boolean hasOnlyLaterRows(RedoRecord step) {
        return TableRows.rowOf(TableRef.COPIED, step)
                .map(row -> CommitSummary.allIn(row).getFirst())
                .map(first -> isPast(first.version(), first.timeMillis()))
                .orElseGet(() -> writesNoRows(step));
    }

    private boolean isPast(Version primarys, long timeMillis) {
        return primarys.compareTo(point.version()) > 0 || timeMillis > point.millis();
    }

    private boolean hasAll(SiteProgress progress) {
        return point.isTime()
                ? progress.currentAtMillis() >= point.millis()
                : progress.position().version().equals(point.version());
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
