package io.twinlog.broker;

import io.twinlog.broker.ConnectionListener.Why;
import io.twinlog.broker.Denied.Reason;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Arguments;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Arrival;
import io.twinlog.registry.Listener;
import io.twinlog.registry.Loss;
import io.twinlog.registry.Registration;
import io.twinlog.registry.Standing;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection to a broker: its login, its places under the limits, and its client ID. Safe on any thread.
 *
 * <p>A {@link Handshake} takes it through its steps, as in {@link Broker#admit}. A broker may also start from {@link Broker#connect}, and
 * go through {@link #checked}, {@link #takeId} and {@link #session} itself. Until it takes the ID, it changes nothing for anybody else.
 */
public final class Connection {
    private static final CompletableFuture<?> DONE = CompletableFuture.completedFuture(true);

    private final Broker broker;
    private final Request request;
    private final long connectedAt;
    private final ConnectionListener listener;
    private final Events events = new Events();
    private final Login login;
    private final CompletableFuture<Attachment> attachment;
    /** Completes once the listener may hear of it. */
    private volatile CompletableFuture<?> handedOver;

    /** Null once it has its ID. What only the admission needs is let go, since the collector pays for every object that stays. */
    private volatile @Nullable CompletableFuture<Arrival> arrival;

    /** Set while one is under way. */
    private volatile @Nullable Handshake handshake;

    private volatile @Nullable String displacedOn;
    private volatile @Nullable SessionClaim session;

    // The rest is guarded by this object.
    /** Belongs to {@link Kicks}. */
    int slotAmongKickable;

    private Map<Subject, ConnectionCounts.Place> places = Map.of();
    private boolean hasAskedForId;
    private boolean isClosed;
    private boolean isAccepted;
    private boolean isEndNoted;

    /** Set while they follow it. */
    private @Nullable Kicks kicks;
    /** The one that its row was written with. */
    private @Nullable String tenant;

    private @Nullable CompletableFuture<Admission> admission;
    private @Nullable Registration registration;
    /** @param judged completes once its row is back, or has to wait */
    private record Resumed(Standing standing, CompletableFuture<Boolean> judged, Handovers.Turn turn) {}

    private @Nullable Resumed resumed;

    private @Nullable CompletableFuture<?> released;

    Connection(
            Broker broker,
            Request request,
            Login.Kind kind,
            long connectedAt,
            ConnectionListener listener,
            CompletableFuture<?> handedOver) {
        this.broker = broker;
        this.request = request;
        this.connectedAt = connectedAt;
        this.listener = listener;
        this.handedOver = handedOver;
        var unused = handedOver.thenRun(() -> this.handedOver = DONE);
        if (kind == Login.Kind.SAME_HASH) {
            this.attachment = broker.eventualAttachment();
        } else {
            long cameAt = broker.driver().nanoTime();
            long turn = kind == Login.Kind.PASSWORD_ONCE ? broker.nextTurn() : 0;
            this.attachment = broker.attachmentForNewDevices();
            this.arrival = attachment.thenApply(
                    open -> open.registry().arrive().inTurn(turn).backdated(since(cameAt)));
        }
        this.login = new Login(kind, request.user(), request.password(), request.clientId(), events);
    }

    private Duration since(long nanoTime) {
        return Duration.ofNanos(broker.driver().nanoTime() - nanoTime);
    }

    Broker broker() {
        return broker;
    }

    void setHandshake(@Nullable Handshake present) {
        handshake = present;
    }

    private void tellHandshake(ConnectSequence.Event event) {
        Handshake present = handshake;
        if (present != null) {
            present.post(event);
        }
    }

    public String clientId() {
        return request.clientId();
    }

    /** An ID that no other connection has ever had, and that a resumption keeps. Only once it has its client ID. */
    public String id() {
        return standing().connection();
    }

    /** Of two admissions of a client ID, the later has the higher version. Only once it has its client ID. */
    public Version admittedAt() {
        return standing().admittedAt();
    }

    public Login login() {
        return login;
    }

    public Rights rights() {
        return login.rights();
    }

    /** The broker of the connection that had the client ID until this one took it. */
    public Optional<String> displacedOn() {
        return Optional.ofNullable(displacedOn);
    }

    /** Only once it has its client ID. That of a revoked connection resumes nothing. */
    public Resumption resumption() {
        // Before the grant, since the version moves on as soon as a loss has revoked that.
        Version userVersion = broker.logins().userVersionOf(login);
        Login.Grant grant = login.grant;
        User row = grant == null ? User.MISSING : grant.row();
        String hash = Login.fingerprintIn(grant);
        return new Resumption(
                standing(),
                row.roles(),
                row.tenant(),
                request.address(),
                connectedAt,
                hash,
                userVersion,
                login.provenStamp);
    }

    /** Completes once its user is accepted, or is left to the broker. It fails with {@link Denied} if it is neither. */
    public CompletableFuture<?> checked() {
        return then(attachment, open -> accepted(open.kicks().bans));
    }

    CompletableFuture<?> accepted(Bans bans) {
        return login.verdict.thenAccept(verdict -> {
            Denied denial = denialOf(verdict, bans);
            if (denial != null) {
                noteFailure(denial);
                throw denial.forAFuture();
            }
        });
    }

    /**
     * Like {@link CompletableFuture#thenCompose}. In most admissions the first has succeeded by now, and this then adds no future,
     * which the thread that completes the next would have to fetch from this one's cache.
     */
    private static <T> CompletableFuture<?> then(CompletableFuture<T> first, Function<T, CompletableFuture<?>> next) {
        if (!first.isDone() || first.isCompletedExceptionally()) {
            return first.thenCompose(value -> next.apply(value));
        }
        try {
            return next.apply(first.join());
        } catch (RuntimeException | Error failure) {
            return CompletableFuture.failedFuture(failure);
        }
    }

    private @Nullable Denied denialOf(Login.Verdict verdict, Bans bans) {
        if (verdict == Login.Verdict.BAD_USER) {
            return badUser();
        } else if (verdict == Login.Verdict.BAD_ID) {
            return new Denied(Reason.BAD_ID, Cause.BAD_ID.description());
        } else if (clientId().isEmpty()) {
            return new Denied(Reason.BAD_ID, "the client ID is empty, and the broker must make one up");
        }
        // A connection that is being resumed is closed as a kicked one, which earlier adapters know.
        return login.kind != Login.Kind.SAME_HASH && bans.cover(clientId(), login)
                ? new Denied(Reason.BANNED, Cause.BANNED.description())
                : null;
    }

    private static Denied badUser() {
        return new Denied(Reason.BAD_USER, "the user or the password is wrong");
    }

    /** Call it before a wait that may take a second. See {@link Arrival#noteOwnerAsync}. */
    public CompletableFuture<?> noteOwner() {
        CompletableFuture<Arrival> noted =
                Objects.requireNonNull(arrival).thenCompose(first -> first.noteOwnerAsync(clientId()));
        arrival = noted;
        return noted;
    }

    /** Says how long the client has waited by now, if it came before the broker made this connection. See {@link Arrival#backdated}. */
    public void backdate(Duration waited) {
        long cameAt = broker.driver().nanoTime() - waited.toNanos();
        arrival = Objects.requireNonNull(arrival).thenApply(noted -> noted.backdated(since(cameAt)));
    }

    /** Takes its places under the limits, and then its client ID. Call it once, after it is {@link #checked}. */
    public CompletableFuture<?> takeId() {
        return then(attachment, open -> then(takePlaces(open, false), placed -> inquire(open)))
                .exceptionallyCompose(error -> {
                    Throwable explained = explain(error);
                    noteFailure(explained);
                    return CompletableFuture.failedFuture(explained);
                });
    }

    private CompletableFuture<?> inquire(Attachment open) {
        return then(
                Objects.requireNonNull(arrival),
                came -> then(
                        broker.unlistedSessions().inquire(broker, open.registry(), clientId(), login.claimant()),
                        unlisted -> claimId(open, came, unlisted)));
    }

    private CompletableFuture<?> claimId(Attachment open, Arrival came, UnlistedSessions.Known unlisted) {
        long receiptWrites = broker.handovers().writes();
        return askForId(came).thenAccept(admitted -> {
            SessionClaim claim = new SessionClaim(broker, open.sessions(), request, admitted, unlisted, receiptWrites);
            session = claim;
            arrival = null;
            displacedOn = claim.displacedOn;
            keep(admitted.registration());
            followKicks(open.kicks());
            claim.requireInTime(came);
        });
    }

    private Throwable explain(Throwable error) {
        if (Rows.is(error, ErrorCode.TOO_LARGE)) {
            return new Denied(Reason.BAD_ID, "the client ID is too long");
        } else if (Rows.is(error, ErrorCode.ABORTED)) {
            return SessionClaim.refusal(broker, ((TwinlogException) TwinlogException.unwrap(error)).detail());
        } else if (Rows.is(error, ErrorCode.NO_SUCH_TABLE) || Rows.is(error, ErrorCode.NO_SUCH_COLUMN)) {
            broker.makeTablesAgain();
        }
        return error;
    }

    private synchronized CompletableFuture<?> takePlaces(Attachment open, boolean isConnected) {
        requireWanted();
        hasAskedForId = true;
        tenant = login.tenant();
        return count(open, isConnected);
    }

    /** Has it counted under the limits that it has now. One that is connected is never refused. */
    private synchronized CompletableFuture<?> count(Attachment open, boolean isConnected) {
        Login.Grant grant = login.grant;
        Map<Subject, Long> limits = grant == null ? Map.of() : grant.row().limits();
        if (limits.isEmpty() && places.isEmpty()) {
            return DONE;
        } else if (released == null) {
            places = new HashMap<>(places);
            for (Subject subject : List.copyOf(places.keySet())) {
                if (!limits.containsKey(subject)) {
                    Objects.requireNonNull(places.remove(subject)).giveBack();
                }
            }
            limits.forEach((subject, most) -> places.computeIfAbsent(
                    subject,
                    first -> isConnected
                            ? open.counts().take(subject)
                            : open.counts().ask(subject, most, clientId())));
            places = Map.copyOf(places);
        }
        return CompletableFuture.allOf(
                places.values().stream().map(place -> place.granted).toArray(CompletableFuture<?>[]::new));
    }

    private synchronized CompletableFuture<Admission> askForId(Arrival came) {
        requireWanted();

        Arrival ofUser = came.as(login.claimant());
        admission = request.takesOver()
                ? ofUser.admitAsync(clientId(), arguments(), events)
                : ofUser.admitIfFreeAsync(clientId(), arguments(), events);
        return admission;
    }

    private synchronized Arguments arguments() {
        return Sessions.withAsker(
                Devices.arguments(tenant, request.address(), connectedAt),
                login.claimant(),
                broker.unlistedSessions().known().heirOf(clientId()).isFor(clientId(), request.user()));
    }

    private synchronized void requireWanted() {
        if (released != null) {
            throw new CancellationException("the connection was released");
        } else if (isClosed) {
            throw TwinlogException.of(ErrorCode.UNAVAILABLE, "the user changed during the admission");
        }
    }

    private synchronized void keep(Registration held) {
        registration = held;
        admission = null;
        if (released != null) {
            held.release();
        }
    }

    private void followKicks(Kicks known) {
        synchronized (this) {
            if (released != null) {
                return;
            }
            kicks = known;
            known.follow(this);
        }
        known.check(this);
    }

    /** For a broker that keeps a stamp with each stored session. Only once it has taken its client ID. */
    public SessionClaim session() {
        SessionClaim claim = session;
        if (claim == null) {
            throw TwinlogException.of(ErrorCode.UNAVAILABLE, "a resumed connection cannot begin a session");
        }
        return claim;
    }

    /**
     * Whether a clean start has ended the session that this broker has stored for the ID. If so, discard it, and let the client in
     * only after {@link #confirmDiscarded}. Until then every admission of the ID here says the same.
     */
    public boolean hasStaleSession() {
        return staleOn().contains(broker.name());
    }

    /**
     * Whether the device has been on another broker since this one stored its session. Treat that as a {@linkplain #hasStaleSession
     * stale one}, but set its queued messages aside. It means nothing to brokers that share their sessions.
     */
    public boolean hasOutdatedSession() {
        return session != null && session().isOutdated();
    }

    /** See {@link SessionClaim#receipts}. Those of a resumed connection begin empty, so fill them before its release. */
    public synchronized Receipts receipts() {
        return resumed != null ? resumed.turn.receipts : session().receipts();
    }

    /** All the brokers whose sessions a clean start has ended, be it this one. It matters to brokers that share their sessions. */
    public List<String> staleOn() {
        return session == null ? List.of() : session().staleOn();
    }

    /** Records on disk that the stale sessions of these brokers are gone for good. Refuse the client if it fails. */
    public CompletableFuture<?> confirmDiscarded(Collection<String> brokers) {
        return then(DONE, now -> session().recordUnstamped(brokers));
    }

    /** Completes once its row is back, or has to wait. Its user's changes and its kicks reach it from the start. */
    CompletableFuture<?> resume(Resumption earlier, Kicks known) {
        if (!login.roles().orElse(Set.of()).containsAll(earlier.roles())
                || !Objects.equals(login.tenant(), earlier.tenant())) {
            throw new Denied(Reason.BAD_USER, "the user has lost a role, or has another tenant");
        }
        Resumed resuming;
        synchronized (this) {
            requireWanted();
            resuming = new Resumed(
                    earlier.standing(),
                    new CompletableFuture<>(),
                    broker.handovers().begin(earlier.standing(), new Receipts()));
            resumed = resuming;
            tenant = earlier.tenant();
        }
        followKicks(known);
        if (!attachment.isDone()) {
            resuming.judged.complete(true);
        }
        putBack(resuming, 0);
        return resuming.judged;
    }

    private void putBack(Resumed resuming, int failures) {
        var unused = attachment
                .thenCompose(open -> takePlaces(open, true)
                        .thenCompose(counted -> open.registry().resumeAsync(resuming.standing, arguments(), events)))
                .whenComplete((held, error) -> {
                    if (error == null) {
                        keep(held);
                    } else if (Rows.is(error, ErrorCode.UNAVAILABLE)) {
                        resuming.judged.complete(true);
                        broker.db().threads().backOff(failures, () -> putBack(resuming, failures + 1));
                    } else {
                        close(Why.CLOSED);
                    }
                });
    }

    synchronized Standing standing() {
        return resumed != null ? resumed.standing : registration().standing();
    }

    private synchronized Registration registration() {
        return Objects.requireNonNull(registration, "the connection has not taken its client ID");
    }

    private synchronized Optional<CompletableFuture<Boolean>> resuming() {
        return Optional.ofNullable(resumed).map(Resumed::judged);
    }

    void close(Why why) {
        synchronized (this) {
            if (isClosed) {
                return;
            }
            isClosed = true;
        }
        noteEnd(Cause.of(why, login));
        tellHandshake(new ConnectSequence.Lost(why));
        resuming().ifPresent(judged -> judged.completeExceptionally(refusalFor(why)));
        var unused = handedOver.thenRun(() -> Callbacks.run(() -> listener.onClose(why)));
    }

    /** Says why the broker itself refuses or closes it, for {@code twinlog devices show}. Only the first cause of its end counts. */
    public void noteEnd(Cause cause) {
        if (isFirstNote()) {
            broker.endings().note(kindOfEnding(), request, login, cause, null);
        }
    }

    /** A resumption that is not denied is tried again, so its device has not gone. */
    void noteFailure(Throwable error) {
        if (isFirstNote() && (login.kind != Login.Kind.SAME_HASH || TwinlogException.unwrap(error) instanceof Denied)) {
            broker.endings().noteFailure(kindOfEnding(), request, login, error);
        }
    }

    /** From now on its end is a disconnection. Its {@link Handshake} says so at its end, unless the broker lets the client in sooner. */
    public synchronized void noteAccepted() {
        // One that has left is accepted with no ID, only to have its packets delivered.
        if (registration != null && !isAccepted) {
            isAccepted = true;
            broker.endings().noteAdmission();
        }
    }

    /** Its device stays connected, and is being resumed. So its release ends nothing. */
    public synchronized void noteResumedElsewhere() {
        isEndNoted = true;
    }

    private synchronized boolean isFirstNote() {
        boolean isFirst = !isEndNoted;
        isEndNoted = true;
        return isFirst;
    }

    private synchronized Ending.Kind kindOfEnding() {
        return login.kind == Login.Kind.SAME_HASH || isAccepted || (registration != null && handshake == null)
                ? Ending.Kind.DISCONNECTION
                : Ending.Kind.REFUSAL;
    }

    private static RuntimeException refusalFor(Why why) {
        return switch (why) {
            case DISPLACED -> new Denied(Reason.ID_IN_USE, "a later connection has the client ID");
            case KICKED -> new Denied(Reason.KICKED, "the connection was kicked");
            case USER -> badUser();
            case CLOSED -> TwinlogException.of(ErrorCode.UNAVAILABLE, "the broker's registry has closed");
        };
    }

    /**
     * Call it when the connection has closed, at any step. It may be called again.
     *
     * @return completes once Twinlog has forgotten the connection
     */
    public CompletableFuture<?> release() {
        CompletableFuture<Admission> unanswered;
        CompletableFuture<?> gone;
        synchronized (this) {
            if (released != null) {
                return released;
            }
            noteEnd(kindOfEnding() == Ending.Kind.REFUSAL ? Cause.GAVE_UP : Cause.CLOSED);
            broker.logins().end(login);
            unanswered = admission;
            if (kicks != null) {
                kicks.forget(this);
            }
            Registration held = registration;
            // The next connection of the ID looks for the receipts as soon as the ID is free.
            gone = then(leaveReceipts(), left -> free(held));
            released = gone;
            // A connection that finds the ID's row takes its place over, so the place must outlast the row.
            for (ConnectionCounts.Place place : places.values()) {
                var unused = gone.thenRun(place::giveBack);
            }
        }
        if (unanswered != null) {
            unanswered.cancel(false);
        }
        tellHandshake(new ConnectSequence.Abandoned());
        return gone;
    }

    private synchronized CompletableFuture<?> leaveReceipts() {
        SessionClaim claim = session;
        return resumed != null ? resumed.turn.end() : claim != null ? claim.leave() : DONE;
    }

    private static CompletableFuture<Boolean> free(@Nullable Registration held) {
        if (held == null) {
            return CompletableFuture.completedFuture(true);
        }
        held.release();
        return held.gone().toCompletableFuture();
    }

    private final class Events implements Login.Listener, Listener {
        @Override
        public void onRevoked() {
            close(Why.USER);
        }

        @Override
        public void onChanged() {
            boolean hasAsked;
            boolean hasOtherTenant;
            synchronized (Connection.this) {
                hasAsked = hasAskedForId;
                hasOtherTenant = (hasAsked || resumed != null) && !Objects.equals(tenant, login.tenant());
            }
            if (hasOtherTenant) {
                close(Why.USER);
                return;
            } else if (hasAsked) {
                var unused = count(attachment.join(), true);
            }
            var unused = handedOver.thenRun(() -> Callbacks.run(listener::onChanged));
        }

        @Override
        public void onLost(Loss why) {
            close(why == Loss.DISPLACED ? Why.DISPLACED : Why.CLOSED);
        }

        @Override
        public void onRestored() {
            resuming().ifPresent(judged -> judged.complete(true));
            Twinlog db = broker.db();
            if (!request.takesOver()) {
                Rows.readUntilDone(
                        db,
                        () -> attachment.thenCompose(open -> open.sessions().overrule(broker.name(), registration())),
                        0);
            } else if (request.keepsSession() || resuming().isPresent()) {
                // Whoever took the ID while its row was missing may have left again.
                Rows.readUntilDone(
                        db,
                        () -> attachment
                                .thenCompose(open -> open.sessions().isEnded(broker.name(), standing()))
                                .thenAccept(isEnded -> {
                                    if (isEnded) {
                                        close(Why.DISPLACED);
                                    }
                                }),
                        0);
            }
        }

        @Override
        public void onDelayed() {
            resuming().ifPresent(judged -> judged.complete(true));
        }

        @Override
        public CompletionStage<Boolean> isStillOpen() {
            return listener.isStillOpen();
        }
    }
}
