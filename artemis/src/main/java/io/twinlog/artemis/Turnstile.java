package io.twinlog.artemis;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttMessageType;
import io.netty.handler.codec.mqtt.MqttSubAckMessage;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.FutureListener;
import io.twinlog.broker.Cause;
import io.twinlog.broker.Connection;
import io.twinlog.broker.ConnectionListener;
import io.twinlog.broker.Connector;
import io.twinlog.broker.Denied;
import io.twinlog.broker.Fate;
import io.twinlog.broker.Handshake;
import io.twinlog.broker.Login;
import io.twinlog.broker.Receipts;
import io.twinlog.broker.SessionClaim;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Claimant;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import org.apache.activemq.artemis.core.remoting.impl.netty.NettyConnection;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.jspecify.annotations.Nullable;

/**
 * Takes the place of the decoder in one connection's pipeline, and holds its CONNECT back. It is Artemis's part in the
 * {@link Handshake}, and then passes the packets on. No thread waits meanwhile. Its state belongs to the connection's thread.
 *
 * <p>A client that has sent its packets and left takes no ID, since its next connection may have that by now. They are still delivered,
 * apart from its {@link Resends}. It begins no stored session, since its device may have made a clean start elsewhere by then.
 */
final class Turnstile extends ChannelDuplexHandler implements ConnectionListener, Connector {
    private static final byte SESSION_TAKEN_OVER = (byte) 0x8E;
    private static final byte SERVER_SHUTTING_DOWN = (byte) 0x8B;
    private static final byte NOT_AUTHORIZED = (byte) 0x87;
    private static final byte ADMINISTRATIVE_ACTION = (byte) 0x98;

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
    /** Set while it is admitting. */
    private @Nullable Handshake handshake;
    /** The client ID that Artemis was given. */
    private String sessionId = "";

    private boolean idIsAssigned;
    private boolean idIsMadeUp;
    private boolean speaksMqtt5;
    /** Set once Twinlog and Artemis have both accepted it. */
    private volatile @Nullable Login login;

    /** Set once all that is left is to deliver its packets, which no later connection need cut short. */
    private boolean onlyDelivers;

    /** Set if it was not admitted, and has no session that lasts. Its consumers would take messages, which would end with it. */
    private boolean mayNotSubscribe;
    /** Set if the client had left before Artemis got its CONNECT, and has a session that lasts. */
    private @Nullable Resends resends;

    private final TopicAliases topics = new TopicAliases();

    /** Set once its session is recorded, if that lasts or the device has brought receipts. */
    private volatile @Nullable Repeats repeats;

    /** The digests that Artemis had kept without their session, by their numbers. */
    private Map<Integer, Integer> leftOver = Map.of();

    /** The answers to repeats, until they can follow the CONNACK. */
    private @Nullable List<MqttMessage> earlyAnswers;

    /** The ID whose outdated session it has ended. */
    private @Nullable String replaced;

    private boolean sessionLasts;
    /** Artemis has the CONNECT, but not yet all that was held. It gets the rest even if the connection closes. */
    private boolean replays;

    private boolean closed;
    private @Nullable Throwable failure;
    private @Nullable Why loss;

    /** Set from its CONNECT on. */
    private volatile @Nullable Connection connection;

    /** What a close by Artemis would be for. */
    private volatile Cause artemisCause = Cause.BY_BROKER;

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
            Connects.flaw(first).ifPresentOrElse(this::refuse, this::beginHandshake);
        } else if (state == State.ADMITTING && !isConnect) {
            held.add(message);
            if (isDisconnect(message)) {
                handshake().onLeaving();
            }
        } else if ((state == State.CONNECTING || state == State.OPEN || replays) && !isConnect) {
            if (isDisconnect(message)) {
                noteEnd(Cause.LEFT);
            }
            passOn(topics.resolve(message));
        } else {
            // The protocol allows exactly one CONNECT, and nothing before it.
            ReferenceCountUtil.release(message);
            held.discard();
            close();
        }
    }

    private static boolean isDisconnect(MqttMessage message) {
        return message.decoderResult().isSuccess() && message.fixedHeader().messageType() == MqttMessageType.DISCONNECT;
    }

    private void noteEnd(Cause cause) {
        Optional.ofNullable(connection).ifPresent(own -> own.noteEnd(cause));
    }

    /** A client of MQTT 5 is told so in its answer, and stays. From any thread. */
    static void onForbiddenTopic(RemotingConnection client) {
        Turnstile own = client.getTransportConnection() instanceof NettyConnection netty
                ? netty.getNettyChannel().pipeline().get(Turnstile.class)
                : null;
        if (own != null && !own.speaksMqtt5) {
            own.artemisCause = Cause.FORBIDDEN_TOPIC;
        }
    }

    @Override
    public void close(ChannelHandlerContext closing, ChannelPromise promise) {
        if (failure == null && isOpen()) {
            noteEnd(artemisCause);
        }
        var unused = closing.close(promise);
    }

    private void passOn(MqttMessage packet) {
        Repeats known = repeats;
        if (mayNotSubscribe && packet instanceof MqttSubscribeMessage) {
            return;
        } else if (resends != null) {
            resends.filter(packet).ifPresent(rest -> artemis.read(sessionId, rest));
        } else if (known == null) {
            artemis.read(sessionId, packet);
        } else {
            known.onRead(packet, rest -> artemis.read(sessionId, rest), this::answerRepeat);
        }
    }

    private void answerRepeat(MqttMessage answer) {
        if (state == State.CONNECTING) {
            earlyAnswers = Objects.requireNonNullElseGet(earlyAnswers, ArrayList::new);
            earlyAnswers.add(answer);
        } else if (state == State.OPEN) {
            var unusedNote = artemis.noteActivity();
            var unused = context().writeAndFlush(answer);
        }
    }

    private void beginHandshake() {
        Connection own = store.broker.connect(
                Connects.request(connect(), artemis.connection.getRemoteAddress(), artemis.allowsTakeovers()), this);
        connection = own;
        artemis.onKeepAliveTimeout(() -> own.noteEnd(Cause.KEEP_ALIVE));
        released = ended.thenCompose(over -> own.release());
        store.connectionLogins.note(context().channel(), own.login());
        handshake = new Handshake(own, this, this::onItsThread);
        handshake.start();
    }

    private Handshake handshake() {
        return Objects.requireNonNull(handshake);
    }

    private <T> CompletableFuture<?> then(CompletableFuture<T> part, Function<T, CompletableFuture<?>> next) {
        return handshake == null ? new CompletableFuture<>() : handshake.then(part, next);
    }

    @Override
    public CompletableFuture<?> vet(Connection own) {
        return then(
                ticket.await(Intake.Step.VETTING),
                place -> then(artemis.objection(own.login(), connect().payload(), speaksMqtt5), objection -> {
                    ticket.leave();
                    // Its user may have changed or its broker be stopping, which the login module can only answer with
                    // a denial.
                    boolean isInDoubt =
                            own.login().hasEnded() || store.broker.db().isClosed();
                    objection.ifPresent(
                            answer -> closeWith(isInDoubt ? Refusal.UNAVAILABLE.answer(speaksMqtt5) : answer));
                    return DONE;
                }));
    }

    @Override
    public CompletableFuture<?> catchUp(Connection own) {
        login = own.login();
        CompletableFuture<?> dated = held.hasSentAhead() ? own.noteOwner() : DONE;
        CompletableFuture<?> watched = Connects.hasDelayedWill(connect()) ? store.wills.expectOne() : DONE;
        return held.catchUp().thenCompose(unused -> dated).thenCompose(unused -> watched);
    }

    @Override
    public CompletableFuture<?> awaitLocalOwner(Connection own) {
        if (sessionLasts && !held.isEmpty() && ids.isOvertaken(clientId(), this)) {
            // Its link has died with no close, and the device has repeated these packets on its next one.
            var unusedClose = context().channel().close();
            handshake().onGone();
            return DONE;
        }
        LocalIds.Place owner = ids.latest(clientId())
                .filter(local -> !artemis.allowsTakeovers()
                        || !claimant().mayDisplace(local.holder().claimant()))
                .orElse(null);
        if (owner != null && owner.holder().isOpen()) {
            throw new Denied(Denied.Reason.ID_IN_USE, "another connection has the client ID on this broker");
        }
        return owner == null ? DONE : owner.released();
    }

    @Override
    public CompletableFuture<?> settleSession(Connection own) {
        Optional<CompletableFuture<?>> turn = ids.queue(clientId(), this, own.admittedAt(), ended, released);
        if (turn.isEmpty()) {
            handshake().onLost(Why.DISPLACED);
            return DONE;
        }
        return then(turn.get(), unused -> obeyVerdict(own.session()));
    }

    private CompletableFuture<?> obeyVerdict(SessionClaim claim) {
        SessionStamps stamps = store.auditor.stamps();
        SessionClaim.Verdict verdict = claim.judge(stamps.of(clientId()), List.of());
        String clientId = clientId();
        Fate fate = store.shelf.fateOf(
                clientId, verdict.fate(), connect().variableHeader().isCleanSession());
        if (fate == Fate.OUTDATED) {
            replaced = clientId;
            // The watch may have yet to bring the news.
            store.shelf.onMoved(clientId, claim.movedAt());
        } else if (fate == Fate.CURRENT && claim.continuesHere() && !artemis.wouldResume(connect())) {
            leftOver = LocalReceipts.openOn(store.server, clientId);
        }
        if (store.shelf.brought().has(clientId)) {
            replaced = clientId;
        }
        boolean endsBrought = fate == Fate.ENDED || connect().variableHeader().isCleanSession();
        return then(
                artemis.awaiting(store.shelf.brought().prepare(clientId, endsBrought)),
                ended -> then(
                        prepareSession(fate), prepared -> artemis.awaiting(store.stamp(clientId, verdict.newStamp()))));
    }

    @Override
    public CompletableFuture<?> recordSession(Connection own) {
        return then(store.recordClaim(clientId(), own.session(), artemis.aliases()), recorded -> {
            Receipts receipts = own.session().receipts();
            leftOver.forEach(receipts::recover);
            boolean isRestored = own.session().isFromBeforeARestore();
            if (Connects.sessionGoesOn(connect())
                    || isRestored
                    || !receipts.text().isEmpty()) {
                LocalReceipts local = LocalReceipts.attach(context().channel(), store.server, clientId(), isRestored);
                if (artemis.wouldResume(connect())) {
                    local.resume(receipts);
                }
                String clientId = clientId();
                repeats = new Repeats(
                        receipts,
                        local,
                        store.exchanges,
                        () -> store.shelf.expiries().note(clientId));
            }
            return DONE;
        });
    }

    @Override
    public CompletableFuture<?> awaitRoom() {
        return then(held.turnToReplay(), mayReplay -> ticket.await(Intake.Step.SESSION));
    }

    @Override
    public CompletableFuture<?> prepareDelivery(boolean isRefused) {
        onlyDelivers = true;
        return isRefused || ids.isOvertaken(clientId(), this)
                ? prepareDeliveryAs(false)
                : then(store.isFree(clientId(), artemis.wouldResume(connect())), this::prepareDeliveryAs);
    }

    private CompletableFuture<?> prepareDeliveryAs(boolean itself) {
        String clientId = clientId();
        Optional<CompletableFuture<?>> turn = itself && !ids.isOvertaken(clientId, this) && mayUseSession()
                ? ids.queue(clientId, this, Version.ZERO, ended, ended)
                : Optional.empty();
        if (turn.isEmpty()) {
            connect = Connects.asAStranger(connect());
            artemis.makeRoomBeside();
            idIsMadeUp = true;
        }
        return then(turn.orElse(DONE), unused -> then(prepareSession(Fate.CURRENT), prepared -> awaitRoom()));
    }

    private boolean mayUseSession() {
        return SessionClaim.isOpenTo(claimant(), store.auditor.stamps().of(clientId()));
    }

    private CompletableFuture<?> prepareSession(Fate fate) {
        return artemis.awaiting(store.shelf.prepare(clientId(), Objects.requireNonNull(login), fate));
    }

    @Override
    public void accept() {
        handshake = null;
        state = State.CONNECTING;
        boolean goesOn = Connects.sessionGoesOn(connect());
        boolean isCutShort = onlyDelivers && goesOn && !artemis.wouldResume(connect());
        mayNotSubscribe = onlyDelivers && (isCutShort || !goesOn);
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
        Optional.ofNullable(repeats).ifPresent(known -> known.onWrite(packet));
        if (packet instanceof MqttSubAckMessage) {
            // A forbidden subscription closes nothing.
            artemisCause = Cause.BY_BROKER;
        }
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
            Optional.ofNullable(earlyAnswers).ifPresent(answers -> answers.forEach(this::answerRepeat));
            earlyAnswers = null;
            ticket.leave();
            if (loss != null) {
                onClose(loss);
            }
        }
    }

    /** From any thread. */
    @Override
    public void onClose(Why why) {
        onItsThread(() -> lose(why));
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
        if (why == Why.DISPLACED) {
            noteEnd(Cause.DISPLACED);
        }
        if (handshake != null) {
            handshake.onLost(why);
        } else if (why == Why.USER) {
            held.discard();
            disconnect(NOT_AUTHORIZED);
        } else if (state == State.OPEN) {
            disconnect(
                    switch (why) {
                        case DISPLACED -> SESSION_TAKEN_OVER;
                        case KICKED -> ADMINISTRATIVE_ACTION;
                        default -> SERVER_SHUTTING_DOWN;
                    });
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

    @Override
    public void refuse(Throwable cause) {
        handshake = null;
        if (state == State.ADMITTING) {
            held.discard();
            refuse(Refusal.of(cause));
        }
    }

    private void refuse(Refusal why) {
        closeWith(why.answer(speaksMqtt5));
    }

    /** It does not wait for a client that has stopped reading. */
    private void closeWith(MqttMessage lastWord) {
        var unusedWrite = context().writeAndFlush(lastWord);
        close();
    }

    private void close() {
        if (!closed) {
            noteEnd(artemisCause);
        }
        if (closed && !replays) {
            end();
        } else if (state != State.OVER) {
            moveOnTo(State.CLOSING);
            var unused = context().channel().close();
        }
    }

    private void moveOnTo(State next) {
        state = next;
        if (handshake != null) {
            handshake.abandon();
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
        if (handshake != null && !held.isEmpty()) {
            handshake.onGone();
            endWithTheThread();
        } else if (replays) {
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
            moveOnTo(State.OVER);
            held.discard();
            var unused = artemis.hangUp(failure)
                    .handle((done, error) -> true)
                    .thenCompose(done -> settleReceipts())
                    .thenCompose(done -> withdrawOffers())
                    .whenComplete((done, error) -> {
                        ticket.leave();
                        ended.complete(true);
                    });
        }
    }

    private CompletableFuture<?> settleReceipts() {
        Repeats known = repeats;
        Optional.ofNullable(known).ifPresent(Repeats::onEnd);
        return known == null || !known.awaitsAnswers()
                ? DONE
                : artemis.stored()
                        .thenAccept(
                                isStored -> known.settle(number -> isStored && artemis.hasAccepted(sessionId, number)));
    }

    private CompletableFuture<?> withdrawOffers() {
        return replaced == null ? DONE : store.retired.withdraw(replaced);
    }
}
