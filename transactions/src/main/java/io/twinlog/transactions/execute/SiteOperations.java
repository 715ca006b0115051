package io.twinlog.transactions.execute;

import io.twinlog.ports.Access;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.site.Holder;
import io.twinlog.transactions.site.LinkNews;
import io.twinlog.transactions.site.SiteRequest;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.AuditWords;
import io.twinlog.transactions.state.SiteMarks;
import io.twinlog.transactions.state.SiteProgress;
import io.twinlog.transactions.state.SiteRecord;
import io.twinlog.transactions.state.SiteRecord.Phase;
import io.twinlog.transactions.state.TableRef;
import io.twinlog.transactions.state.TrimmedEnds;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Runs a {@link SiteRequest}. Each that writes locks the site's record, and commits the next one with whatever else it changes. */
public final class SiteOperations implements Operation {
    private final SiteRequest request;
    private final Access caller;
    private final LongSupplier wallMillis;
    private final LinkNews news;
    private final Function<AuditWords, AuditNote> noter;

    public SiteOperations(
            SiteRequest request,
            Access caller,
            LongSupplier wallMillis,
            LinkNews news,
            Function<AuditWords, AuditNote> noter) {
        this.request = request;
        this.caller = caller;
        this.wallMillis = wallMillis;
        this.news = news;
        this.noter = noter;
    }

    /** For a standby's stale read, which must not see half a copy. */
    public static Operation onceWhole(Operation read) {
        return (workspace, result) -> {
            if (!recordIn(workspace, false).phase().isWhole()) {
                throw ErrorCode.UNAVAILABLE.failure("this standby is still copying the primary's tables");
            }
            read.run(workspace, result);
        };
    }

    /** A primary that was promoted with a standby's hold must keep it. From feature level 8, {@link #beginEpoch} does that too. */
    public static Operation keepHold() {
        return (workspace, _) -> keepHold(workspace, recordIn(workspace.withLocks(), true));
    }

    private static void keepHold(Workspace workspace, SiteRecord record) {
        if (record.phase() == Phase.PRIMARY && record.epoch() <= workspace.state.epoch()) {
            SiteTables.keepOwnHold(workspace.withLocks());
        }
    }

    /** A paired primary notes the first epoch in which it serves. In any later one it asks the link, as a revocation does. */
    public static Operation beginEpoch() {
        return (workspace, _) -> {
            SiteRecord record = recordIn(workspace.withLocks(), true);
            long epoch = workspace.state.epoch();
            boolean isFirst = record.marks().confirmedEpoch() == 0 && record.epoch() <= epoch;
            keepHold(workspace, record);
            if (record.awaitsOtherIn(epoch)) {
                store(workspace.withLocks(), record.with(record.revocations().askedAgain()));
            } else if (isFirst && record.phase() == Phase.PRIMARY) {
                store(workspace.withLocks(), record.confirmedIn(epoch));
            }
        };
    }

    /** The row is locked already. It must not count against the limits, which the primary's commit beside it may have used up. */
    private static void store(LockingWorkspace workspace, SiteRecord record) {
        boolean hasMarks = workspace.state.hasReached(FeatureLevel.RELEASE_0_9);
        workspace.repeat(TableRef.SITE, SiteRecord.key(), (hasMarks ? record : record.with(SiteMarks.NONE)).encode());
    }

    private static SiteRecord recordIn(Workspace workspace, boolean forWrite) {
        byte[] row = workspace.get(TableRef.SITE, SiteRecord.key(), forWrite);
        return SiteRecord.inEffect(
                row == null ? null : SiteRecord.decode(row), workspace.state.clusterId(), workspace.state.epoch());
    }

    @Override
    public void run(Workspace workspace, ByteSink result) {
        if (!workspace.state.hasReached(FeatureLevel.RELEASE_0_8)) {
            throw ErrorCode.BAD_REQUEST.failure("a standby needs feature level 7 at both sites");
        } else if (request.needsLevel8() && !workspace.state.hasReached(FeatureLevel.RELEASE_0_9)) {
            throw SiteRequest.levelTooLow();
        } else if (request instanceof SiteRequest.ReadLost read) {
            TrimmedEnds trimmed = recordIn(workspace, false).marks().trimmed();
            TrailRows.lostAmong(workspace, read.copiedThrough(), trimmed).write(result);
        } else if (request instanceof SiteRequest.TrimTrail trim) {
            trim(workspace.withLocks(), trim).write(result);
        } else if (request instanceof SiteRequest.ReadSchema) {
            workspace.schema().write(result);
        } else if (request instanceof SiteRequest.ReadRows read) {
            SiteTables.readRows(workspace, read.cursor()).write(result);
        } else if (request instanceof SiteRequest.ReadHolders) {
            result.writeList(CredentialHolders.listIn(workspace), Holder::write);
        } else {
            SiteRecord record = request.writes() ? write(workspace.withLocks()) : recordIn(workspace, false);
            SiteView.write(
                    record,
                    wallMillis.getAsLong(),
                    workspace.schema().tables().size(),
                    !caller.principal().isEmpty(),
                    news.lagMillis(record),
                    caller.isRoot(),
                    result);
        }
    }

    /** The record's lock makes such commits take turns. Each notes how far it got, so its note outlasts all that it deletes. */
    private Version trim(LockingWorkspace workspace, SiteRequest.TrimTrail trim) {
        SiteRecord record = recordIn(workspace, true);
        List<StoredRow> deleted = TrailRows.trim(workspace, trim.through(), trim.goesOn());
        if (record.wasEverPaired() && !deleted.isEmpty()) {
            SiteMarks marks = record.marks();
            store(workspace, record.with(marks.with(TrailRows.endsAfter(marks.trimmed(), deleted))));
        }
        Version reached = deleted.isEmpty() ? Version.ZERO : TrailRows.versionOf(deleted.getLast());
        workspace.note(
                reached.equals(Version.ZERO)
                        ? List.of()
                        : List.of(noter.apply(new SiteRequest.TrimTrail(reached, false).words())));
        return reached;
    }

    private SiteRecord write(LockingWorkspace workspace) {
        SiteRecord record = recordIn(workspace, true);
        long epoch = workspace.state.epoch();
        if (record.epoch() > epoch) {
            throw ErrorCode.UNAVAILABLE.failure("this site is changing its role");
        }
        SiteRecord next = switch (request) {
            case SiteRequest.Pair pair -> pair(record, pair).confirmedIn(epoch);
            case SiteRequest.Enlist enlist -> enlist(workspace, record, enlist);
            case SiteRequest.Follow follow -> follow(workspace, record, follow);
            case SiteRequest.Fence _ ->
                record.phase() == Phase.PRIMARY
                        ? record.turning(Phase.FENCED, start(Generations.of(epoch) + 1), SiteProgress.NONE)
                        : record;
            case SiteRequest.Promote promote ->
                record.phase() == Phase.PRIMARY ? goOn(record, promote, epoch) : promote(record, promote, epoch);
            case SiteRequest.Unpair _ -> unpair(record);
            case SiteRequest.AskStandby _ ->
                record.phase() == Phase.PRIMARY && record.otherId() != 0
                        ? record.with(record.revocations().askedAgain())
                        : record;
            case SiteRequest.Answer answer ->
                (record.awaitsOtherIn(epoch) ? record.confirmedIn(epoch) : record)
                        .with(record.revocations().answered(answer.question(), answer.silentNodes()));
            case SiteRequest.ForgetHolders forget -> forget(workspace, record, forget.holders());
            default -> throw new IllegalStateException(request + " writes nothing");
        };
        if (next.serial() != record.serial()) {
            store(workspace, next);
            workspace.note(
                    switch (request) {
                        case SiteRequest.Follow follow -> follow.notes();
                        case SiteRequest.AskStandby _, SiteRequest.Answer _ -> List.of();
                        default -> List.of(noter.apply(request.words()));
                    });
        }
        return next;
    }

    private static long start(long generation) {
        if (generation > Generations.LAST) {
            throw ErrorCode.TOO_LARGE.failure("the sites have switched as often as their epochs allow");
        }
        return Generations.start(generation);
    }

    private static SiteRecord pair(SiteRecord record, SiteRequest.Pair pair) {
        if (record.phase() != Phase.PRIMARY) {
            throw ErrorCode.BAD_REQUEST.failure("only a primary can have a standby");
        } else if (record.otherId() != 0 && record.otherId() != pair.standbyId()) {
            throw ErrorCode.BAD_REQUEST.failure(
                    ("the primary is paired with the site %016x, which would keep its tokens and get no revocation."
                                    + " Once that is stopped for good, run at the primary: twinlog standby forget")
                            .formatted(record.otherId()));
        }
        return record.pairedWith(pair.standbyId(), pair.standbyEpoch(), record.sharedId());
    }

    private static SiteRecord unpair(SiteRecord record) {
        if (record.phase() != Phase.PRIMARY) {
            throw ErrorCode.BAD_REQUEST.failure("only a primary can forget the other site");
        }
        return record.otherId() == 0 ? record : record.unpaired();
    }

    /** The record stays as it is, so that the link goes on. */
    private SiteRecord forget(LockingWorkspace workspace, SiteRecord record, List<Holder> holders) {
        for (Holder holder : holders) {
            byte[] key = CredentialHolders.key(record.siteId(), holder.name(), holder.address());
            CredentialHolders.set(key, false).run(workspace, new ByteSink());
        }
        workspace.note(List.of(noter.apply(request.words())));
        return record;
    }

    /** The primary's tables come with their own IDs, which this site may have used. So it resets even if it is a standby already. */
    private static SiteRecord enlist(LockingWorkspace workspace, SiteRecord record, SiteRequest.Enlist enlist) {
        checkProviso(workspace, record, enlist.proviso());
        SiteTables.dropAll(workspace);
        long epoch = workspace.state.epoch();
        Version shared = enlist.proviso().lastShared();
        SiteMarks marks =
                shared == null ? record.marks() : record.marks().discarding(shared, new Version(epoch, Long.MAX_VALUE));
        long generation = Generations.of(Math.max(epoch, enlist.primaryEpoch())) | 1;
        return record.pairedWith(enlist.primaryId(), 0, enlist.sharedId())
                .turning(Phase.EMPTY, Math.max(epoch + 1, start(generation)), SiteProgress.NONE)
                .with(marks.losing(enlist.proviso().lost()));
    }

    private static void checkProviso(LockingWorkspace workspace, SiteRecord record, SiteRequest.Proviso proviso) {
        if (!proviso.mayBeWhole() && record.phase().isWhole()) {
            throw ErrorCode.CONDITION_FAILED.failure("another link has finished the copy");
        }
        workspace.lockTable(TableRef.CATALOG, true);
        proviso.check(workspace.schema(), proviso.seats().isEmpty() ? List.of() : CredentialHolders.listIn(workspace));
    }

    private static SiteRecord follow(LockingWorkspace workspace, SiteRecord record, SiteRequest.Follow follow) {
        SiteRecord next = follow.next();
        if (record.phase() == Phase.PRIMARY
                || next.siteId() != record.siteId()
                || next.serial() != record.serial() + 1) {
            throw ErrorCode.CONDITION_FAILED.failure("the site's record has changed since the link read it");
        } else if (next.phase() == Phase.PRIMARY
                || !Generations.isStandby(Math.max(next.epoch(), workspace.state.epoch()))
                || Generations.of(next.epoch()) > Generations.LAST) {
            throw ErrorCode.BAD_REQUEST.failure("a link cannot promote a site");
        }
        if (next.progress().currentAtMillis() != record.progress().currentAtMillis()
                && next.epoch() == record.epoch()) {
            SiteTables.endOwnHold(workspace);
        }
        SiteTables.repeat(workspace, follow.rows(), follow.change());
        return next.with(record.marks().forcedAt(next.marks().forcedEpoch()));
    }

    private static SiteRecord goOn(SiteRecord primary, SiteRequest.Promote promote, long epoch) {
        if (!primary.awaitsOtherIn(epoch)) {
            return primary;
        } else if (!promote.isForced() || primary.wasForcedBackUnheard()) {
            throw ErrorCode.UNAVAILABLE.failure(primary.waitIn(epoch));
        }
        return primary.confirmedIn(epoch);
    }

    private static SiteRecord asPrimary(SiteRecord record, long generation, SiteProgress progress) {
        long epoch = start(generation);
        long confirmed =
                record.phase() == Phase.FENCED ? Math.max(1, record.marks().confirmedEpoch()) : 0;
        return record.turning(Phase.PRIMARY, epoch, progress)
                .with(record.marks().confirmedIn(confirmed).forcedAt(progress.isDrained() ? 0 : epoch));
    }

    private SiteRecord promote(SiteRecord record, SiteRequest.Promote promote, long epoch) {
        if (!record.phase().isWhole()) {
            throw ErrorCode.BAD_REQUEST.failure("this standby has no whole copy of the tables yet");
        }
        long above = Generations.of(Generations.raise(epoch, promote.epochAbove()));
        if (record.phase() == Phase.FENCED) {
            if (!promote.isForced()) {
                throw ErrorCode.BAD_REQUEST.failure(
                        "this site is fenced and follows no other, which may be the primary now. Only force can promote it");
            }
            // The other site may have been promoted since, to the generation after its own.
            long skipped = Math.max(above, Generations.of(record.otherEpoch()) | 1) + 2;
            return asPrimary(record, skipped + 1, SiteProgress.NONE);
        }
        SiteProgress progress = record.progress();
        boolean isDrained = news.isDrainedSince(promote.givenMillis(), record);
        if (!isDrained && !promote.isForced()) {
            throw ErrorCode.UNAVAILABLE.failure(
                    "the primary is not known to be fenced, or the link has yet to bring its last commits");
        } else if (!isDrained && !news.hasFallenSilent(record)) {
            throw ErrorCode.UNAVAILABLE.failure("the primary still answers the link, or did within the last "
                    + Math.ceilDiv(news.silenceMillis(), 1000) + " s. Fence it, or switch as planned");
        }
        return asPrimary(record, above + 1, progress.currentAt(progress.currentAtMillis(), 0, isDrained));
    }
}
