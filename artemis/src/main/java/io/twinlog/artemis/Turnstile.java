package io.twinlog.artemis;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.FutureListener;
import io.twinlog.broker.Connection;
import io.twinlog.broker.ConnectionListener;
import io.twinlog.broker.Login;
import io.twinlog.broker.SessionClaim;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Claimant;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of the decoder in one connection's pipeline, and holds its CONNECT back. It checks the user, asks whether Artemis
 * would let the client in, and only then takes the ID. No thread waits meanwhile. Its state belongs to the connection's thread.
 *
 * <p>A client that has sent its packets and left takes no ID, since its next connection may have that by now. They are still delivered,
 * apart from its {@link Resends}. It begins no stored session, since its device may have made a clean start elsewhere by then.
 */
final class Turnstile extends ChannelDuplexHandler implements ConnectionListener {
    private static final byte SESSION_TAKEN_OVER = (byte) 0x8E;
    private static final byte SERVER_SHUTTING_DOWN = (byte) 0x8B;
    private static final byte NOT_AUTHORIZED = (byte) 0x87;
    private static final byte ADMINISTRATIVE_ACTION = (byte) 0x98;
    private static final CompletableFuture<?> NOW = CompletableFuture.completedFuture(true);

    private enum State {
        NEW,
        ADMITTING,
        /** Artemis has the CONNECT, and has not yet answered it. */
        CONNECTING,
        OPEN,
        CLOSING,
        OVER
    }

    private final Store store;
    private final ArtemisSide artemis;
    private final LocalIds ids;
    private final HeldPackets held;
    private final Intake.Ticket ticket;
    /** Completes once Artemis will do no more for this connection. */
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    /** Completes after that, once Twinlog too has forgotten it. */
    private CompletableFuture<?> released = ended;

    private State state = State.NEW;
    private @Nullable MqttConnectMessage connect;
    /** The client ID that Artemis was given. */
    private String sessionId = "";

    private boolean idIsAssigned;
    private boolean idIsMadeUp;
    private boolean speaksMqtt5;
    /** Set once Twinlog and Artemis have both accepted it. */
    private volatile @Nullable Login login;

    /** Set once all that is left is to deliver its packets, which no later connection need cut short. */
    private boolean onlyDelivers;

    /** Set if the client had left before Artemis got its CONNECT, and has a session that lasts. */
    private @Nullable Resends resends;

    private boolean sessionLasts;
    /** Artemis has the CONNECT, but not yet all that was held. It gets the rest even if the connection closes. */
    private boolean replays;

    private boolean closed;
    private @Nullable Throwable failure;
    private @Nullable Why loss;
    private volatile @Nullable ChannelHandlerContext context;

    Turnstile(Store store, ArtemisSide artemis, LocalIds ids, HeldPackets held, Intake.Ticket ticket) {
        this.ticket = ticket;
        this.held = held;
        this.store = store;
        this.artemis = artemis;
        this.ids = ids;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    private ChannelHandlerContext context() {
        return Objects.requireNonNull(context);
    }

    boolean isOpen() {
        return context().channel().isActive();
    }

    private MqttConnectMessage connect() {
        return Objects.requireNonNull(connect);
    }

    /** Only once its user has been accepted. */
    Claimant claimant() {
        return Objects.requireNonNull(login).claimant();
    }

    private String clientId() {
        return connect().payload().clientIdentifier();
    }

    @Override
    public void channelRead(ChannelHandlerContext unused, Object bytes) {
        try {
            held.read((ByteBuf) bytes, this::onPacket);
        } catch (IOException e) {
            held.discard();
            onBacklogLost(e);
        }
    }

    private void onBacklogLost(Throwable cause) {
        store.broker.noteUnavailable(new IOException("what a client sent before its CONNACK cannot be kept: " + cause));
        if (state == State.ADMITTING) {
            closeWith(Refusal.UNAVAILABLE.answer(speaksMqtt5));
        } else {
            close();
        }
    }

    private void onPacket(MqttMessage message) {
        boolean isConnect = message instanceof MqttConnectMessage;
        if (state == State.NEW && message instanceof MqttConnectMessage first && !artemis.rejects(first)) {
            state = State.ADMITTING;
            held.begin(first.fixedHeader().remainingLength());
            speaksMqtt5 = Connects.isMqtt5(first);
            idIsAssigned = first.payload().clientIdentifier().isEmpty();
            sessionLasts = !idIsAssigned && Connects.sessionLasts(first);
            connect = idIsAssigned ? Connects.withNewId(first) : first;
            ids.arrive(clientId(), this, ended);
            Connects.flaw(first).ifPresentOrElse(this::refuse, this::checkUser);
        } else if (state == State.ADMITTING && !isConnect) {
            held.add(message);
        } else if ((state == State.CONNECTING || state == State.OPEN || replays) && !isConnect) {
            (resends == null ? Optional.of(message) : resends.filter(message))
                    .ifPresent(packet -> artemis.read(sessionId, packet));
        } else {
            // The protocol allows exactly one CONNECT, and nothing before it.
            ReferenceCountUtil.release(message);
            held.discard();
            close();
        }
    }

    /** Goes on with the admission on the connection's thread, unless it has ended meanwhile. */
    private <T> void then(CompletableFuture<T> step, Consumer<T> next) {
        if (step.isDone()) {
            goOn(step, next);
        } else {
            var unused = step.whenComplete((value, error) -> onItsThread(() -> goOn(step, next)));
        }
    }

    private <T> void goOn(CompletableFuture<T> done, Consumer<T> next) {
        try {
            if (state == State.ADMITTING) {
                next.accept(done.join());
            }
        } catch (RuntimeException | LinkageError | OutOfMemoryError error) {
            onItsThread(() -> {
                if (state == State.ADMITTING) {
                    refuseFor(error);
                }
            });
        }
    }

    private void checkUser() {
        Connection own = store.broker.connect(
                Connects.request(connect(), artemis.connection.getRemoteAddress(), artemis.allowsTakeovers()), this);
        released = ended.thenCompose(over -> own.release());
        store.connectionLogins.note(context().channel(), own.login());
        then(own.checked(), accepted -> then(ticket.await(Intake.Step.VETTING), unused -> askArtemis(own)));
    }

    private void askArtemis(Connection own) {
        then(artemis.objection(own.login(), connect().payload(), speaksMqtt5), objection -> {
            ticket.leave();
            if (objection.isPresent()
                    && (own.login().hasEnded() || store.broker.db().isClosed())) {
                // Its user has changed or its broker is stopping, which the login module can only answer with a denial.
                refuse(Refusal.UNAVAILABLE);
            } else {
                objection.ifPresentOrElse(this::closeWith, () -> onAccepted(own));
            }
        });
    }

    private void onAccepted(Connection own) {
        login = own.login();
        CompletableFuture<?> dated = held.hasSentAhead() ? own.noteOwner() : NOW;
        CompletableFuture<?> watched = Connects.hasDelayedWill(connect()) ? store.wills.expectOne() : NOW;
        then(held.catchUp().thenCompose(unused -> dated).thenCompose(unused -> watched), unused -> askForId(own));
    }

    private void askForId(Connection own) {
        Optional<LocalIds.Place> owner = ids.latest(clientId())
                .filter(local -> !artemis.allowsTakeovers()
                        || !claimant().mayDisplace(local.holder().claimant()));
        if (closed) {
            then(store.isFree(clientId()), this::deliverWithoutAdmission);
        } else if (sessionLasts && !held.isEmpty() && ids.isOvertaken(clientId(), this)) {
            // Its link has died with no close, and the device has repeated these packets on its next one.
            var unusedClose = context().channel().close();
            deliverWithoutAdmission(false);
        } else if (owner.isEmpty()) {
            admit(own);
        } else if (owner.get().holder().isOpen()) {
            refuse(Refusal.BAD_ID);
        } else {
            then(owner.get().released(), unused -> admit(own));
        }
    }

    private void admit(Connection own) {
        then(
                own.takeId(),
                taken -> ids.queue(clientId(), this, own.admittedAt(), ended, released)
                        .ifPresentOrElse(
                                turn -> then(turn, unused -> settleSession(own.session())),
                                () -> refuse(Refusal.UNAVAILABLE)));
    }

    private void settleSession(SessionClaim claim) {
        SessionStamps stamps = store.auditor.stamps();
        SessionClaim.Verdict verdict = claim.judge(stamps.of(clientId()), List.of());
        then(
                prepareSession(verdict.isStale(), claim.hasBeenElsewhere()),
                prepared -> then(
                        artemis.stampSession(stamps, clientId(), verdict.newStamp()),
                        stamped -> passOnAfter(store.recordClaim(clientId(), claim, artemis.aliases()))));
    }

    private void deliverWithoutAdmission(boolean idIsFree) {
        onlyDelivers = true;
        String clientId = clientId();
        Optional<CompletableFuture<?>> turn = idIsFree && !ids.isOvertaken(clientId, this) && mayUseSession()
                ? ids.queue(clientId, this, Version.ZERO, ended, ended)
                : Optional.empty();
        if (turn.isEmpty()) {
            connect = Connects.asAStranger(connect());
            artemis.makeRoomBeside();
            idIsMadeUp = true;
        }
        then(turn.orElse(NOW), unused -> passOnAfter(prepareSession(false, false)));
    }

    private boolean mayUseSession() {
        return SessionClaim.isOpenTo(claimant(), store.auditor.stamps().of(clientId()));
    }

    private CompletableFuture<?> prepareSession(boolean isStale, boolean hasBeenElsewhere) {
        return artemis.prepareSession(clientId(), Objects.requireNonNull(login), isStale, hasBeenElsewhere);
    }

    private void passOnAfter(CompletableFuture<?> sessionIsSettled) {
        then(sessionIsSettled, settled -> then(held.turnToReplay(), mayReplay -> awaitSession()));
    }

    private void awaitSession() {
        then(ticket.await(Intake.Step.SESSION), place -> passOn());
    }

    private void passOn() {
        state = State.CONNECTING;
        boolean goesOn = Connects.sessionGoesOn(connect());
        boolean isCutShort = onlyDelivers && goesOn && !artemis.wouldResume(connect());
        artemis.connect(isCutShort ? Connects.withNoSession(connect()) : connect(), idIsAssigned);
        // A made-up ID leaves the real session as it is, whatever this CONNECT says of its end.
        boolean mayRepeat = sessionLasts && (idIsMadeUp || goesOn);
        sessionId = clientId();
        connect = null;
        resends = mayRepeat && (onlyDelivers || !isOpen()) ? new Resends(goesOn && !isCutShort) : null;
        replays = true;
        var unused = held.replay(this::onPacket, artemis::isBusy).whenComplete((done, error) -> {
            replays = false;
            if (error != null) {
                onBacklogLost(error);
            } else if (closed) {
                end();
            }
        });
    }

    @Override
    public void write(ChannelHandlerContext unused, Object packet, ChannelPromise promise) {
        // Artemis has just accepted this login. If its second thought lasts, the next CONNECT hears so.
        boolean isSecondThought = state == State.CONNECTING && Refusal.deniesLogin(packet);
        var unusedWrite = context()
                .write(
                        isSecondThought
                                ? Refusal.UNAVAILABLE.answer(speaksMqtt5)
                                : SubscriptionQueues.corrected(context().channel(), packet),
                        promise);
        if (state == State.CONNECTING && packet instanceof MqttConnAckMessage) {
            state = State.OPEN;
            ticket.leave();
            if (loss != null) {
                onClose(loss);
            }
        }
    }

    /** From any thread. */
    @Override
    public void onClose(Why why) {
        onItsThread(why == Why.USER ? this::onRevoked : () -> lose(why));
    }

    @Override
    public void onChanged() {
        Optional.ofNullable(login).ifPresent(store.sessions::onNewRights);
    }

    private void onItsThread(Runnable task) {
        try {
            context().executor().execute(task);
        } catch (RejectedExecutionException acceptorHasStopped) {
            // The connection is closed, and ends with its thread.
        }
    }

    private void lose(Why why) {
        loss = why;
        if (state == State.ADMITTING && !onlyDelivers) {
            refuse(Refusal.UNAVAILABLE);
        } else if (state == State.OPEN) {
            disconnect(
                    switch (why) {
                        case DISPLACED -> SESSION_TAKEN_OVER;
                        case KICKED -> ADMINISTRATIVE_ACTION;
                        default -> SERVER_SHUTTING_DOWN;
                    });
        }
    }

    /** A client that has no CONNACK yet is told to try again, since its user may have lost only a role. */
    private void onRevoked() {
        held.discard();
        if (state == State.ADMITTING) {
            closeWith(Refusal.UNAVAILABLE.answer(speaksMqtt5));
        } else {
            disconnect(NOT_AUTHORIZED);
        }
    }

    private void disconnect(byte reason) {
        if (state == State.OPEN && speaksMqtt5) {
            closeWith(MqttMessageBuilders.disconnect().reasonCode(reason).build());
        } else {
            close();
        }
    }

    @Override
    public CompletionStage<Boolean> isStillOpen() {
        if (!isOpen()) {
            return CompletableFuture.completedFuture(false);
        }
        return CompletableFuture.completedFuture(held)
                .thenComposeAsync(HeldPackets::poll, context().executor())
                .thenApply(caughtUp -> isOpen());
    }

    private void refuseFor(Throwable error) {
        Refusal why = Refusal.of(error);
        if (why == Refusal.UNAVAILABLE) {
            store.broker.noteUnavailable(error);
        }
        refuse(why);
    }

    /** A rightful client that has left would never hear of a refusal, so its packets are delivered all the same. */
    private void refuse(Refusal why) {
        boolean hasLeft = closed || held.hasDisconnect();
        if (hasLeft && login != null) {
            deliverWithoutAdmission(false);
        } else {
            closeWith(why.answer(speaksMqtt5));
        }
    }

    /** It does not wait for a client that has stopped reading. */
    private void closeWith(MqttMessage lastWord) {
        var unusedWrite = context().writeAndFlush(lastWord);
        close();
    }

    private void close() {
        if (closed && !replays) {
            end();
        } else if (state != State.OVER) {
            state = State.CLOSING;
            var unused = context().channel().close();
        }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext unused, Throwable cause) {
        failure = cause;
        var unusedClose = context().channel().close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext unused) {
        closed = true;
        if (replays || (state == State.ADMITTING && !held.isEmpty())) {
            endWithTheThread();
        } else {
            end();
        }
    }

    /** An acceptor's stop ends its threads, and drops the tasks that would have ended this admission. */
    private void endWithTheThread() {
        Future<?> threadsEnd = context().executor().terminationFuture();
        FutureListener<Object> heir = over -> end();
        var unusedAdd = threadsEnd.addListener(heir);
        var unused = ended.thenRun(() -> {
            var unusedRemove = threadsEnd.removeListener(heir);
        });
    }

    private void end() {
        if (state != State.OVER) {
            state = State.OVER;
            held.discard();
            var unused = artemis.hangUp(failure).whenComplete((done, error) -> {
                ticket.leave();
                ended.complete(true);
            });
        }
    }
}
