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
import org.jspecify.annotations.Nullable;

/**
 * One client's connection to a broker: its login, its places under the limits, and its client ID. Safe on any thread.
 *
 * <p>{@link Broker#admit} takes it through all its steps. A broker with checks of its own starts from {@link Broker#connect}, and
 * goes through {@link #checked}, {@link #takeId} and {@link #session} in turn. Until it takes the ID, it changes nothing for anybody else.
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

    private volatile @Nullable String displacedOn;
    private volatile @Nullable SessionClaim session;

    // The rest is guarded by this object.
    /** Belongs to {@link Kicks}. */
    int slotAmongKickable;

    private Map<Subject, ConnectionCounts.Place> places = Map.of();
    private boolean hasAskedForId;
    private boolean isClosed;

    /** Set while they follow it. */
    private @Nullable Kicks kicks;
    /** The one that its row was written with. */
    private @Nullable String tenant;

    private @Nullable CompletableFuture<Admission> admission;
    private @Nullable Registration registration;
    /** @param judged completes once its row is back, or has to wait */
    private record Resumed(Standing standing, CompletableFuture<Boolean> judged) {}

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
            long cameAt = System.nanoTime();
            long turn = kind == Login.Kind.PASSWORD_ONCE ? broker.nextTurn() : 0;
            this.attachment = broker.attachment();
            this.arrival = attachment.thenApply(open ->
                    open.registry().arrive().inTurn(turn).backdated(Duration.ofNanos(System.nanoTime() - cameAt)));
        }
        this.login = new Login(kind, request.user(), request.password(), request.clientId(), events);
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
        Login.Grant grant = login.grant;
        User row = grant == null ? User.MISSING : grant.row();
        String hash = Login.fingerprintIn(grant);
        return new Resumption(standing(), row.roles(), row.tenant(), request.address(), connectedAt, hash);
    }

    /** Completes once its user is accepted, or is left to the broker. It fails with {@link Denied} if it is neither. */
    public CompletableFuture<?> checked() {
        return attachment.thenCompose(open -> accepted());
    }

    CompletableFuture<?> accepted() {
        return login.verdict.thenAccept(verdict -> {
            if (verdict == Login.Verdict.BAD_USER) {
                throw badUser();
            } else if (verdict == Login.Verdict.BAD_ID) {
                throw new Denied(Reason.BAD_ID, "the user may not have this client ID");
            } else if (clientId().isEmpty()) {
                throw new Denied(Reason.BAD_ID, "the client ID is empty, and the broker must make one up");
            }
        });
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
        long cameAt = System.nanoTime() - waited.toNanos();
        arrival = Objects.requireNonNull(arrival)
                .thenApply(noted -> noted.backdated(Duration.ofNanos(System.nanoTime() - cameAt)));
    }

    /** Takes its places under the limits, and then its client ID. Call it once, after it is {@link #checked}. */
    public CompletableFuture<?> takeId() {
        return attachment
                .thenCompose(open -> takePlaces(open, false)
                        .thenCompose(placed -> Objects.requireNonNull(arrival))
                        .thenCompose(came -> claimId(open, came)))
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(explain(error)));
    }

    private CompletableFuture<?> claimId(Attachment open, Arrival came) {
        Holders unlisted = broker.unlistedSessions().holdersBesides(broker.name());
        return askForId(came).thenAccept(admitted -> {
            Holders holders = open.sessions().holdersIn(admitted.result()).withAll(unlisted.current());
            session = new SessionClaim(broker, open.sessions(), request, admitted.registration(), holders);
            arrival = null;
            displacedOn =
                    admitted.displaced().map(owner -> owner.broker().intern()).orElse(null);
            keep(admitted.registration());
            followKicks(open.kicks());
            if (request.cleanStart()
                    && holders.begunAt() != null
                    && came.mayBeOvertakenBy(holders.begunAt().version())) {
                throw TwinlogException.of(
                        ErrorCode.UNAVAILABLE,
                        "this clean start was delayed, and the device may have begun a session meanwhile");
            }
        });
    }

    private Throwable explain(Throwable error) {
        if (Rows.is(error, ErrorCode.TOO_LARGE)) {
            return new Denied(Reason.BAD_ID, "the client ID is too long");
        } else if (Rows.is(error, ErrorCode.ABORTED)) {
            return new Denied(Reason.ID_IN_USE, ((TwinlogException) TwinlogException.unwrap(error)).detail());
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
        return Sessions.withAsker(Devices.arguments(tenant, request.address(), connectedAt), login.claimant());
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

    /** All the brokers whose sessions a clean start has ended, be it this one. It matters to brokers that share their sessions. */
    public List<String> staleOn() {
        return session == null ? List.of() : session().staleOn();
    }

    /** Records on disk that the stale sessions of these brokers are gone for good. Refuse the client if it fails. */
    public CompletableFuture<?> confirmDiscarded(Collection<String> brokers) {
        return DONE.thenCompose(now -> session().recordUnstamped(brokers));
    }

    /** Completes once its row is back, or has to wait. Its user's changes and its kicks reach it from the start. */
    CompletableFuture<?> resume(Resumption earlier, Kicks known) {
        if (!login.roles().orElse(Set.of()).containsAll(earlier.roles())
                || !Objects.equals(login.tenant(), earlier.tenant())) {
            throw new Denied(Reason.BAD_USER, "the user has lost a role, or has another tenant");
        }
        Resumed resuming = new Resumed(earlier.standing(), new CompletableFuture<>());
        synchronized (this) {
            requireWanted();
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
        resuming().ifPresent(judged -> judged.completeExceptionally(refusalFor(why)));
        var unused = handedOver.thenRun(() -> Callbacks.run(() -> listener.onClose(why)));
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
            broker.logins().end(login);
            unanswered = admission;
            gone = CompletableFuture.completedFuture(true);
            if (kicks != null) {
                kicks.forget(this);
            }
            if (registration != null) {
                registration.release();
                gone = registration.gone().toCompletableFuture();
            }
            released = gone;
            // A connection that finds the ID's row takes its place over, so the place must outlast the row.
            for (ConnectionCounts.Place place : places.values()) {
                var unused = gone.thenRun(place::giveBack);
            }
        }
        if (unanswered != null) {
            unanswered.cancel(false);
        }
        return gone;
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
                        () -> attachment.thenCompose(
                                open -> open.sessions().overrule(db, broker.name(), registration())),
                        0);
            } else if (request.keepsSession() || resuming().isPresent()) {
                // Whoever took the ID while its row was missing may have left again.
                Rows.readUntilDone(
                        db,
                        () -> attachment
                                .thenCompose(open -> open.sessions().isEnded(db, broker.name(), standing()))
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
