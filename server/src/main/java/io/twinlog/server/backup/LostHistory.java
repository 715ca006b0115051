package io.twinlog.server.backup;

import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.SiteProgress;
import java.io.IOException;

/**
 * A paired site keeps its change log through an era, so its backup has no gap there. But the disks may have lost commits between
 * the era's own commit and the one before it, so no point in between can be restored.
 */
final class LostHistory {
    private LostHistory() {}

    /** A step ends with any edit of the schema, and only an era's raises the revision above its epoch. */
    static boolean endsWithEra(SiteProgress progress) {
        Version last = progress.position().version();
        return last.position() == 0 && progress.revision() > last.epoch();
    }

    /** An era's commit has the time of the one before it, and its epoch is never below the time at which it began. */
    static boolean mayHold(long millis, ChangePosition era) {
        return millis > era.timeMillis()
                && millis < Generations.countOf(era.version().epoch()) + TimeSearch.SKEW_MILLIS;
    }

    static IOException refusal(RestorePoint point, Version kept) {
        return new IOException(("the disks went back, and may have lost commits that were made by %s."
                        + " Restore until %s for what they kept, or from a full backup that has more")
                .formatted(point, kept));
    }
}
