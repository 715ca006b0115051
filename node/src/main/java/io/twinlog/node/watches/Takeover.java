package io.twinlog.node.watches;

import io.twinlog.protocol.Generations;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.ChangeLog;
import io.twinlog.transactions.state.SiteProgress;
import io.twinlog.transactions.state.SiteRecord;
import java.util.List;
import java.util.Optional;

/**
 * Where a watcher of the old site goes on at the new one, if it has every change that the new one took over.
 *
 * @param mayHaveLost whether it may also have seen changes that the new site lacks
 */
public record Takeover(Version start, boolean mayHaveLost) {
    /** Whether the other site gave out this version, so that it cannot be compared with those of this site's commits. */
    public static boolean isOfOtherSite(Version version, long presentEpoch, ChangeLog log) {
        long epoch = version.epoch();
        return !Generations.isStandby(epoch)
                && Generations.of(epoch) < Generations.of(presentEpoch)
                && Generations.countOf(epoch) != 0
                && !log.epochs().includes(epoch, HistoryPosition.UNKNOWN);
    }

    public static Optional<Takeover> of(Version after, List<Table> tables, SiteRecord site, ChangeLog log) {
        SiteProgress taken = site.progress();
        Version start = log.trustedAfter();
        long oldGeneration = Generations.of(taken.position().version().epoch()) & ~1;
        // The promotion set that bound, unless an era or a divergence has since.
        boolean isUnbroken = site.phase() == SiteRecord.Phase.PRIMARY
                && !taken.isNone()
                && log.reaches(new Version(site.epoch(), 0))
                && start.position() == 0
                && log.epochs().isFirstFrom(site.epoch(), start.epoch())
                && Generations.of(start.epoch()) == Generations.of(site.epoch());
        boolean hasAll = isUnbroken
                && Generations.of(after.epoch()) == oldGeneration
                && tables.stream().allMatch(table -> taken.writes().isUnchangedAfter(table.id(), after));
        return hasAll ? Optional.of(new Takeover(start, !taken.isDrained())) : Optional.empty();
    }
}
