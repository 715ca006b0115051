package io.twinlog.artemis;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandler;
import io.netty.handler.codec.mqtt.MqttConnectMessage;
import io.netty.handler.codec.mqtt.MqttConnectPayload;
import io.netty.handler.codec.mqtt.MqttMessage;
import io.netty.handler.codec.mqtt.MqttSubscribeMessage;
import io.netty.util.ReferenceCountUtil;
import io.twinlog.broker.Login;
import java.lang.invoke.VarHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQExceptionType;
import org.apache.activemq.artemis.api.core.ActiveMQRemoteDisconnectException;
import org.apache.activemq.artemis.core.io.IOCallback;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTProtocolHandler;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTProtocolManager;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTProtocolManagerFactory;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.remoting.FailureListener;
import org.apache.activemq.artemis.core.remoting.impl.AbstractAcceptor;
import org.apache.activemq.artemis.core.remoting.impl.netty.ActiveMQChannelHandler;
import org.apache.activemq.artemis.core.remoting.server.impl.RemotingServiceImpl;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.spi.core.protocol.ConnectionEntry;
import org.apache.activemq.artemis.utils.actors.Actor;
import org.jspecify.annotations.Nullable;

/**
 * Artemis's part of one MQTT connection. Its handlers are called directly, so that it can be given packets after the socket has
 * closed, and hear of the close only when it is done with them. That takes three of its private fields.
 */
final class ArtemisSide {
    private static final VarHandle QUEUE = field("mqttMessageActor", Actor.class);
    private static final VarHandle MANAGER = field("protocolManager", MQTTProtocolManager.class);
    private static final VarHandle DESTROYED = PrivateFields.find(MQTTConnection.class, "destroyed", boolean.class);
    private static final long POLL_MILLIS = 5;

    final MQTTConnection connection;

    private final ActiveMQServer server;
    private final SessionLimits limits;
    private final WholeFilters filters;
    private final ChannelHandlerContext context;
    private final ChannelHandlerContext lifeCycle;
    private final MQTTProtocolHandler handler;
    private final MQTTProtocolManager manager;
    private final Actor<MqttMessage> queue;
    private volatile CompletableFuture<?> validation = CompletableFuture.completedFuture(false);
    private volatile boolean hasConnect;

    @SuppressWarnings("unchecked")
    ArtemisSide(
            ActiveMQServer server,
            SessionLimits limits,
            MQTTConnection connection,
            ChannelHandlerContext context,
            WholeFilters filters) {
        this.filters = filters;
        this.server = server;
        this.limits = limits;
        this.connection = connection;
        this.context = context;
        lifeCycle = context.pipeline().context(ActiveMQChannelHandler.class);
        handler = (MQTTProtocolHandler) context.handler();
        manager = (MQTTProtocolManager) MANAGER.get(handler);
        queue = (Actor<MqttMessage>) QUEUE.get(handler);
        stopTakeoversByNotice();
    }

    /** Each acceptor would close any of the broker's connections once another broker makes a session with its ID. */
    private void stopTakeoversByNotice() {
        managersOf(server).forEach(server.getManagementService()::removeNotificationListener);
    }

    /** One for each acceptor that speaks MQTT. */
    static Stream<MQTTProtocolManager> managersOf(ActiveMQServer server) {
        return server.getRemotingService().getAcceptors().values().stream().mapMulti((acceptor, found) -> {
            if (acceptor instanceof AbstractAcceptor known
                    && known.getProtocolMap().get(MQTTProtocolManagerFactory.MQTT_PROTOCOL_NAME)
                            instanceof MQTTProtocolManager manager) {
                found.accept(manager);
            }
        });
    }

    private static VarHandle field(String name, Class<?> type) {
        return PrivateFields.find(MQTTProtocolHandler.class, name, type);
    }

    /** The connection's own method of this name reads a field of its superclass, which it never sets. */
    static boolean isDestroyed(MQTTConnection connection) {
        return (boolean) DESTROYED.getVolatile(connection);
    }

    int mostPacketBytes() {
        return manager.getMqttMaxPacketSize() > 0 ? manager.getMqttMaxPacketSize() : MQTTUtil.MAX_PACKET_SIZE;
    }

    /** Whether packets wait for one of Artemis's threads. */
    boolean isBusy() {
        return queue.remaining() > 0;
    }

    boolean allowsTakeovers() {
        return manager.isAllowLinkStealing();
    }

    /** Asks the broker's interceptors, which do not see the CONNECT again. */
    boolean rejects(MqttConnectMessage connect) {
        return manager.invokeIncoming(connect, connection) != null;
    }

    /** The CONNACK with which the broker would turn this client away, if it would. */
    CompletableFuture<Optional<MqttMessage>> objection(Login login, MqttConnectPayload client, boolean speaksMqtt5) {
        Vetting vetting = new Vetting(server, limits, manager, connection, connection.getSession(), login);
        var objection =
                CompletableFuture.supplyAsync(() -> vetting.objection(client, speaksMqtt5), server.getThreadPool());
        validation = objection;
        return objection;
    }

    /** The connection does not end before this work on its ID's session. */
    CompletableFuture<?> awaiting(CompletableFuture<?> work) {
        validation = work;
        return work;
    }

    /** Completes once what its packets have changed is in the journal. */
    CompletableFuture<Boolean> stored() {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        connection.getSession().getInboundContext().executeOnCompletion(new IOCallback() {
            @Override
            public void done() {
                done.complete(true);
            }

            @Override
            public void onError(int code, String message) {
                done.complete(false);
            }
        });
        return done;
    }

    boolean hasAccepted(String clientId, int number) {
        return server.isActive() && StoredSession.hasAccepted(server, clientId, number);
    }

    QueueAliases aliases() {
        return filters.aliases();
    }

    boolean wouldResume(MqttConnectMessage connect) {
        return !connect.variableHeader().isCleanSession()
                && StoredSession.of(server, connect.payload().clientIdentifier())
                        .isPresent();
    }

    /** @param idIsAssigned whether to tell the client its ID */
    void connect(MqttConnectMessage connect, boolean idIsAssigned) {
        connection.setClientIdAssignedByBroker(idIsAssigned);
        aliases().onConnect(connect.variableHeader().isCleanSession());
        if (noteActivity() && !isDestroyed(connection)) {
            hasConnect = true;
            queue.act(connect);
        }
    }

    /** It runs before Artemis closes the socket. */
    void onKeepAliveTimeout(Runnable note) {
        List<FailureListener> all = new ArrayList<>(connection.getFailureListeners());
        all.add(0, new FailureListener() {
            @Override
            public void connectionFailed(ActiveMQException failure, boolean failedOver) {
                if (failure.getType() == ActiveMQExceptionType.CONNECTION_TIMEDOUT) {
                    note.run();
                }
            }

            @Override
            public void connectionFailed(ActiveMQException failure, boolean failedOver, String scaleDownTarget) {
                connectionFailed(failure, failedOver);
            }
        });
        connection.setFailureListeners(all);
    }

    /** The client's keep-alive time counts from here. Returns whether Artemis still has the connection. */
    boolean noteActivity() {
        ConnectionEntry entry =
                ((RemotingServiceImpl) server.getRemotingService()).getConnectionEntry(connection.getID());
        if (entry != null) {
            entry.lastCheck = System.currentTimeMillis();
        }
        return entry != null;
    }

    /** Lets it have a session beside the connections that have its real ID, whatever its user's limit. */
    void makeRoomBeside() {
        limits.makeRoomBeside(connection);
    }

    void read(String clientId, MqttMessage packet) {
        if (isDestroyed(connection)) {
            ReferenceCountUtil.release(packet);
        } else {
            MqttMessage screened = filters.screen(clientId, packet);
            if (screened instanceof MqttSubscribeMessage subscribe) {
                SubscriptionQueues.onSubscribe(context.channel(), clientId, subscribe);
            }
            handler.channelRead(context, screened);
        }
    }

    /** Tells Artemis that the socket has closed. Completes once it will do no more for this connection. */
    CompletableFuture<Boolean> hangUp(@Nullable Throwable cause) {
        if (!validation.isDone() || isBusy() || !queue.isFlushed()) {
            CompletableFuture<Boolean> done = new CompletableFuture<>();
            CompletableFuture.delayedExecutor(POLL_MILLIS, TimeUnit.MILLISECONDS, Runnable::run)
                    .execute(() -> {
                        var unused = hangUp(cause).whenComplete((over, error) -> done.complete(true));
                    });
            return done;
        }
        try {
            ChannelInboundHandler listener = (ChannelInboundHandler) lifeCycle.handler();
            if (cause != null) {
                listener.exceptionCaught(lifeCycle, cause);
            }
            listener.channelInactive(lifeCycle);
        } catch (Exception e) {
            limits.givePlaceUp(connection);
            return CompletableFuture.failedFuture(e);
        }
        if (!hasConnect) {
            limits.givePlaceUp(connection);
            return CompletableFuture.completedFuture(true);
        }
        return CompletableFuture.completedFuture(true).thenApplyAsync(told -> endSession(), server.getThreadPool());
    }

    /**
     * The handler does the same on another thread, and does not say when. The second of the two does nothing. Failing the whole
     * connection would also hold this thread until the socket's own had got to the close.
     */
    private boolean endSession() {
        try {
            ActiveMQRemoteDisconnectException closed = new ActiveMQRemoteDisconnectException();
            connection.getFailureListeners().forEach(listener -> listener.connectionFailed(closed, false));
        } finally {
            limits.givePlaceUp(connection);
        }
        return true;
    }
}
