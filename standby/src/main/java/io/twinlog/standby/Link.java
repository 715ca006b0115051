package io.twinlog.standby;

import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.transactions.site.SiteRequest;
import io.twinlog.transactions.site.SiteRequest.Proviso;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.LastWrites;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.SiteProgress;
import io.twinlog.transactions.state.SiteRecord;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Keeps whichever of two sites is the standby following the other, and fences a primary that has been replaced. It keeps nothing
 * of its own, so it can be ended at any time, and several may run at once.
 */
public final class Link {
    static final String NOT_PAIRED = "the two sites are not paired. Run: twinlog standby start";
    static final String UNEQUAL_ACCESS =
            "one site has credentials and the other has none. Give --root-hash to both or to neither";

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(500);
    private static final Duration BETWEEN_REPORTS = Duration.ofSeconds(5);

    private final Site one;
    private final Site other;
    private final Nodes nodes;
    private final RevocationRelay revocations;
    private final Consumer<String> news;
    private final CompletableFuture<Void> ended = new CompletableFuture<>();
    private volatile String told = "";
    private final AtomicInteger failures = new AtomicInteger();
    private volatile long nextReportNanos;
    /** Of the standby's record, when this link last saw or wrote it. Negative before that. */
    private volatile long knownSerial = -1;

    /** @param news is told what the link does or waits for, whenever that changes */
    public Link(Site one, Site other, Nodes nodes, Consumer<String> news) {
        this.one = one;
        this.other = other;
        this.nodes = nodes;
        revocations = new RevocationRelay(nodes);
        this.news = news;
        nextReportNanos = one.nowNanos();
    }

    /** It ends when a client is closed, and fails with an error that waiting would not cure. */
    public CompletableFuture<Void> run() {
        step();
        return ended;
    }

    private void step() {
        if (one.db().isClosed() || other.db().isClosed()) {
            ended.complete(null);
            return;
        }
        var _ = Sites.withViews(one, other, this::decide).whenComplete((_, error) -> {
            if (error == null || mayPass(TwinlogException.unwrap(error))) {
                one.db().threads().backOff(error == null ? 0 : failures.incrementAndGet(), this::step);
            } else {
                ended.completeExceptionally(TwinlogException.unwrap(error));
            }
        });
    }

    private boolean mayPass(Throwable error) {
        ErrorCode code = codeOf(error);
        boolean isOvertaken = code == ErrorCode.CONDITION_FAILED || code == ErrorCode.WRONG_EPOCH;
        if (!isOvertaken) {
            tell("The link waits: " + error.getMessage());
        }
        // A site that restarts, or takes its first copy, may refuse a token for a while.
        return isOvertaken
                || code.retryable()
                || code == ErrorCode.UNKNOWN_OUTCOME
                || (code == ErrorCode.UNAUTHENTICATED && knownSerial >= 0);
    }

    static ErrorCode codeOf(Throwable error) {
        return switch (TwinlogException.unwrap(error)) {
            case Failure own -> own.code();
            case TwinlogException answer -> answer.code();
            default -> ErrorCode.INTERNAL;
        };
    }

    private void tell(String text) {
        if (!text.equals(told)) {
            told = text;
            news.accept(text);
        }
    }

    private CompletableFuture<?> await(String what) {
        tell(what);
        return one.pause(BETWEEN_LOOKS.toNanos());
    }

    private static String name(SiteView view) {
        return "%016x".formatted(view.record().siteId());
    }

    static boolean mayFeed(SiteView source, SiteView standby) {
        return source.isPairedWith(standby) && source.record().phase().hasOwnTables();
    }

    static boolean outranks(SiteView standby, SiteView source) {
        return standby.generation() >= (source.generation() | 1);
    }

    private CompletableFuture<?> decide(SiteView ones, SiteView others) {
        if (ones.record().siteId() == others.record().siteId()) {
            throw ErrorCode.BAD_REQUEST.failure("both lists of addresses lead to the same site");
        } else if (ones.isTurning() || others.isTurning()) {
            return one.pause(BETWEEN_LOOKS.dividedBy(10).toNanos());
        } else if (isReplaced(ones, others)) {
            return fence(one, ones, others);
        } else if (isReplaced(others, ones)) {
            return fence(other, others, ones);
        } else if (!ones.isPairedWith(others)) {
            return await("The link waits: " + NOT_PAIRED);
        } else if (ones.hasCredentials() != others.hasCredentials()) {
            return await("The link waits: " + UNEQUAL_ACCESS);
        }
        return rank(ones) > rank(others) ? decide(one, ones, other, others) : decide(other, others, one, ones);
    }

    /**
     * The successor may have another standby by now, and the site may have disks from before the pairing. But a standby that was
     * forgotten fences nobody.
     */
    private static boolean isReplaced(SiteView site, SiteView successor) {
        return site.is(Phase.PRIMARY)
                && (site.record().otherId() == successor.record().siteId()
                        || !site.record().wasEverPaired())
                && successor.supersedes(site);
    }

    private CompletableFuture<?> fence(Site old, SiteView own, SiteView successor) {
        String why = successor.is(Phase.PRIMARY)
                ? " has taken over"
                : " has known a later primary. Promote that site with --force, or this one with --force --epoch-above "
                        + successor.epoch();
        tell("Fencing " + name(own) + ", since " + name(successor) + why);
        return old.asIn(own).order(new SiteRequest.Fence());
    }

    private static int rank(SiteView view) {
        return view.is(Phase.PRIMARY) ? 2 : view.is(Phase.FENCED) ? 1 : 0;
    }

    private CompletableFuture<?> decide(Site primary, SiteView source, Site standby, SiteView own) {
        if (own.is(Phase.PRIMARY)) {
            return await("Both sites are primaries, and neither outranks the other. Fence one");
        } else if (!source.is(Phase.PRIMARY) && (own.is(Phase.FENCED) || !mayFeed(source, own))) {
            return await("Neither site is the primary. Promote one");
        } else if (source.awaitsOther() && (own.is(Phase.FENCED) || outranks(own, source))) {
            return confirm(primary, source, standby);
        } else if (own.is(Phase.FENCED)) {
            return rejoin(standby, own, source);
        } else if (!outranks(own, source)) {
            return outrank(standby, own, source);
        } else if (own.is(Phase.EMPTY)) {
            return own.tables() > 0
                    ? Sites.enlist(standby, own, source, Proviso.STILL_COPYING)
                    : beginCopy(primary, source, standby, own);
        }
        boolean isAnotherAtWork =
                knownSerial >= 0 && knownSerial != own.record().serial();
        knownSerial = own.record().serial();
        return isAnotherAtWork ? one.pause(BETWEEN_LOOKS.toNanos()) : pump(primary, source, standby, own);
    }

    /** The look must come after the primary's reset. If that finds a later primary, the next step fences this one. */
    private CompletableFuture<?> confirm(Site primary, SiteView source, Site standby) {
        return standby.look()
                .thenCompose(own -> own.is(Phase.PRIMARY) || own.supersedes(source)
                        ? one.pause(BETWEEN_LOOKS.toNanos())
                        : primary.asIn(source)
                                .ask(new SiteRequest.Answer(0, ""))
                                .thenApply(_ -> true));
    }

    /** A standby takes nothing from a primary until it has a later generation, so that its promotion outranks that one. */
    private CompletableFuture<?> outrank(Site standby, SiteView own, SiteView source) {
        SiteRecord record = own.record();
        return write(
                standby,
                own,
                new SiteRequest.Follow(record.turning(record.phase(), epochAbove(source), record.progress())));
    }

    private static long epochAbove(SiteView source) {
        return Generations.start(source.generation() | 1);
    }

    private CompletableFuture<?> write(Site standby, SiteView own, SiteRequest.Follow step) {
        return standby.asIn(own)
                .order(step)
                .thenAccept(view -> knownSerial = view.record().serial());
    }

    /** An old site that has nothing of its own still has the last tables that both had. */
    private CompletableFuture<?> rejoin(Site old, SiteView own, SiteView successor) {
        return CompletableFuture.completedFuture(old)
                .thenCompose(_ -> ExtraCommits.of(old, own, successor))
                .thenCompose(extra -> extra.exist()
                        .thenCompose(exist -> exist
                                ? stop(
                                                old,
                                                own,
                                                "it has commits that the primary lacks. See them with: twinlog standby export")
                                        .thenApply(_ -> true)
                                : followFromShared(old, own, successor, extra).thenApply(_ -> true)))
                .exceptionallyCompose(error -> TwinlogException.unwrap(error) instanceof Failure unknown
                                && unknown.code() == ErrorCode.CONDITION_FAILED
                        ? stop(old, own, String.valueOf(unknown.getMessage())).thenApply(_ -> true)
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<?> followFromShared(Site old, SiteView own, SiteView successor, ExtraCommits extra) {
        SiteProgress start =
                SiteProgress.at(ExtraCommits.lastShared(own, successor).inSuccessor());
        SiteRecord next = own.record().turning(Phase.FOLLOWING, epochAbove(successor), start);
        return write(old, own, new SiteRequest.Follow(next, extra.rowsToFollowIn(next.epoch()), null, List.of()));
    }

    /** A new copy would destroy the only other one, and perhaps commits that the primary has lost. So it is the operator's to order. */
    private CompletableFuture<?> stop(Site standby, SiteView own, String why) {
        return report(
                standby,
                own,
                why + ". To give up its tables and copy the primary's, run: twinlog standby start --discard");
    }

    private CompletableFuture<?> report(Site standby, SiteView own, String problem) {
        CompletableFuture<?> noted = problem.equals(own.record().problem())
                ? CompletableFuture.completedFuture(true)
                : write(standby, own, new SiteRequest.Follow(own.record().withProblem(problem)));
        return noted.thenCompose(_ -> await("The site " + name(own) + " cannot follow: " + problem));
    }

    /** The schema is read after the position. The edits between the two are known by their revisions, and are not made again. */
    private CompletableFuture<?> beginCopy(Site primary, SiteView source, Site standby, SiteView own) {
        return nodes.keepChangesAfter(primary.db(), source.version())
                .thenCompose(_ -> primary.changes(source.version(), source.version()))
                .thenCompose(page -> primary.asIn(source)
                        .schema()
                        .thenCompose(schema -> write(standby, own, firstStep(own.record(), page.head(), schema))));
    }

    private static SiteRequest.Follow firstStep(SiteRecord record, ChangePosition position, Schema schema) {
        SiteProgress progress = new SiteProgress(
                position,
                schema.revision(),
                DiskKeys.tableStart(0),
                position.expiryMillis(),
                0,
                false,
                LastWrites.by(position.version()));
        return new SiteRequest.Follow(
                record.turning(Phase.COPYING, record.epoch(), progress),
                List.of(),
                new SchemaChange.Edit(SchemaEdit.between(Schema.EMPTY, schema), ""),
                List.of());
    }

    private CompletableFuture<?> pump(Site primary, SiteView source, Site standby, SiteView own) {
        int failed = failures.get();
        Pump pump = new Pump(
                primary.patientAfter(failed), standby.patientAfter(failed), own, (theirs, written, hasAllCommits) -> {
                    onWritten(primary, theirs, standby, written);
                    if (hasAllCommits && theirs.is(Phase.PRIMARY)) {
                        revocations.onCaughtUp(primary, theirs, standby, written);
                    }
                });
        return pump.run()
                .whenComplete(
                        (_, _) -> knownSerial = pump.lastWritten().record().serial())
                .thenCompose(end -> {
                    SiteView last = pump.lastWritten();
                    if (end == Pump.End.ROLE_CHANGED) {
                        return CompletableFuture.completedFuture(true);
                    }
                    String gap = "the primary's change log does not have the commits that follow version "
                            + last.record().progress().position().version();
                    return (last.is(Phase.COPYING) ? copyAgain(standby, last, source, gap) : stop(standby, last, gap))
                            .thenApply(_ -> true);
                })
                .exceptionallyCompose(error -> codeOf(error) == ErrorCode.TOO_LARGE
                        ? report(
                                        standby,
                                        pump.lastWritten(),
                                        String.valueOf(
                                                TwinlogException.unwrap(error).getMessage()))
                                .thenCompose(_ -> one.pause(BETWEEN_REPORTS.toNanos()))
                        : CompletableFuture.failedFuture(error));
    }

    private CompletableFuture<?> copyAgain(Site standby, SiteView own, SiteView source, String why) {
        return await("The copy begins again: " + why)
                .thenCompose(_ -> Sites.enlist(standby, own, source, Proviso.STILL_COPYING));
    }

    /** The standby keeps its own changes too, since the other site will need them from the moment of a switch. */
    private void onWritten(Site primary, SiteView source, Site standby, SiteView own) {
        failures.set(0);
        tell("The site " + name(own) + (own.is(Phase.FOLLOWING) ? " follows " : " copies ") + name(source));
        if (one.nowNanos() - nextReportNanos >= 0) {
            nextReportNanos = one.nowNanos() + BETWEEN_REPORTS.toNanos();
            // If one is lost, the next makes up for it.
            var _ = nodes.keepChangesAfter(
                    primary.db(), own.record().progress().position().version());
            var _ = nodes.keepChangesAfter(standby.db(), own.version());
        }
    }
}
