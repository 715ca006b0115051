package io.twinlog.broker;

import io.twinlog.registry.Claimant;
import io.twinlog.registry.Registration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a connection that has just taken its client ID does to the ID's stored sessions. The broker has its own session {@linkplain
 * #judge judged}, acts on the verdict, and lets the client in once that is {@linkplain #record recorded}.
 */
public final class SessionClaim {
    /**
     * @param isStale whether to discard the session, since a clean start has ended it
     * @param newStamp the text to keep with the session from now on, or null if there is nothing to change
     */
    public record Verdict(boolean isStale, @Nullable String newStamp) {}

    /** Where a broker keeps a session's stamp. */
    public enum StampPlace {
        /** Whatever ends the session removes it, even while the broker runs without Twinlog. */
        INSIDE,
        BESIDE
    }

    private final Broker broker;
    private final Sessions table;
    private final Request request;
    private final Registration owner;

    /** As the admission read them. */
    private final Holders holders;

    SessionClaim(Broker broker, Sessions table, Request request, Registration owner, Holders holders) {
        this.broker = broker;
        this.table = table;
        this.request = request;
        this.owner = owner;
        this.holders = holders;
    }

    /** Whether a user may resume or end the session with this stamp. */
    public static boolean isOpenTo(Claimant asker, @Nullable String stamp) {
        return asker.isEntitled()
                || SessionStamp.parse(stamp).map(its -> its.isOf(asker.user())).orElse(true);
    }

    /** Whether some broker may have stored a session for the ID. */
    public boolean hasHolders() {
        return !holders.isEmpty();
    }

    /** For a broker with its stamps {@link StampPlace#BESIDE}: whether the device has been on another since it was last here. */
    public boolean hasBeenElsewhere() {
        return holders.wasLastOutside(List.of(broker.name()));
    }

    /**
     * @param stamp that of the session which this broker has stored, or null if it has no session or that has no stamp
     * @param sharing the other brokers that keep their sessions in the same store
     * @throws Denied if the session is another user's
     */
    public Verdict judge(@Nullable String stamp, Collection<String> sharing) {
        return judge(stamp, false, sharing);
    }

    /** @param isBare whether the session has no subscription. It may then be only the stamp of a client that was refused */
    public Verdict judge(@Nullable String stamp, boolean isBare, Collection<String> sharing) {
        SessionStamp stored = SessionStamp.parse(stamp).orElse(null);
        boolean isStale = holders.ends(stored, storeOf(sharing), table.clusterId);
        boolean namesNoOwner = stored != null
                && (wasNeverRecorded(stored.began(), isBare)
                        || holders.hasGoneTo(request.user(), stored, table.clusterId));
        if (!isStale && !namesNoOwner && !isOpenTo(asker(), stamp)) {
            throw new Denied(Denied.Reason.ID_IN_USE, Sessions.OF_ANOTHER_USER);
        }
        boolean goesOn = !isStale && !request.cleanStart() && stored != null && stored.isOf(request.user());
        return new Verdict(
                isStale,
                goesOn || !request.keepsSession()
                        ? null
                        : SessionStamp.of(admittedAt(), request.user()).toString());
    }

    /** Whether a stamp is that of a client which was then refused: the record has no owner, or has had this user since before. */
    private boolean wasNeverRecorded(Moment stampedAt, boolean isBare) {
        if (stampedAt.cluster() != table.clusterId) {
            return false;
        } else if (holders.user() == null) {
            return isBare;
        }
        Moment begunAt = holders.begunAt();
        return request.user().equals(holders.user())
                && begunAt != null
                && begunAt.cluster() == table.clusterId
                && begunAt.isBefore(stampedAt, table.clusterId);
    }

    /** Records on disk what the request does, and that the verdict was obeyed. Most requests change nothing, and cost nothing. */
    public CompletableFuture<?> record(Collection<String> sharing, StampPlace place) {
        List<String> store = storeOf(sharing);
        return write(store, store, place);
    }

    /** For a broker that keeps no stamps. */
    CompletableFuture<?> recordUnstamped(Collection<String> discarded) {
        return write(List.of(broker.name()), discarded, StampPlace.BESIDE);
    }

    private CompletableFuture<?> write(List<String> store, Collection<String> discarded, StampPlace place) {
        if (holders.isEmpty() && !request.keepsSession()) {
            return CompletableFuture.completedFuture(true);
        }
        Holders next = afterAnyCleanStart(store).afterDiscarding(discarded);
        if (request.keepsSession()) {
            next = next.afterKeeping(broker.name(), asker(), admittedAt(), place == StampPlace.INSIDE);
        }
        next = next.afterConnecting(store);
        boolean mayBeUnlisted = request.keepsSession() && broker.sessionAudit().isForgetting(request.clientId());
        return next.equals(holders) && !mayBeUnlisted
                ? CompletableFuture.completedFuture(true)
                : table.write(owner, next);
    }

    /** A text that is the same for all the sessions since the last clean start that ended one, which may be this request. */
    public Optional<String> lastCleanStart() {
        Holders next = afterAnyCleanStart(List.of(broker.name()));
        return Optional.ofNullable(next.endedAt()).map(Moment::toString);
    }

    /** Whether another broker has yet to discard a session that an earlier request ended. */
    public boolean hasOlderMarks() {
        return holders.staleBrokers(null).stream().anyMatch(other -> !other.equals(broker.name()));
    }

    List<String> staleOn() {
        return holders.isEmpty() ? List.of() : holders.staleBrokers(request.cleanStart() ? broker.name() : null);
    }

    /** The brokers that this very request marks. */
    List<String> newlyMarked() {
        return staleOn().stream().filter(other -> !holders.isStaleOn(other)).toList();
    }

    private List<String> storeOf(Collection<String> sharing) {
        return Stream.concat(Stream.of(broker.name()), sharing.stream()).toList();
    }

    private Holders afterAnyCleanStart(List<String> store) {
        return request.cleanStart()
                ? holders.afterCleanStart(store, admittedAt(), request.keepsSession(), asker())
                : holders;
    }

    private Claimant asker() {
        return Objects.requireNonNull(owner.standing().claimant());
    }

    private Moment admittedAt() {
        return new Moment(table.clusterId, owner.standing().admittedAt());
    }
}
