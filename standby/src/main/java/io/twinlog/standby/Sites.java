package io.twinlog.standby;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.site.Holder;
import io.twinlog.transactions.site.SiteRequest;
import io.twinlog.transactions.site.SiteView;
import io.twinlog.transactions.state.SiteRecord.Phase;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The operator's orders that need both sites. Each is safe to repeat. */
public final class Sites {
    /** A standby that is further behind would keep both sites from writing for too long. */
    private static final long MOST_LAG_MILLIS = 5000;

    private Sites() {}

    static <T> CompletableFuture<T> withViews(
            Site one, Site other, BiFunction<SiteView, SiteView, CompletableFuture<T>> step) {
        CompletableFuture<SiteView> others = other.look();
        return one.look().thenCompose(ones -> others.thenCompose(view -> step.apply(ones, view)));
    }

    /**
     * Makes a site the empty standby of a primary. A {@link Link} then fills it.
     *
     * @param discards whether it may have tables, which are dropped
     */
    public static CompletableFuture<SiteView> start(Site standby, Site primary, boolean discards) {
        return withViews(standby, primary, (own, theirs) -> {
            checkMayFollow(own, theirs);
            if (!discards && own.isPairedWith(theirs) && !own.record().phase().hasOwnTables()) {
                return CompletableFuture.completedFuture(own);
            }
            long standbyEpoch = Generations.start(Math.max(own.generation(), theirs.generation()) | 1);
            return standby.schema()
                    .thenAccept(schema -> checkEmpty(schema, discards))
                    .thenCompose(_ -> standby.holders())
                    .thenAccept(
                            holders -> checkAllAreSeats(holders, standby.db().seats()))
                    .thenCompose(_ -> primary.asIn(theirs)
                            .ask(new SiteRequest.Pair(own.record().siteId(), standbyEpoch)))
                    .thenCompose(_ -> enlist(standby, own, theirs));
        });
    }

    static CompletableFuture<SiteView> enlist(Site standby, SiteView own, SiteView primary) {
        return standby.asIn(own)
                .order(new SiteRequest.Enlist(
                        primary.record().siteId(),
                        primary.epoch(),
                        primary.record().sharedId()));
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

    /** The store's own tables begin with an underscore. */
    private static void checkEmpty(Schema schema, boolean discards) {
        List<String> names = schema.tables().stream()
                .map(Table::name)
                .filter(name -> !name.startsWith("_"))
                .toList();
        if (!discards && !names.isEmpty()) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "this site has tables, such as " + names.getFirst() + ", and would lose them all. Give --discard");
        }
    }

    /** The record of the others goes with the tables, and no revocation would wait for them. */
    private static void checkAllAreSeats(List<Holder> holders, List<String> seats) {
        List<Holder> others =
                holders.stream().filter(node -> !seats.contains(node.address())).toList();
        if (!others.isEmpty()) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "this site has read replicas or former seats: " + others
                            + ". Stop them until it is the standby. If they no longer run, say so with 'twinlog credentials forget NODE'");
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
            } else if (!own.is(Phase.FOLLOWING)
                    || !own.record().problem().isEmpty()
                    || own.record().progress().lagMillis(own.nowMillis()) > MOST_LAG_MILLIS) {
                throw ErrorCode.UNAVAILABLE.failure("this site is not following within " + MOST_LAG_MILLIS / 1000
                        + " s, so nothing was changed. See that the link runs, and look at: twinlog standby status");
            }
            return primary.fence().thenCompose(_ -> standby.promote(false, 0));
        });
    }
}
