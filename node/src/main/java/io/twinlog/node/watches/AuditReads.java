package io.twinlog.node.watches;

import io.twinlog.node.activity.AuditEntry;
import io.twinlog.ports.Store;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.AuditTrail;
import io.twinlog.transactions.state.ChangeLog;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.LoggedCommit;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.SiteRecord;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * Reads one page of the audit trail, on the loop. As far back as the {@link ChangeLog} reaches, that has every commit with its notes.
 * Before that only the {@link AuditTrail} is left.
 */
public final class AuditReads {
    public static final String NOT_LOADED = "this node has yet to load its disk tables";

    private static final int PAGE_BYTES = 256 << 10;
    private static final int MOST_ROWS = 2048;
    private static final int MOST_SCANS = 8;
    private static final Version AS_A_STANDBY = new Version(Generations.start(1), 0);
    private static final Version LAST = new Version(Long.MAX_VALUE, Long.MAX_VALUE);

    /** An empty credential or table stands for all. */
    public record Query(
            Version after, long sinceMillis, boolean actionsOnly, String credential, String table, int limit) {
        public boolean wants(AuditEntry entry) {
            return (credential.isEmpty() || credential.equals(entry.credential()))
                    && (table.isEmpty() || entry.concerns(table))
                    && (sinceMillis == 0 || Instant.parse(entry.time()).toEpochMilli() >= sinceMillis);
        }

        public Query continued(Page page) {
            return after(Version.parse(page.next()));
        }

        public Query after(Version version) {
            return new Query(version, sinceMillis, actionsOnly, credential, table, limit);
        }
    }

    /**
     * @param next the version after which to go on, now or later
     * @param commitsAfter of earlier commits, only the administrative ones are still known
     */
    public record Page(List<AuditEntry> entries, String next, boolean more, String commitsAfter) {}

    private final Store store;
    private final DiskState disk;
    private final ChangeLog log;
    private final SiteRecord site;
    private final Query query;
    private final Version logStart;
    private final List<AuditEntry> entries = new ArrayList<>();

    public AuditReads(Store store, DiskState disk, long clusterId, Query query) {
        this.site = disk.site(clusterId);
        this.store = store;
        this.disk = disk;
        this.log = disk.changeLog();
        this.query = query;
        this.logStart = log.start();
    }

    /** @param head the store has the change log up to here */
    public CompletableFuture<Page> read(Version head) {
        if (!disk.isLoaded()) {
            throw ErrorCode.UNAVAILABLE.failure(NOT_LOADED);
        } else if (isBehindTheReader()) {
            return CompletableFuture.completedFuture(pageTo(query.after, false));
        } else if (query.actionsOnly || !log.hasBegun()) {
            return readNotes(LAST);
        }
        Version from = Collections.max(List.of(logStart, query.after));
        return (query.sinceMillis == 0 ? CompletableFuture.completedFuture(from) : findTime(from, head))
                .thenCompose(start -> query.after.compareTo(start) < 0 ? readNotes(start) : readCommits(head));
    }

    /** The reader keeps the primary's version until then, since one of this site's would not say what it has had. */
    private boolean isBehindTheReader() {
        return !site.phase().hasOwnTables()
                && !Generations.isStandby(query.after.epoch())
                && site.progress().position().version().compareTo(query.after) < 0;
    }

    /** Before it first became a standby, a site had the same versions as its primary. So no page ends at one of those. */
    private boolean passesForThePrimarys(Version own) {
        return site.sharedId() != site.siteId() && Generations.of(own.epoch()) == 0;
    }

    private CompletableFuture<Page> readNotes(Version until) {
        return readNotes(query.after, until, 1);
    }

    private CompletableFuture<Page> readNotes(Version after, Version until, int scans) {
        CompletableFuture<Store.Page> found = new CompletableFuture<>();
        store.scan(
                Keys.successor(AuditTrail.storeKey(after)),
                Keys.successor(AuditTrail.storeKey(until)),
                MOST_ROWS,
                PAGE_BYTES,
                found::complete);
        return found.thenCompose(page -> {
            Version reached = after;
            for (StoredRow row : page.rows()) {
                if (entries.size() >= query.limit && !passesForThePrimarys(reached)) {
                    return CompletableFuture.completedFuture(pageTo(reached, true));
                }
                reached = Version.fromBytes(DiskKeys.keyOf(row.key()));
                add(AuditEntry.ofNotes(reached, row.value()));
            }
            if (passesForThePrimarys(reached) && Generations.of(disk.epoch()) > 0) {
                if (page.more() && scans == MOST_SCANS) {
                    throw ErrorCode.TOO_LARGE.failure("this site has too many entries from before it became a standby"
                            + " for one page. Read the later ones after version " + AS_A_STANDBY);
                } else if (page.more()) {
                    return readNotes(reached, until, scans + 1);
                }
                reached = AS_A_STANDBY;
            }
            return CompletableFuture.completedFuture(
                    page.more() || until.equals(LAST) ? pageTo(reached, page.more()) : pageTo(until, true));
        });
    }

    private CompletableFuture<Page> readCommits(Version head) {
        if (query.after.compareTo(head) >= 0) {
            return CompletableFuture.completedFuture(pageTo(query.after, false));
        }
        return slice(query.after, head, _ -> true, PAGE_BYTES).thenApply(slice -> {
            Version reached = query.after;
            for (RedoRecord record : slice.records()) {
                if (entries.size() >= query.limit) {
                    return pageTo(reached, true);
                }
                Version version = record.commit().version();
                reached = version;
                add(AuditEntry.ofCommit(record, id -> disk.tableOfCommit(version, id)));
            }
            return pageTo(slice.through(), slice.through().compareTo(head) < 0);
        });
    }

    private void add(List<AuditEntry> found) {
        found.stream()
                .map(entry -> isGivenUp(entry) ? entry.discarded() : entry)
                .filter(query::wants)
                .forEach(entries::add);
    }

    private boolean isGivenUp(AuditEntry entry) {
        return disk.siteMarks().isDiscarded(Version.parse(entry.version()))
                || disk.siteMarks().lost().stream().anyMatch(entry::isAmong);
    }

    private Page pageTo(Version next, boolean more) {
        return new Page(entries, next.toString(), more, logStart.toString());
    }

    /** The version after which the commits of the wanted time begin, by bisection. The first look ends it on every later page. */
    private CompletableFuture<Version> findTime(Version low, Version high) {
        return earlyCommitAfter(low, high).thenCompose(early -> early.equals(low) ? done(low) : bisect(early, high));
    }

    /** @param high the next commit is not too early */
    private CompletableFuture<Version> bisect(Version low, Version high) {
        if (low.compareTo(high) >= 0) {
            return done(low);
        }
        BigInteger sum = new BigInteger(low.toBytes())
                .add(new BigInteger(high.toBytes()))
                .shiftRight(1);
        // No position has its highest bit set.
        Version middle = new Version(
                sum.shiftRight(Long.SIZE).longValue(), sum.longValue() < 0 ? Long.MAX_VALUE : sum.longValue());
        return earlyCommitAfter(middle, high)
                .thenCompose(early -> early.equals(middle) ? bisect(low, middle) : bisect(early, high));
    }

    /** The next commit if it is from before the wanted time, and otherwise the version that was given. */
    private CompletableFuture<Version> earlyCommitAfter(Version after, Version until) {
        return slice(after, until, _ -> false, 1).thenCompose(slice -> {
            if (!slice.commits().isEmpty()) {
                LoggedCommit next = slice.commits().getFirst();
                return done(next.position().timeMillis() < query.sinceMillis ? next.version() : after);
            }
            Version end = slice.through();
            return end.compareTo(until) >= 0
                    ? done(after)
                    : earlyCommitAfter(end, until).thenApply(early -> early.equals(end) ? after : early);
        });
    }

    private CompletableFuture<ChangeLogSlice> slice(Version after, Version until, IntPredicate tables, int bytes) {
        CompletableFuture<ChangeLogSlice> found = new CompletableFuture<>();
        checkStillReaches(after);
        ChangeLogSlice.read(store, log, after, until, tables, bytes, found::complete);
        return found.thenApply(slice -> {
            checkStillReaches(after);
            return slice;
        });
    }

    private void checkStillReaches(Version after) {
        if (!log.equals(disk.changeLog()) || !log.reaches(after)) {
            throw ErrorCode.UNAVAILABLE.failure("the change log was cut during the read");
        }
    }

    private static CompletableFuture<Version> done(Version version) {
        return CompletableFuture.completedFuture(version);
    }
}
