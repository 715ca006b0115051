package io.twinlog.server.admin;

import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.SiteProgress;
import io.twinlog.transactions.state.SiteRecord;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's place in a pair of sites.
 *
 * @param role {@code primary}, {@code fenced}, {@code copying} or {@code standby}
 * @param otherSite its cluster's ID
 * @param lastCommit the other site's version through which this one has its commits. A primary names the one at which it took over
 * @param currentAt in ISO 8601: this site has all that the other had acknowledged by then
 * @param lagMs how long ago that was. Only a standby has it
 * @param hasAll whether the other site was fenced at that time, so that nothing is missing
 * @param problem why it cannot follow, or why a primary does not serve
 */
public record SiteStatus(
        long epoch,
        String role,
        @Nullable String otherSite,
        @Nullable String lastCommit,
        @Nullable String currentAt,
        @Nullable Long lagMs,
        boolean hasAll,
        @Nullable String problem) {
    public static final String PRIMARY = "primary";

    public static SiteStatus of(SiteView view) {
        return of(view.record(), view.epoch(), view.lagMillis());
    }

    static SiteStatus of(SiteRecord record, long epoch, long lagMillis) {
        SiteProgress progress = record.progress();
        String problem = record.awaitsOtherIn(epoch) ? record.waitIn(epoch) : record.problem();
        boolean wasCurrent = progress.currentAtMillis() != 0;
        return new SiteStatus(
                epoch,
                switch (record.phase()) {
                    case PRIMARY -> PRIMARY;
                    case FENCED -> "fenced";
                    case EMPTY, COPYING -> "copying";
                    case FOLLOWING -> "standby";
                },
                record.otherId() == 0 ? null : "%016x".formatted(record.otherId()),
                progress.isNone() || !record.phase().isWhole()
                        ? null
                        : progress.position().version().toString(),
                wasCurrent ? Instant.ofEpochMilli(progress.currentAtMillis()).toString() : null,
                wasCurrent && record.phase() == Phase.FOLLOWING ? (Long) lagMillis : null,
                progress.isDrained(),
                problem.isEmpty() ? null : problem);
    }

    /** Whether it is the primary, and yet takes no writes. */
    boolean waits() {
        return role.equals(PRIMARY) && problem != null;
    }

    /** One line for an operator. */
    public String describe() {
        String lag = lagMs == null ? "" : ", %,d ms behind".formatted(lagMs);
        String other = otherSite == null ? "" : "; the other site is " + otherSite;
        String trouble = role.equals(PRIMARY) ? ". It serves only stale reads: " : ". It cannot follow: ";
        return role + lag + other + (problem == null ? "" : trouble + problem);
    }
}
