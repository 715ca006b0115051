package io.twinlog.artemis;

import io.twinlog.broker.Broker;
import io.twinlog.broker.Denied;
import io.twinlog.broker.Queues;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.TopicFilter;
import io.twinlog.registry.Loss;
import io.twinlog.registry.Registration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQIllegalStateException;
import org.apache.activemq.artemis.api.core.ActiveMQQueueExistsException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.filter.impl.FilterImpl;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.remoting.CloseListener;
import org.apache.activemq.artemis.core.security.CheckType;
import org.apache.activemq.artemis.core.security.SecurityAuth;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.jspecify.annotations.Nullable;

/** Shares the definitions of a broker's queues with other brokers, and gives each exclusive queue to one connection among them. */
final class SharedQueues implements AutoCloseable {
    private record Declaration(ServerSession session, SimpleString queue) {}

    private final ActiveMQServer server;
    private final Rights.Topics topics;
    private final Permissions addresses;
    private final Queues queues;
    private final BoundedWait twinlog;

    /** Artemis does not tell a plugin who declares a queue, but has checked that session's rights on the same thread. */
    private static final ThreadLocal<Declaration> DECLARING = new ThreadLocal<>();

    /** The shared definition that each of this broker's queues is known to stand for. */
    private final Map<String, String> shared = new ConcurrentHashMap<>();

    private final Map<String, Ownership> owned = new ConcurrentHashMap<>();
    private final AtomicBoolean started = new AtomicBoolean();
    /** What this thread does to the queues comes from Twinlog, and is not sent back. */
    private volatile @Nullable Thread reconciler;

    /** @param topics those of the addresses whose queues it deals with */
    SharedQueues(ActiveMQServer server, Broker broker, List<TopicFilter> topics) {
        this.server = server;
        this.topics = new Rights.Topics(topics, List.of());
        this.addresses = new Permissions(server);
        this.queues = new Queues(broker, this::reconcile);
        this.twinlog = new BoundedWait(queues::probe);
    }

    void onActive() {
        if (!started.getAndSet(true)) {
            queues.start();
        }
    }

    /** A session has the right to an action, which follows unless this throws. */
    void onAllowed(ServerSession session, CheckType action, SimpleString name) throws ActiveMQException {
        if (action == CheckType.CREATE_DURABLE_QUEUE || action == CheckType.CREATE_NON_DURABLE_QUEUE) {
            DECLARING.set(new Declaration(session, name));
        } else if (action == CheckType.CONSUME) {
            Queue queue = server.locateQueue(name);
            if (queue != null) {
                ownIfExclusive(queue, session);
            }
        }
    }

    private void ownIfExclusive(Queue queue, ServerSession session) throws ActiveMQException {
        String name = queue.getName().toString();
        if (queue.isExclusive() && covers(queue.getAddress()) && (!isMqtt(session) || shared.containsKey(name))) {
            own(name, null, session);
        }
    }

    void beforeCreate(QueueConfiguration queue) throws ActiveMQException {
        Declaration last = DECLARING.get();
        DECLARING.remove();
        ServerSession session = last != null && last.queue.equals(queue.getName()) ? last.session : null;
        if (isReconciling()
                || !started.get()
                || !covers(queue.getAddress())
                || queue.isInternal()
                || (session != null && isMqtt(session))) {
            return;
        }
        // Artemis would find a bad filter only after this, and no broker could make the queue.
        var unused = FilterImpl.createFilter(queue.getFilterString());
        String name = queue.getName().toString();
        boolean isDeclared = !queue.isAutoCreated() && !queue.isConfigurationManaged();
        String definition = isDeclared && queue.isDurable() && !queue.isTemporary()
                ? QueueConfiguration.of(queue)
                        .setId(null)
                        .setUser((SimpleString) null)
                        .setAutoCreateAddress(true)
                        .setAutoDelete(false)
                        .toJSON()
                : null;
        if (isDeclared && queue.isExclusive() && session != null) {
            own(name, definition, session);
        } else if (definition != null) {
            await(() -> queues.declare(name, definition));
        }
        if (definition != null) {
            shared.put(name, definition);
        }
    }

    /** @param session null if no client asks for it */
    void beforeDestroy(Queue queue, @Nullable SecurityAuth session) throws ActiveMQException {
        String name = queue.getName().toString();
        if (session instanceof ServerSession client) {
            ownIfExclusive(queue, client);
        }
        if (!isReconciling() && shared.containsKey(name)) {
            await(() -> queues.delete(name));
            shared.remove(name);
        }
        Optional.ofNullable(owned.get(name)).ifPresent(Ownership::end);
    }

    private void own(String queue, @Nullable String definition, ServerSession session) throws ActiveMQException {
        RemotingConnection connection = session.getRemotingConnection();
        Ownership mine = new Ownership(queue, connection);
        Ownership earlier = owned.putIfAbsent(queue, mine);
        if (earlier == null) {
            mine.take(definition, session.getValidatedUser());
        } else if (!earlier.connection.equals(connection)) {
            throw new ActiveMQSecurityException(Queues.IN_USE);
        } else if (definition != null) {
            await(() -> earlier.taken.thenCompose(held -> queues.declare(queue, definition)));
        } else if (!earlier.taken.isDone() || earlier.taken.isCompletedExceptionally()) {
            await(() -> earlier.taken);
        }
    }

    private void await(Supplier<CompletableFuture<?>> call) throws ActiveMQException {
        try {
            twinlog.await(() -> call.get().thenApply(answer -> true));
        } catch (Denied denied) {
            throw denied.reason() == Denied.Reason.ID_IN_USE
                    ? new ActiveMQSecurityException(denied.getMessage())
                    : new ActiveMQQueueExistsException(denied.getMessage());
        } catch (TimeoutException outage) {
            throw new ActiveMQIllegalStateException(outage.getMessage());
        }
    }

    private void reconcile(String name) throws Exception {
        reconciler = Thread.currentThread();
        // A queue is declared in Twinlog before it is made, so one that is older than the read is older than a deletion
        // too.
        Queue before = server.locateQueue(name);
        Optional<Queues.Entry> entry = queues.read(name).join();
        String definition = entry.map(Queues.Entry::definition).orElse(null);
        if (definition != null) {
            QueueConfiguration queue = QueueConfiguration.fromJSON(definition).setName(name);
            if (covers(queue.getAddress())) {
                if (before != null && !definition.equals(shared.get(name)) && !standsFor(before, queue)) {
                    shared.remove(name);
                    destroyOnceUnused(before);
                }
                server.createQueue(queue, true);
                shared.put(name, definition);
            }
            return;
        }
        shared.remove(name);
        if (entry.isPresent()
                && before != null
                && covers(before.getAddress())
                && !before.isConfigurationManaged()
                && !before.isAutoCreated()
                && !before.isTemporary()
                && before.isDurable()) {
            destroyOnceUnused(before);
        }
    }

    /** Whether it lasts, and gets the same messages for the same consumers. The broker's own configuration always stands. */
    private static boolean standsFor(Queue queue, QueueConfiguration definition) throws ActiveMQException {
        return queue.isConfigurationManaged()
                || (queue.isDurable()
                        && !queue.isAutoCreated()
                        && queue.getAddress().equals(definition.getAddress())
                        && queue.getRoutingType() == definition.getRoutingType()
                        && queue.isExclusive() == Boolean.TRUE.equals(definition.isExclusive())
                        && Objects.equals(queue.getFilter(), FilterImpl.createFilter(definition.getFilterString())));
    }

    private void destroyOnceUnused(Queue queue) throws Exception {
        if (!covers(queue.getAddress())) {
            throw new IllegalStateException("a queue on an address that is not shared has its name");
        } else if (queue.getMessageCount() > 0 || queue.getConsumerCount() > 0) {
            throw new IllegalStateException(
                    "it was deleted or declared anew, and stays as it is here until it has no messages and no consumers");
        }
        Queue now = server.locateQueue(queue.getName());
        if (now != null && now.getID().equals(queue.getID())) {
            server.destroyQueue(queue.getName(), null, true, false, false, true);
        }
    }

    private boolean isReconciling() {
        return Thread.currentThread().equals(reconciler);
    }

    private boolean covers(SimpleString address) {
        return topics.include(addresses.topicOf(address));
    }

    private static boolean isMqtt(ServerSession session) {
        return session.getRemotingConnection() instanceof MQTTConnection;
    }

    @Override
    public void close() {
        queues.close();
    }

    /** One connection's hold on an exclusive queue, until it closes or the queue is deleted. */
    private final class Ownership implements CloseListener {
        final RemotingConnection connection;
        final CompletableFuture<Registration> taken = new CompletableFuture<>();

        private final String queue;

        Ownership(String queue, RemotingConnection connection) {
            this.queue = queue;
            this.connection = connection;
        }

        void take(@Nullable String definition, @Nullable String user) throws ActiveMQException {
            connection.addCloseListener(this);
            try {
                await(() -> queues.own(
                                queue,
                                definition,
                                new Queues.Applicant(user, connection.getRemoteAddress(), this::onLost))
                        .thenAccept(registration -> {
                            if (!taken.complete(registration)) {
                                registration.release();
                            }
                        }));
            } catch (ActiveMQException refusal) {
                end();
                throw refusal;
            }
            if (!connection.getTransportConnection().isOpen()) {
                end();
            }
        }

        private void onLost(Loss why) {
            connection.fail(new ActiveMQSecurityException("it no longer owns the exclusive queue " + queue));
        }

        @Override
        public void connectionClosed() {
            end();
        }

        void end() {
            taken.cancel(false);
            var unused = taken.thenAccept(Registration::release);
            owned.remove(queue, this);
            connection.removeCloseListener(this);
        }
    }
}
