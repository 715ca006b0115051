package io.twinlog.artemis;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.mqtt.MqttDecoder;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.persistence.OperationContext;
import org.apache.activemq.artemis.core.postoffice.Binding;
import org.apache.activemq.artemis.core.postoffice.RoutingStatus;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTProtocolHandler;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTStateManager;
import org.apache.activemq.artemis.core.remoting.impl.netty.NettyConnection;
import org.apache.activemq.artemis.core.security.SecurityAuth;
import org.apache.activemq.artemis.core.server.ActivateCallback;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.MessageReference;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.RoutingContext;
import org.apache.activemq.artemis.core.server.ServerConsumer;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.core.server.impl.AddressInfo;
import org.apache.activemq.artemis.core.server.plugin.ActiveMQServerPlugin;
import org.apache.activemq.artemis.core.transaction.Transaction;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.apache.activemq.artemis.spi.core.protocol.SessionCallback;
import org.jspecify.annotations.Nullable;

/**
 * A broker plugin that checks each MQTT client's user in Twinlog, and gives its client ID to one connection among all the brokers
 * that use the same tables.
 */
public final class TwinlogPlugin implements ActiveMQServerPlugin, Serializable {
    private static final long serialVersionUID = 1;

    /** For the login module, which JAAS makes anew for each login. */
    private static final Set<TwinlogPlugin> RUNNING = new CopyOnWriteArraySet<>();

    private Map<String, String> properties = Map.of();
    private @Nullable Settings settings;
    private volatile @Nullable Store store;
    private volatile @Nullable ActiveMQServer broker;
    private volatile @Nullable SessionLimits limits;

    @Override
    public void init(Map<String, String> given) {
        properties = Map.copyOf(given);
        settings = Settings.read(properties);
    }

    /** Artemis serializes its configuration to make that of a colocated backup. */
    private Object writeReplace() {
        return new Copy(properties);
    }

    private record Copy(Map<String, String> properties) implements Serializable {
        private Object readResolve() {
            TwinlogPlugin plugin = new TwinlogPlugin();
            plugin.init(properties);
            return plugin;
        }
    }

    @Override
    public void registered(ActiveMQServer server) {
        if (server.getVersion().getMajorVersion() == 2 && server.getVersion().getMinorVersion() < 58) {
            throw new IllegalStateException("the Twinlog plugin needs Artemis 2.58, not "
                    + server.getVersion().getFullVersion()
                    + ", on which any device passes the login that brokers use among themselves");
        }
        LoginModuleOrder.check(server);
        limits = new SessionLimits(server);
        broker = server;
        server.registerActivateCallback(new ActivateCallback() {
            @Override
            public void preActivate() {
                // A look at the sessions during the last stop has made a manager whose journal is closed.
                MQTTStateManager.removeInstance(server);
                start(server);
            }

            @Override
            public void activated() {
                Optional.ofNullable(store).ifPresent(Store::onActive);
                Optional.ofNullable(store).ifPresent(Store::beforeJoining);
            }

            @Override
            public void preDeActivate() {
                Optional.ofNullable(store).ifPresent(open -> open.exchanges.beforeStop(server.getConfiguration()));
                Optional.ofNullable(store).ifPresent(open -> Departure.prepare(server, open.shelf));
            }

            @Override
            public void deActivate() {
                Optional.ofNullable(store)
                        .filter(open -> StoredSession.isStopping(server))
                        .ifPresent(open -> open.exchanges.stop());
                Optional.ofNullable(store).ifPresent(Store::onInactive);
            }

            @Override
            public void stop(ActiveMQServer stopping) {
                close();
            }

            @Override
            public void shutdown(ActiveMQServer stopping) {
                close();
            }
        });
        start(server);
        // A broker that was never started calls itself active.
        Optional.ofNullable(store)
                .filter(open -> server.isStarted() && server.isActive())
                .ifPresent(open -> {
                    open.onActive();
                    open.onLateStart();
                });
    }

    private synchronized void start(ActiveMQServer server) {
        Settings given = settings != null ? settings : Settings.read(Map.of());
        if (store == null) {
            store = new Store(given, server);
            RUNNING.add(this);
        }
    }

    @Override
    public void unregistered(ActiveMQServer server) {
        Optional.ofNullable(store).ifPresent(Store::onInactive);
        close();
    }

    private synchronized void close() {
        Store closing = store;
        if (closing != null) {
            closing.close();
        }
        store = null;
        RUNNING.remove(this);
    }

    /** Artemis calls this on the connection's own thread, before it has decoded a packet. */
    @Override
    public void afterCreateConnection(RemotingConnection connection) {
        Store open = store;
        Optional.ofNullable(open).ifPresent(Store::guard);
        if (!(connection instanceof MQTTConnection mqtt)) {
            if (open != null) {
                open.connectionLogins.track(connection);
            }
            return;
        }
        Channel channel =
                connection.getTransportConnection() instanceof NettyConnection netty ? netty.getNettyChannel() : null;
        ChannelHandlerContext artemis =
                channel == null ? null : channel.pipeline().context(MQTTProtocolHandler.class);
        ActiveMQServer server = broker;
        if (open == null || artemis == null || server == null) {
            // No client may get past unchecked.
            connection.getTransportConnection().close();
        } else {
            open.subscriptions.onClient();
            WholeFilters filters = new WholeFilters(
                    filter -> open.connectionLogins
                            .loginOf(mqtt, null)
                            .filter(login -> login.rights().maySubscribe(filter))
                            .isPresent(),
                    new QueueAliases(server, open.subscriptions));
            ArtemisSide side = new ArtemisSide(server, Objects.requireNonNull(limits), mqtt, artemis, filters);
            HeldPackets held = new HeldPackets(artemis.channel(), open.backlogs, side.mostPacketBytes());
            Turnstile turnstile = new Turnstile(open, side, open.ids, held, open.intake.newTicket());
            artemis.pipeline().replace(MqttDecoder.class, "twinlog", turnstile);
        }
    }

    /** The login of a client of another protocol may have succeeded only because an older connection still uses it. */
    @Override
    public void beforeCreateSession(
            String name,
            @Nullable String user,
            int minLargeMessageSize,
            @Nullable RemotingConnection connection,
            boolean autoCommitSends,
            boolean autoCommitAcks,
            boolean preAcknowledge,
            boolean xa,
            String defaultAddress,
            SessionCallback callback,
            boolean autoCreateQueues,
            OperationContext context,
            Map<SimpleString, RoutingType> prefixes)
            throws ActiveMQSecurityException {
        Store open = store;
        Optional.ofNullable(open).ifPresent(Store::guard);
        if (open == null || connection == null) {
            return;
        }
        if (!(connection instanceof MQTTConnection)
                && connection.getSubject() != null
                && Objects.requireNonNull(limits).keepsTheRest(user, connection.getSubject())) {
            throw new ActiveMQSecurityException(
                    "the user's remaining sessions are kept for MQTT clients that are connecting");
        }
        open.connectionLogins.beforeSession(connection, user);
    }

    @Override
    public void afterCreateSession(ServerSession session) {
        Objects.requireNonNull(limits).onOpened(session);
        Store open = store;
        if (open != null && session.getRemotingConnection() != null) {
            open.sessions.onOpened(
                    session,
                    open.connectionLogins
                            .loginOf(session.getRemotingConnection(), session.getUsername())
                            .orElse(null));
        }
    }

    @Override
    public void afterCloseSession(ServerSession session, boolean failed) {
        Objects.requireNonNull(limits).onClosed(session);
        Store open = store;
        if (open != null) {
            open.sessions.onClosed(session);
            open.shelf.brought().onClosed(session);
        }
    }

    @Override
    public void afterCreateConsumer(ServerConsumer consumer) throws ActiveMQException {
        Store open = store;
        if (open != null) {
            open.sessions.onNewConsumer(consumer);
            open.shelf.onConsumer(consumer);
        }
        withQueues(queues -> queues.onNewConsumer(consumer));
    }

    @Override
    public void beforeCloseConsumer(ServerConsumer consumer, boolean failed) throws ActiveMQException {
        withQueues(queues -> queues.returning.putBack(consumer));
    }

    @Override
    public boolean canAccept(ServerConsumer consumer, MessageReference reference) {
        Store open = store;
        return open == null
                || ((open.queues == null || !open.queues.returning.waits(consumer))
                        && open.sessions.mayDeliver(consumer, reference.getMessage()));
    }

    @Override
    public void beforeSend(
            ServerSession session, Transaction transaction, Message message, boolean direct, boolean noAutoCreateQueue)
            throws ActiveMQException {
        Store open = store;
        if (open != null) {
            open.shelf.brought().beforeSend(session, message);
        }
        withQueues(queues -> queues.beforeSend(session, message));
    }

    @Override
    public void afterSend(
            ServerSession session,
            Transaction transaction,
            Message message,
            boolean direct,
            boolean noAutoCreateQueue,
            RoutingStatus result)
            throws ActiveMQException {
        withQueues(queues -> queues.traffic.replacements.afterSend());
        Store open = store;
        if (open != null) {
            open.retired.gates.afterSend(message);
            open.shelf.afterSend(message);
        }
        if (transaction != null) {
            LocalReceipts.afterSend(session, transaction);
        }
    }

    @Override
    public void onSendException(
            ServerSession session,
            Transaction transaction,
            Message message,
            boolean direct,
            boolean noAutoCreateQueue,
            Exception failure)
            throws ActiveMQException {
        withQueues(queues -> queues.traffic.replacements.afterSend());
        Optional.ofNullable(store).ifPresent(open -> open.wills.onRefused(session, message));
    }

    @Override
    public void beforeMessageRoute(Message message, RoutingContext route, boolean direct, boolean rejectDuplicates)
            throws ActiveMQException {
        Store open = store;
        if (open != null) {
            open.shelf.brought().beforeRoute(message, route);
        }
        withQueues(queues -> queues.beforeRoute(message, route));
    }

    @Override
    public void afterMessageRoute(
            Message message, RoutingContext route, boolean direct, boolean rejectDuplicates, RoutingStatus result)
            throws ActiveMQException {
        withQueues(queues -> queues.traffic.afterRoute(message, route));
    }

    @Override
    public void onMessageRouteException(
            Message message, RoutingContext route, boolean direct, boolean rejectDuplicates, Exception failure)
            throws ActiveMQException {
        withQueues(queues -> queues.traffic.afterRoute(message, route));
    }

    @Override
    public void beforeRemoveAddress(SimpleString address) throws ActiveMQException {
        withQueues(queues -> queues.beforeRemove(address));
    }

    @Override
    public void afterRemoveAddress(SimpleString address, AddressInfo removed) throws ActiveMQException {
        withQueues(queues -> queues.afterRemove(address));
    }

    @Override
    public void beforeCreateQueue(QueueConfiguration queue) throws ActiveMQException {
        Store open = store;
        if (open != null) {
            open.retired.gates.beforeCreate(queue);
            open.subscriptions.beforeCreate(queue);
        }
        withQueues(queues -> queues.beforeCreate(queue));
    }

    @Override
    public void afterCreateQueue(Queue queue) throws ActiveMQException {
        Store open = store;
        if (open != null) {
            open.retired.gates.afterCreate(queue);
        }
    }

    @Override
    public void beforeAddBinding(Binding binding) {
        Optional.ofNullable(store).ifPresent(open -> open.subscriptions.names.beforeAdd(binding));
    }

    @Override
    public void afterAddBinding(Binding binding) throws ActiveMQException {
        Optional.ofNullable(store).ifPresent(open -> open.subscriptions.names.afterAdd(binding));
        withQueues(queues -> queues.onAdded(binding));
    }

    @Override
    public void afterRemoveBinding(Binding binding, Transaction transaction, boolean deleteData)
            throws ActiveMQException {
        Optional.ofNullable(store).ifPresent(open -> open.subscriptions.names.afterRemove(binding));
        withQueues(queues -> queues.onRemoved(binding));
    }

    private interface QueueHook {
        void run(SharedQueues queues) throws ActiveMQException;
    }

    private void withQueues(QueueHook hook) throws ActiveMQException {
        Store open = store;
        if (open != null && open.queues != null) {
            hook.run(open.queues);
        }
    }

    @Override
    public void beforeDestroyQueue(
            Queue queue,
            @Nullable SecurityAuth session,
            boolean checkConsumerCount,
            boolean removeConsumers,
            boolean autoDeleteAddress)
            throws ActiveMQException {
        Store open = store;
        if (open != null) {
            open.subscriptions.beforeDestroy(
                    queue.getName(), leaver -> open.shelf.brought().inherits(leaver, queue));
            open.retired.beforeDestroy(queue);
        }
        withQueues(queues -> queues.beforeDestroy(queue, session));
    }

    @Override
    public void afterDestroyQueue(
            Queue queue,
            SimpleString address,
            @Nullable SecurityAuth session,
            boolean checkConsumerCount,
            boolean removeConsumers,
            boolean autoDeleteAddress) {
        Store open = store;
        if (open != null) {
            open.subscriptions.afterDestroy(queue.getName());
            open.retired.gates.afterDestroy(queue);
        }
    }

    /** Those of the running plugins whose tables have the same name in another cluster. */
    static List<Store> rivalsOf(Store asked) {
        return RUNNING.stream()
                .flatMap(plugin -> Stream.ofNullable(plugin.store))
                .filter(asked::mayHaveOtherUsersThan)
                .toList();
    }

    /** The store of the connection's broker. For a login with none, that of the oldest running plugin whose tables have this name. */
    static Optional<Store> storeOf(String tables, @Nullable RemotingConnection connection) {
        Store oldest = null;
        for (TwinlogPlugin plugin : RUNNING) {
            Store open = plugin.store;
            if (open != null && open.hasTables(tables)) {
                if (open.connectionLogins.knows(connection)) {
                    return Optional.of(open);
                }
                oldest = oldest == null ? open : oldest;
            }
        }
        return Optional.ofNullable(oldest);
    }
}
