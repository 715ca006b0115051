package io.twinlog.broker;

import io.twinlog.broker.SessionRule.Asking;
import io.twinlog.broker.SessionRule.Decision;
import io.twinlog.broker.SessionRule.Refusal;
import io.twinlog.broker.SessionRule.Stampless;
import io.twinlog.broker.SessionRule.Stored;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Arrival;
import io.twinlog.registry.Claimant;
import io.twinlog.registry.Owner;
import io.twinlog.registry.Registration;
import io.twinlog.registry.Standing;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a connection that has just taken its client ID does to the ID's stored sessions. The broker has its own session {@linkplain
 * #judge judged}, acts on the verdict, and lets the client in once that is {@linkplain #record recorded}.
 */
public final class SessionClaim {
    private static final CompletableFuture<?> DONE = CompletableFuture.completedFuture(true);

    /** @param newStamp the text to keep with the session from now on, or null if there is nothing to change */
    public record Verdict(Fate fate, @Nullable String newStamp) {
        /** Whether the session must not be resumed. */
        public boolean isStale() {
            return fate != Fate.CURRENT;
        }
    }

    private final Broker broker;
    private final Sessions table;
    private final Request request;
    private final Registration owner;
    private final UnlistedSessions.Known unlisted;
    /** That of the admission. */
    private final History present;

    final @Nullable String displacedOn;
    private final long receiptWrites;

    // As the admission read them.
    private final Holders row;
    private final String receiptsInRow;

    // The rest is guarded by this object.
    private Stored judged = Stampless.NOTHING;
    private @Nullable Receipts receipts;
    private Handovers.@Nullable Turn turn;
    private boolean hasLeft;

    /**
     * @param unlisted as known before the admission was sent
     * @param receiptWrites {@link Handovers#writes} then
     */
    SessionClaim(
            Broker broker,
            Sessions table,
            Request request,
            Admission admitted,
            UnlistedSessions.Known unlisted,
            long receiptWrites) {
        this.receiptWrites = receiptWrites;
        this.broker = broker;
        this.table = table;
        this.request = request;
        this.owner = admitted.registration();
        this.unlisted = unlisted;
        this.present = new History(table.clusterId, broker.db().forcedEpoch());
        this.displacedOn =
                admitted.displaced().map(Owner::broker).map(broker::shared).orElse(null);
        var found = Sessions.rowIn(admitted.result());
        this.row = found.map(its -> Sessions.holdersIn(its, table.clusterId)).orElse(Holders.NONE);
        this.receiptsInRow =
                found.map(its -> Handovers.receiptsIn(its, present)).orElse("");
    }

    /**
     * Whether a user that has not taken the ID may resume or end a session.
     *
     * @param stamp as for {@link #judge}
     */
    public static boolean isOpenTo(Claimant asker, @Nullable String stamp) {
        return asker.isEntitled()
                || stamp == null
                || SessionStamp.parse(stamp)
                        .filter(its -> its.isOf(asker.user()))
                        .isPresent();
    }

    /** Whether some broker may have stored a session for the ID. */
    public boolean hasHolders() {
        return !row.isEmpty() || !unlisted.brokersBesides(broker.name()).isEmpty();
    }

    /** Whether the request goes on with a session that is on record for this broker, which its device has not left since. */
    public boolean continuesHere() {
        return !request.cleanStart() && row.brokers().contains(broker.name()) && row.isHome(List.of(broker.name()));
    }

    /**
     * @param stamp that of the session which this broker has stored. Null if it has no session, and empty if that has no stamp
     * @param sharing the other brokers that keep their sessions in the same store
     * @throws Denied if a session of the ID is another user's, or its owner is unknown
     * @throws TwinlogException if a broker that may have one has yet to list its sessions
     */
    public Verdict judge(@Nullable String stamp, Collection<String> sharing) {
        return judge(stamp, false, sharing);
    }

    /** @param isBare whether the session has no subscription. It may then be only the stamp of a client that was refused */
    public synchronized Verdict judge(@Nullable String stamp, boolean isBare, Collection<String> sharing) {
        judged = Stored.of(stamp, isBare);
        Decision decision = decide(judged, sharing);
        return new Verdict(decision.fate(), Objects.toString(decision.newStamp(), null));
    }

    /**
     * Whether the judged session began before a restore. The backup may lack its end, so its open numbers of QoS 2 may have been
     * released. Publish a message with no DUP flag all the same.
     */
    public boolean isFromBeforeARestore() {
        return judged() instanceof SessionRule.Stamped session
                && !present.has(session.stamp().began());
    }

    /**
     * Records on disk what the request does, and that the verdict was obeyed. Most requests change nothing, and cost nothing. It
     * completes once the {@link #receipts} are here.
     */
    public CompletableFuture<?> record(Collection<String> sharing) {
        return DONE.thenCompose(now -> {
            Holders next = decide(judged(), sharing).next();
            // Until the receipts are here, the row must say where they are.
            return inheritReceipts().thenCompose(mustTake -> write(next, true, mustTake));
        });
    }

    /** Those that the device has open. Keep them up to date until the connection is released. */
    public synchronized Receipts receipts() {
        if (receipts == null) {
            receipts = new Receipts();
        }
        return receipts;
    }

    /** A text that is the same for all the sessions since the last clean start that ended one, which may be this request. */
    public Optional<String> lastCleanStart() {
        return Optional.ofNullable(marked().endedAt()).map(Moment::toString);
    }

    /** For an {@linkplain Fate#OUTDATED outdated} session: when its device moved, or {@link Version#ZERO} if that is unknown. */
    public Version movedAt() {
        return row.movedAt(table.clusterId);
    }

    /** Whether another broker has yet to discard a session that an earlier request ended. */
    public boolean hasOlderMarks() {
        return row.staleBrokers().stream().anyMatch(other -> !other.equals(broker.name()));
    }

    List<String> staleOn() {
        return hasHolders() ? marked().staleBrokers() : List.of();
    }

    /** The brokers that this very request marks. */
    List<String> newlyMarked() {
        return staleOn().stream().filter(other -> !row.isStaleOn(other)).toList();
    }

    /** For a broker that keeps no stamps. */
    boolean isOutdated() {
        return request.keepsSession()
                && !request.cleanStart()
                && rule(List.of()).mayHaveUndeliveredMessages();
    }

    /** For a broker that keeps no stamps. What it has yet to discard stays marked, or outdated. */
    CompletableFuture<?> recordUnstamped(Collection<String> discarded) {
        // The rule would change nothing, and most admissions are of this kind.
        if (!request.keepsSession()
                && !hasHolders()
                && unlisted.awaited().isEmpty()
                && unlisted.history().equals(present)) {
            return DONE;
        }
        Holders next = decide(Stampless.UNSEEN, List.of()).next();
        boolean mustDiscardFirst = !discarded.contains(broker.name()) && (row.isStaleOn(broker.name()) || isOutdated());
        boolean hasToDoWithSessions = request.keepsSession() || request.cleanStart();
        return write(
                (mustDiscardFirst ? marked() : next).afterDiscarding(discarded),
                hasToDoWithSessions,
                hasToDoWithSessions && mustDropReceipts());
    }

    /** A clean start that was held up must not end a session that its device has begun since. */
    void requireInTime(Arrival came) {
        Moment begunAt = row.begunAt();
        if (request.cleanStart()
                && begunAt != null
                && begunAt.cluster() == table.clusterId
                && came.mayBeOvertakenBy(begunAt.version())) {
            throw TwinlogException.of(
                    ErrorCode.UNAVAILABLE,
                    "this clean start was delayed, and the device may have begun a session meanwhile");
        }
    }

    /** Leaves the receipts for the device's next connection. It never fails. */
    synchronized CompletableFuture<?> leave() {
        hasLeft = true;
        return turn == null ? DONE : turn.end();
    }

    private synchronized Stored judged() {
        return judged;
    }

    /** Gives whether they must be taken out of the row. */
    private synchronized CompletableFuture<Boolean> inheritReceipts() {
        requireNotLeft();
        boolean beginsAfresh = request.cleanStart() || row.isEmpty();
        if (turn != null || (beginsAfresh && !request.keepsSession())) {
            return CompletableFuture.completedFuture(mustDropReceipts());
        }
        turn = broker.handovers().begin(owner.standing(), receipts());
        if (beginsAfresh) {
            return CompletableFuture.completedFuture(mustDropReceipts());
        }
        List<String> elsewhere = Stream.concat(row.lastBrokers().stream(), Stream.ofNullable(displacedOn))
                .filter(other -> !other.equals(broker.name()) && !other.equals(Holders.NO_BROKER))
                .distinct()
                .toList();
        return mendingTables(turn.inherit(table.registry.lease(), receiptsInRow, receiptWrites, elsewhere));
    }

    /** For a connection that inherits none. One that comes from another broker changes the row anyway. */
    private boolean mustDropReceipts() {
        return !receiptsInRow.isEmpty()
                || (row.user() != null && broker.handovers().mayLeaveUnseen(owner.standing(), receiptWrites));
    }

    private synchronized void requireNotLeft() {
        if (hasLeft) {
            throw new CancellationException("the connection was released");
        }
    }

    /** One commit changes the row and takes its receipts, so that none can be left between the two. */
    private synchronized CompletableFuture<?> write(Holders next, boolean hasToDoWithSessions, boolean mustTake) {
        boolean mayBeUnlisted = request.keepsSession() && broker.sessionAudit().isForgetting(request.clientId());
        if (next.equals(row) && !mayBeUnlisted && !mustTake) {
            return DONE;
        }
        CompletableFuture<?> enrolled =
                request.keepsSession() && !unlisted.stores().contains(broker.name())
                        ? new SessionStores(broker.db(), broker.tables()).noteKeeping(broker.name())
                        : DONE;
        if (turn != null) {
            requireNotLeft();
        }
        CompletableFuture<?> written = turn == null
                ? table.write(owner, next, hasToDoWithSessions)
                : turn.take(() -> table.write(owner, next, hasToDoWithSessions));
        return mendingTables(CompletableFuture.allOf(enrolled, written));
    }

    private <T> CompletableFuture<T> mendingTables(CompletableFuture<T> call) {
        return call.whenComplete((done, error) -> {
            if (error != null && Rows.is(error, ErrorCode.NO_SUCH_TABLE)) {
                broker.makeTablesAgain();
            }
        });
    }

    private Decision decide(Stored session, Collection<String> sharing) {
        Decision decision = rule(sharing).decide(session, asking());
        if (decision.refusal() != null) {
            throw explain(decision.refusal());
        } else if (!unlisted.history().equals(present)) {
            throw TwinlogException.of(
                    ErrorCode.UNAVAILABLE, "the records of sessions have just gone back, and must be read again");
        } else if (mayHaveChangedHands(sharing)) {
            throw explain(Refusal.NOT_LISTED_YET);
        }
        return decision;
    }

    /** Whether another broker may have the session of a later owner than the restored row knows. */
    private boolean mayHaveChangedHands(Collection<String> sharing) {
        return !unlisted.behind().isEmpty()
                && !row.isConfirmedIn(present)
                && !asking().claimant().isEntitled()
                && !asking().isHeir()
                && !Sessions.storeOf(broker.name(), sharing).containsAll(unlisted.behind());
    }

    private RuntimeException explain(Refusal refusal) {
        return switch (refusal) {
            case OF_ANOTHER_USER -> refusal(broker, Sessions.OF_ANOTHER_USER);
            case OWNER_UNKNOWN -> refusal(broker, Sessions.OWNER_UNKNOWN);
            case NOT_LISTED_YET ->
                TwinlogException.of(
                        ErrorCode.UNAVAILABLE,
                        "the client ID has no sure owner, and these brokers have yet to list their sessions: "
                                + String.join(", ", unlisted.awaited())
                                + ". To go on without their lists, run: twinlog sessions stop-waiting");
        };
    }

    /** A device is told no reason, so one that only an operator can remove is logged. */
    static Denied refusal(Broker broker, String reason) {
        Denied denied = new Denied(Denied.Reason.ID_IN_USE, reason);
        if (reason.equals(Sessions.OWNER_UNKNOWN)) {
            broker.noteUnavailable(denied);
        }
        return denied;
    }

    private Holders marked() {
        return rule(List.of()).marked(asking());
    }

    private SessionRule rule(Collection<String> sharing) {
        return new SessionRule(row, Sessions.storeOf(broker.name(), sharing), present);
    }

    private Asking asking() {
        Standing standing = owner.standing();
        return new Asking(
                Objects.requireNonNull(standing.claimant()),
                unlisted.heirOf(request.clientId()).isFor(request.clientId(), request.user()),
                request.cleanStart(),
                request.keepsSession(),
                new Moment(table.clusterId, standing.admittedAt()),
                unlisted.brokersBesides(broker.name()),
                unlisted.awaited());
    }
}
