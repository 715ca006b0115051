package io.twinlog.broker;

import io.twinlog.broker.ConnectionListener.Why;
import io.twinlog.broker.Denied.Reason;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Arguments;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Arrival;
import io.twinlog.registry.Listener;
import io.twinlog.registry.Loss;
import io.twinlog.registry.Registration;
import io.twinlog.registry.Standing;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;

/**
 * One client's connection to a broker: its login, its places under the limits, and its client ID. Safe on any thread.
 *
 * <p>{@link Broker#admit} takes it through all its steps. A broker with checks of its own starts from {@link Broker#connect}, and
 * waits for {@link #checked}, {@link #takeId} and {@link #recordSession} in turn.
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
    private volatile Sessions.Holders sessions = Sessions.Holders.NONE;

    // The rest is guarded by this object.
    /** Belongs to {@link Kicks}. */
    int slotAmongKickable;

    private Map<Subject, ConnectionCounts.Place> places = Map.of();
    private boolean hasAskedForId;
    private boolean isClosed;
    /** The one that its row was written with. */
    private @Nullable String tenant;

    private @Nullable CompletableFuture<Admission> admission;
    private @Nullable Registration registration;
    /** Set while it is being resumed. */
    private @Nullable CompletableFuture<Boolean> restored;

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
        this.attachment = broker.attachment();
        this.arrival = attachment.thenApply(open -> open.registry().arrive());
        this.login = new Login(kind, request.user(), request.password(), request.clientId(), events);
    }

    public String clientId() {
        return request.clientId();
    }

    /** An ID that no other connection has ever had, and that a resumption keeps. Only once it has its client ID. */
    public String id() {
        return registration().connection();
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
        String hash = Optional.ofNullable(grant)
                .map(Login.Grant::hash)
                .map(Login::fingerprint)
                .orElse("");
        return new Resumption(standing(), row.roles(), row.tenant(), request.address(), connectedAt, hash);
    }

    private synchronized Registration registration() {
        return Objects.requireNonNull(registration, "the connection has not taken its client ID");
    }

    /** Completes once its user is accepted, or is left to the broker. It fails with {@link Denied} if it is neither. */
    public CompletableFuture<?> checked() {
        return attachment.thenCompose(open -> login.verdict).thenAccept(verdict -> {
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

    /** Takes its places under the limits, and then its client ID. Call it once, after it is {@link #checked}. */
    public CompletableFuture<?> takeId() {
        return attachment
                .thenCompose(open -> takePlaces(open, false)
                        .thenCompose(placed -> Objects.requireNonNull(arrival))
                        .thenCompose(this::askForId)
                        .thenAccept(admitted -> {
                            sessions =
                                    open.sessions().holdersIn(admitted.result()).withAll(sessions.current());
                            arrival = null;
                            displacedOn = admitted.displaced()
                                    .map(owner -> owner.broker().intern())
                                    .orElse(null);
                            keep(admitted.registration());
                        }))
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(explain(error)));
    }

    private Throwable explain(Throwable error) {
        if (Rows.is(error, ErrorCode.TOO_LARGE)) {
            return new Denied(Reason.BAD_ID, "the client ID is too long");
        } else if (Rows.is(error, ErrorCode.ABORTED)) {
            return new Denied(Reason.ID_IN_USE, "the client ID is in use");
        } else if (Rows.is(error, ErrorCode.NO_SUCH_TABLE)) {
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
        sessions = broker.unlistedSessions().holdersBesides(broker.name());
        Arrival ofUser = came.as(login.claimant());
        admission = request.takesOver()
                ? ofUser.admitAsync(clientId(), arguments(), events)
                : ofUser.admitIfFreeAsync(clientId(), arguments(), events);
        return admission;
    }

    private synchronized Arguments arguments() {
        return Devices.arguments(tenant, request.address(), connectedAt);
    }

    private synchronized void requireWanted() {
        if (released != null) {
            throw new CancellationException("the connection was released");
        } else if (isClosed) {
            throw TwinlogException.of(ErrorCode.UNAVAILABLE, "the user changed during the admission");
        }
    }

    private void keep(Registration held) {
        synchronized (this) {
            registration = held;
            admission = null;
            if (released != null) {
                held.release();
                return;
            }
            attachment.join().kicks().follow(this);
        }
        attachment.join().kicks().check(this);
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
        return (request.cleanStart() ? sessions.after(request, broker.name(), List.of()) : sessions).staleBrokers();
    }

    /** Records on disk that the stale sessions of these brokers are gone for good. Refuse the client if it fails. */
    public CompletableFuture<?> confirmDiscarded(Collection<String> brokers) {
        return login.kind == Login.Kind.SAME_HASH
                ? CompletableFuture.failedFuture(
                        TwinlogException.of(ErrorCode.UNAVAILABLE, "a resumed connection cannot begin a session"))
                : recordSession(brokers);
    }

    /**
     * Records on disk what its request does to the ID's stored sessions, and that this broker has discarded its stale one. Most
     * requests change nothing, and cost nothing.
     */
    public CompletableFuture<?> recordSession() {
        return recordSession(List.of(broker.name()));
    }

    CompletableFuture<?> recordSession(Collection<String> discarded) {
        Sessions.Holders next = sessions.after(request, broker.name(), discarded);
        boolean mayBeUnlisted = request.keepsSession() && broker.sessionAudit().isForgetting(clientId());
        return next.equals(sessions) && !mayBeUnlisted
                ? CompletableFuture.completedFuture(true)
                : attachment.thenCompose(open -> open.sessions().write(registration(), next));
    }

    /** Waits for as long as it takes to put its row back. */
    CompletableFuture<?> resume(Resumption earlier) {
        Rights rights = login.computeRights();
        Attachment open = attachment.join();
        if (!rights.roles().containsAll(earlier.roles()) || !Objects.equals(rights.tenant(), earlier.tenant())) {
            throw new Denied(Reason.BAD_USER, "the user has lost a role, or has another tenant");
        } else if (open.kicks().ends(earlier.standing())) {
            throw new Denied(Reason.KICKED, "the connection was kicked");
        }
        CompletableFuture<Boolean> back = new CompletableFuture<>();
        synchronized (this) {
            restored = back;
        }
        return takePlaces(open, true)
                .thenCompose(counted -> open.registry().resumeAsync(earlier.standing(), arguments(), events))
                .thenAccept(this::keep)
                .thenCompose(kept -> back);
    }

    Standing standing() {
        return registration().standing();
    }

    void close(Why why) {
        synchronized (this) {
            if (isClosed) {
                return;
            }
            isClosed = true;
        }
        var unused = handedOver.thenRun(() -> listener.onClose(why));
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
            if (registration != null) {
                attachment.join().kicks().forget(this);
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
                hasOtherTenant = !Objects.equals(tenant, login.tenant());
            }
            if (hasAsked && hasOtherTenant) {
                close(Why.USER);
                return;
            } else if (hasAsked) {
                var unused = count(attachment.join(), true);
            }
            var unused = handedOver.thenRun(listener::onChanged);
        }

        @Override
        public void onLost(Loss why) {
            resuming()
                    .ifPresent(back -> back.completeExceptionally(
                            why == Loss.DISPLACED
                                    ? new Denied(Reason.ID_IN_USE, "a later connection has the client ID")
                                    : TwinlogException.of(ErrorCode.UNAVAILABLE, "the broker's registry has closed")));
            close(why == Loss.DISPLACED ? Why.DISPLACED : Why.CLOSED);
        }

        @Override
        public void onRestored() {
            resuming().ifPresent(back -> back.complete(true));
        }

        private Optional<CompletableFuture<Boolean>> resuming() {
            synchronized (Connection.this) {
                return Optional.ofNullable(restored);
            }
        }

        @Override
        public CompletionStage<Boolean> isStillOpen() {
            return listener.isStillOpen();
        }
    }
}
