package io.twinlog.standby;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Generations;
import io.twinlog.transactions.site.SiteRequest;
import io.twinlog.transactions.site.SiteRequest.Proviso;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.site.TableRows;
import io.twinlog.transactions.state.CredentialChanges;
import io.twinlog.transactions.state.CredentialHold;
import io.twinlog.transactions.state.LostCopies;
import io.twinlog.transactions.state.SiteRecord;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The operator's orders that need both sites. Each is safe to repeat. */
public final class Sites {
    private Sites() {}

    static <T> CompletableFuture<T> withViews(
            Site one, Site other, BiFunction<SiteView, SiteView, CompletableFuture<T>> step) {
        CompletableFuture<SiteView> others = other.look();
        return one.look().thenCompose(ones -> others.thenCompose(view -> step.apply(ones, view)));
    }

    /** Fails as {@link #start} would, and changes nothing. */
    public static CompletableFuture<?> checkStart(Site standby, Site primary, boolean discards) {
        return withViews(standby, primary, (own, theirs) -> provisoFor(standby, own, primary, theirs, discards));
    }

    /**
     * Makes a site the empty standby of a primary. A {@link Link} then fills it.
     *
     * @param discards whether it may have tables, which are dropped
     */
    public static CompletableFuture<SiteView> start(Site standby, Site primary, boolean discards) {
        return withViews(
                standby,
                primary,
                (own, theirs) -> provisoFor(standby, own, primary, theirs, discards)
                        .thenCompose(proviso -> proviso.isEmpty()
                                ? pairAgain(standby, own, primary, theirs)
                                : outrankIfGivenUp(standby, own, theirs)
                                        .thenCompose(ready ->
                                                pairAndEnlist(standby, ready, primary, theirs, proviso.get()))));
    }

    /** Empty if it is the standby already. */
    private static CompletableFuture<Optional<Proviso>> provisoFor(
            Site standby, SiteView own, Site primary, SiteView theirs, boolean discards) {
        checkMayFollow(own, theirs);
        if (isGivenUp(own, theirs) && !own.isForRoot()) {
            throw ErrorCode.FORBIDDEN.failure(
                    "a standby that was given up takes only the root token until it has caught up, so give that one");
        }
        if (!discards
                && own.record().otherId() == theirs.record().siteId()
                && !own.record().phase().hasOwnTables()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return lostCopies(own, primary, theirs).thenCompose(lost -> {
            Proviso proviso =
                    new Proviso(discards, true, standby.db().seats(), ExtraCommits.lostAfter(own, theirs), lost);
            return standby.schema().thenCombine(standby.holders(), (schema, holders) -> {
                proviso.check(schema, holders);
                return Optional.of(proviso);
            });
        });
    }

    private static CompletableFuture<LostCopies> lostCopies(SiteView own, Site primary, SiteView theirs) {
        boolean hasCopies = own.record().otherId() == theirs.record().siteId()
                && !own.record().phase().hasOwnTables()
                && primary.isAtLevel8();
        return hasCopies
                ? primary.lostAmong(own.record().progress().position().version())
                : CompletableFuture.completedFuture(LostCopies.NONE);
    }

    /** A standby that was given up goes on from where it was, if the primary's change log still reaches there. */
    private static CompletableFuture<SiteView> pairAgain(Site standby, SiteView own, Site primary, SiteView theirs) {
        return own.isPairedWith(theirs)
                ? CompletableFuture.completedFuture(own)
                : outrankAndHold(standby, own, theirs)
                        .thenCompose(ready -> pair(ready, primary, theirs).thenApply(_ -> ready));
    }

    /** The order may be cut short once the primary is paired. The standby then still has its tables, and can be promoted. */
    private static CompletableFuture<SiteView> outrankIfGivenUp(Site standby, SiteView own, SiteView theirs) {
        return own.is(Phase.FOLLOWING) && isGivenUp(own, theirs)
                ? outrankAndHold(standby, own, theirs)
                : CompletableFuture.completedFuture(own);
    }

    private static boolean isGivenUp(SiteView standby, SiteView primary) {
        return !standby.record().phase().hasOwnTables()
                && standby.record().sharedId() == primary.record().sharedId()
                && !standby.isPairedWith(primary);
    }

    /** The primary may have changed its generation or revoked a token meanwhile, and can be lost before a link has brought that. */
    private static CompletableFuture<SiteView> outrankAndHold(Site standby, SiteView own, SiteView theirs) {
        long epoch = Math.max(own.epoch() + 1, Generations.start(theirs.generation() | 1));
        SiteRecord next =
                own.record().turning(own.record().phase(), epoch, own.record().progress());
        byte[] hold = CredentialHold.ofStandby(epoch, List.of());
        return standby.schema().thenCompose(schema -> {
            List<TableRows> rows = schema.find(CredentialChanges.TABLE).stream()
                    .map(table -> new TableRows(table.id(), hold))
                    .toList();
            return standby.asIn(own).order(new SiteRequest.Follow(next, rows, null, List.of()));
        });
    }

    private static CompletableFuture<SiteView> pair(SiteView own, Site primary, SiteView theirs) {
        long standbyEpoch = Generations.start(Math.max(own.generation(), theirs.generation()) | 1);
        return primary.asIn(theirs).ask(new SiteRequest.Pair(own.record().siteId(), standbyEpoch));
    }

    /** If the site refuses after all, the primary is not left to wait for it. */
    private static CompletableFuture<SiteView> pairAndEnlist(
            Site standby, SiteView own, Site primary, SiteView theirs, Proviso proviso) {
        return pair(own, primary, theirs)
                .thenCompose(_ -> enlist(standby, own, theirs, proviso).exceptionallyCompose(error -> {
                    boolean isUndone = theirs.record().otherId() == 0 && Link.codeOf(error) == ErrorCode.BAD_REQUEST;
                    CompletableFuture<?> undoing = isUndone
                            ? standby.look()
                                    .thenCompose(now -> now.record().otherId()
                                                    == theirs.record().siteId()
                                            ? CompletableFuture.completedFuture(now)
                                            : primary.forgetOther())
                            : CompletableFuture.completedFuture(true);
                    return undoing.thenCompose(_ -> CompletableFuture.failedFuture(error));
                }));
    }

    static CompletableFuture<SiteView> enlist(Site standby, SiteView own, SiteView primary, Proviso proviso) {
        return standby.asIn(own)
                .order(new SiteRequest.Enlist(
                        primary.record().siteId(),
                        primary.epoch(),
                        primary.record().sharedId(),
                        proviso));
    }

    private static void checkMayFollow(SiteView own, SiteView theirs) {
        if (own.record().siteId() == theirs.record().siteId()) {
            throw ErrorCode.BAD_REQUEST.failure("both lists of addresses lead to the same site");
        } else if (!theirs.is(Phase.PRIMARY)) {
            throw ErrorCode.BAD_REQUEST.failure("the other site is not a primary");
        } else if (own.hasCredentials() != theirs.hasCredentials()) {
            throw ErrorCode.BAD_REQUEST.failure(Link.UNEQUAL_ACCESS);
        } else if (own.supersedes(theirs)) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "this site has taken over from the other, or has followed a later primary."
                            + " If you do mean to give up its commits, fence the other, and promote it with --force --epoch-above "
                            + own.epoch());
        }
    }

    /** The planned switch: fences the primary, and promotes the standby once a running {@link Link} has brought the last commit. */
    public static CompletableFuture<SiteView> switchTo(Site standby, Site primary) {
        return withViews(standby, primary, (own, theirs) -> {
            if (!own.isPairedWith(theirs)) {
                throw ErrorCode.BAD_REQUEST.failure(Link.NOT_PAIRED);
            } else if (own.record().phase().hasOwnTables() && theirs.supersedes(own)) {
                throw ErrorCode.BAD_REQUEST.failure(
                        "the other site has taken over from this one, which must follow it first. See that the link runs");
            } else if (own.is(Phase.PRIMARY)) {
                return standby.promote(false, 0);
            }
            return new PlannedSwitch(standby, primary).run(own);
        });
    }
}
