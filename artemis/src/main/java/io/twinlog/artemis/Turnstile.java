package io.twinlog.artemis;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.mqtt.MqttConnAckMessage;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectPayload;
import io.netty.handler.codec.mqtt.MqttConnectReturnCode;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttMessageBuilders;
import io.netty.handler.codec.mqtt.MqttVersion;
import io.netty.util.ReferenceCountUtil;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Loss;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Stands before Artemis in one connection's pipeline, and holds its CONNECT back until Twinlog has admitted it. No thread waits
 * meanwhile. Its state belongs to the connection's thread.
 *
 * <p>Artemis too closes an older connection with the same ID, but goes by the order in which its threads get to them. So a
 * CONNECT is passed on only once this broker's earlier connections with that ID are gone.
 */
final class Turnstile extends ChannelDuplexHandler {
    /** A client may send packets straight after its CONNECT. Past this many, the socket is not read. */
    private static final int MOST_HELD = 4;

    /** How long Artemis may still be working on the CONNECT of a connection that has closed. */
    private static final long ANSWER_SECONDS = 1;

    private static final byte SESSION_TAKEN_OVER = (byte) 0x8E;
    private static final byte SERVER_SHUTTING_DOWN = (byte) 0x8B;

    private enum State {
        NEW,
        ADMITTING,
        /** Artemis has the CONNECT, and has not yet answered it. */
        CONNECTING,
        OPEN,
        REFUSED
    }

    private final Store store;
    private final Map<String, Turnstile> byClientId;
    private final Queue<MqttMessage> held = new ArrayDeque<>(2);
    /** Completes once Artemis will do no more for this connection. */
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();

    private State state = State.NEW;
    private boolean speaksMqtt5;
    private @Nullable Loss loss;
    private volatile @Nullable ChannelHandlerContext context;
    private volatile Version admittedAt = Version.ZERO;
    /** Completes once it has ended, and so have the connections that had its ID before it. */
    private final CompletableFuture<Boolean> gone = new CompletableFuture<>();

    Turnstile(Store store, Map<String, Turnstile> byClientId) {
        this.store = store;
        this.byClientId = byClientId;
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
        var unused = added.channel().closeFuture().addListener(closed -> onClosed());
    }

    private ChannelHandlerContext context() {
        return Objects.requireNonNull(context);
    }

    @Override
    public void channelRead(ChannelHandlerContext unused, Object packet) {
        MqttMessage message = (MqttMessage) packet;
        boolean isConnect = message instanceof MqttConnectMessage;
        if (state == State.NEW && message instanceof MqttConnectMessage connect) {
            state = State.ADMITTING;
            held.add(connect);
            admit(connect);
        } else if (state == State.ADMITTING && !isConnect) {
            held.add(message);
            if (held.size() >= MOST_HELD) {
                context().channel().config().setAutoRead(false);
            }
        } else if ((state == State.CONNECTING || state == State.OPEN) && !isConnect) {
            context().fireChannelRead(message);
        } else {
            // The protocol allows exactly one CONNECT, and nothing before it.
            ReferenceCountUtil.release(message);
            var unusedClose = context().channel().close();
        }
    }

    private void admit(MqttConnectMessage connect) {
        speaksMqtt5 = connect.variableHeader().version() == MqttVersion.MQTT_5.protocolLevel();
        MqttConnectPayload payload = connect.payload();
        if (payload.userName() == null || payload.passwordInBytes() == null) {
            refuse(ErrorCode.CONDITION_FAILED);
            return;
        }
        // Artemis makes up an ID for a client that has none, so it can meet no other.
        String clientId =
                payload.clientIdentifier().isEmpty() ? UUID.randomUUID().toString() : payload.clientIdentifier();
        var unused = store.admit(clientId, payload.userName(), payload.passwordInBytes(), this::dismiss, ended)
                .whenCompleteAsync(
                        (admission, error) -> {
                            if (error == null) {
                                onAdmitted(clientId, admission);
                            } else {
                                refuse(
                                        TwinlogException.unwrap(error) instanceof TwinlogException failure
                                                ? failure.code()
                                                : ErrorCode.INTERNAL);
                            }
                        },
                        context().executor());
    }

    private void onAdmitted(String clientId, Admission admission) {
        admittedAt = admission.version();
        var unusedRelease = ended.thenRun(admission.registration()::release);
        Turnstile other;
        boolean isLatest;
        synchronized (byClientId) {
            other = byClientId.get(clientId);
            isLatest = other == null || other.admittedAt.compareTo(admittedAt) < 0;
            if (isLatest) {
                byClientId.put(clientId, this);
            }
        }
        if (!isLatest) {
            dismiss(Loss.DISPLACED);
            return;
        }
        CompletableFuture<Boolean> wayIsClear = other == null ? CompletableFuture.completedFuture(true) : other.gone;
        var unusedEnd = ended.runAfterBoth(wayIsClear, () -> {
            byClientId.remove(clientId, this);
            gone.complete(true);
        });
        if (other == null) {
            passOn();
        } else {
            other.dismiss(Loss.DISPLACED);
            var unusedPass = wayIsClear.thenRunAsync(this::passOn, context().executor());
        }
    }

    private void passOn() {
        if (state == State.ADMITTING && context().channel().isActive()) {
            state = State.CONNECTING;
            if (held.size() >= MOST_HELD) {
                context().channel().config().setAutoRead(true);
            }
            while (!held.isEmpty()) {
                context().fireChannelRead(held.remove());
            }
        }
    }

    @Override
    public void write(ChannelHandlerContext unused, Object packet, ChannelPromise promise) {
        var unusedWrite = context().write(packet, promise);
        if (state == State.CONNECTING && packet instanceof MqttConnAckMessage) {
            state = State.OPEN;
            if (loss != null) {
                dismiss(loss);
            }
        }
    }

    /** From any thread. */
    private void dismiss(Loss why) {
        context().executor().execute(() -> {
            loss = why;
            if (state == State.ADMITTING) {
                refuse(ErrorCode.UNAVAILABLE);
            } else if (state == State.OPEN && speaksMqtt5) {
                byte reason = why == Loss.DISPLACED ? SESSION_TAKEN_OVER : SERVER_SHUTTING_DOWN;
                closeWith(MqttMessageBuilders.disconnect().reasonCode(reason).build());
            } else if (state == State.OPEN) {
                state = State.REFUSED;
                var unusedClose = context().channel().close();
            }
        });
    }

    private void refuse(ErrorCode code) {
        MqttConnectReturnCode answer = switch (code) {
            case CONDITION_FAILED ->
                speaksMqtt5
                        ? MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USERNAME_OR_PASSWORD
                        : MqttConnectReturnCode.CONNECTION_REFUSED_BAD_USER_NAME_OR_PASSWORD;
            case TOO_LARGE ->
                speaksMqtt5
                        ? MqttConnectReturnCode.CONNECTION_REFUSED_CLIENT_IDENTIFIER_NOT_VALID
                        : MqttConnectReturnCode.CONNECTION_REFUSED_IDENTIFIER_REJECTED;
            default ->
                speaksMqtt5
                        ? MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE_5
                        : MqttConnectReturnCode.CONNECTION_REFUSED_SERVER_UNAVAILABLE;
        };
        closeWith(MqttMessageBuilders.connAck().returnCode(answer).build());
    }

    /** It does not wait for a client that has stopped reading. */
    private void closeWith(MqttMessage lastWord) {
        state = State.REFUSED;
        var unusedWrite = context().writeAndFlush(lastWord);
        var unusedClose = context().channel().close();
    }

    private void onClosed() {
        held.forEach(ReferenceCountUtil::release);
        held.clear();
        long delay = state == State.CONNECTING ? ANSWER_SECONDS : 0;
        state = State.REFUSED;
        // Even with no delay this runs after Artemis has heard of the close.
        var unusedEnd = context().executor().schedule(() -> ended.complete(true), delay, TimeUnit.SECONDS);
    }
}
