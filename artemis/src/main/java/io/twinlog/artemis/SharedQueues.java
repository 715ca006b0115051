package io.twinlog.artemis;

import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.twinlog.broker.Broker;
import io.twinlog.broker.Denied;
import io.twinlog.broker.Queues;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.TopicFilter;
import io.twinlog.registry.Loss;
import io.twinlog.registry.Registration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQIllegalStateException;
import org.apache.activemq.artemis.api.core.ActiveMQQueueExistsException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.filter.impl.FilterImpl;
import org.apache.activemq.artemis.core.postoffice.Binding;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.remoting.CloseListener;
import org.apache.activemq.artemis.core.remoting.impl.netty.NettyConnection;
import org.apache.activemq.artemis.core.security.CheckType;
import org.apache.activemq.artemis.core.security.SecurityAuth;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.RoutingContext;
import org.apache.activemq.artemis.core.server.ServerConsumer;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.core.server.cluster.RemoteQueueBinding;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.apache.activemq.artemis.utils.CompositeAddress;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Shares the definitions of a broker's queues with other brokers, and gives each exclusive queue to one connection among them. */
final class SharedQueues implements AutoCloseable {
    private record Declaration(SecurityAuth session, SimpleString queue) {}

    final QueueTraffic traffic;
    final ReturningOwners returning;

    private final ActiveMQServer server;
    private final QueueCopies copies;
    private final Declarers declarers;
    private final OldBacklogs backlogs;
    private final DeletionMarks marks;
    private final Redistribution redistribution;
    private final Rights.Topics topics;
    private final Permissions addresses;
    private final Queues queues;
    private final BoundedWait twinlog;

    /** Artemis does not tell a plugin who declares a queue, but has checked that session's rights on the same thread. */
    private static final ThreadLocal<Declaration> DECLARING = new ThreadLocal<>();

    /** The shared definition that each of this broker's queues is known to stand for. */
    private final JournalMap shared;

    /** The IDs of the queues that stood for a definition which has since been deleted. */
    private final JournalMap outlived;

    /** The definitions of subscriptions that got a consumer while Twinlog could not be asked whether they had ended. */
    private final JournalMap resumed;

    /** When each of those got its latest consumer. */
    private final JournalMap resumedAt;

    /** The queues that a definition was not allowed to replace. They keep their names, since Artemis deletes an idle one and makes it again. */
    private final JournalMap defended;

    /** The queues that wait to give way to another definition. */
    private final Set<String> toReplace = ConcurrentHashMap.newKeySet();

    /** The shared queues of each address that is being removed. */
    private final Map<SimpleString, List<String>> leaving = new ConcurrentHashMap<>();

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
        this.traffic = new QueueTraffic(server, this::covers);
        this.returning = new ReturningOwners(server);
        this.copies = new QueueCopies(server, traffic);
        this.declarers = new Declarers(server, broker.logins());
        this.shared = new JournalMap(server, "twinlog.queues.shared");
        this.outlived = new JournalMap(server, "twinlog.queues.outlived");
        this.resumed = new JournalMap(server, "twinlog.queues.resumed");
        this.resumedAt = new JournalMap(server, "twinlog.queues.resumedAt");
        this.defended = new JournalMap(server, "twinlog.queues.defended");
        this.backlogs = new OldBacklogs(server, traffic);
        this.marks = new DeletionMarks(server, queues);
        this.redistribution = new Redistribution(server, name -> shared.get(name) != null);
    }

    void onActive() {
        if (!started.getAndSet(true)) {
            shared.load();
            outlived.load();
            resumed.load();
            resumedAt.load();
            defended.load();
            backlogs.load();
            List<Queue> subscriptions = Stream.concat(shared.keys().stream(), outlived.keys().stream())
                    .flatMap(name -> clusteredCopy(name).stream())
                    .toList();
            subscriptions.forEach(backlogs::onStart);
            marks.load(subscriptions.stream()
                    .map(copy -> copy.getName().toString())
                    .collect(Collectors.toSet()));
            traffic.notePreparedTransactions();
            server.getManagementService().addNotificationListener(redistribution);
            server.getManagementService().addNotificationListener(marks);
            server.getRemotingService().addIncomingInterceptor(returning);
            queues.start();
        }
    }

    void onAdded(Binding binding) {
        marks.late.onAdded(binding);
        if (binding instanceof RemoteQueueBinding peer) {
            String name = peer.getRoutingName().toString();
            clusteredCopy(name).ifPresent(copy -> {
                backlogs.onQueueElsewhere(copy, peer);
                queues.onChange(name);
            });
        }
    }

    void onRemoved(Binding binding) {
        String name = binding.getRoutingName().toString();
        if (binding instanceof RemoteQueueBinding) {
            clusteredCopy(name).ifPresent(copy -> {
                backlogs.onEndElsewhere(copy);
                queues.onChange(name);
            });
        } else if (binding.getBindable() instanceof Queue queue) {
            backlogs.forget(queue);
        }
    }

    void beforeSend(ServerSession session, Message message) {
        if (marks.lacksTime() && maySendAgain(session)) {
            try {
                var unused = twinlog.await(queues::firstTime);
            } catch (TimeoutException outage) {
                // Only a message for a subscription needs it.
            }
        }
        traffic.replacements.beforeSend(message.getAddressSimpleString());
    }

    private boolean maySendAgain(@Nullable ServerSession sender) {
        return sender != null && !isAnotherBroker(sender) && !ScaleDowns.mayBeABridge(sender);
    }

    void beforeRoute(Message message, RoutingContext route) throws ActiveMQException {
        boolean isUntimed = false;
        if (server.getConfiguration().isClustered()) {
            try {
                isUntimed = marks.lacksTimeFor(message, route) && maySendAgain(route.getServerSession());
                BooleanSupplier isFromAPeer = () -> isAnotherBroker(route.getServerSession());
                for (var mark : DeletionMarks.take(message, isFromAPeer).entrySet()) {
                    Queue copy = clusteredCopy(mark.getKey()).orElse(null);
                    if (copy != null && resumed.get(mark.getKey()) == null) {
                        backlogs.onStray(copy, mark.getValue(), route);
                    }
                }
                marks.put(message, route, isFromAPeer);
                backlogs.turnAwayOutdated(message, route);
            } catch (Exception failure) {
                // A bridge would not send a refused message again.
                LoggerFactory.getLogger(SharedQueues.class)
                        .warn("A message cannot be kept from a deleted subscription", failure);
            }
        }
        if (isUntimed) {
            throw QueueTraffic.refuse(
                    route,
                    new ActiveMQIllegalStateException(
                            "the address has a shared subscription, and this broker has not reached Twinlog since its start"));
        }
        traffic.beforeRoute(message, route);
    }

    private Optional<Queue> clusteredCopy(String name) {
        return Optional.ofNullable(server.locateQueue(name)).filter(this::isClusteredCopy);
    }

    /** Whether it is a subscription's copy whose messages could pass to another broker. */
    private boolean isClusteredCopy(Queue queue) {
        return server.getConfiguration().isClustered()
                && isSubscription(queue)
                && isCopy(queue)
                && !queue.isConfigurationManaged()
                && !queue.isNonDestructive();
    }

    /** A session has the right to an action, which follows unless this throws. */
    void onAllowed(SecurityAuth session, CheckType action, SimpleString name) throws ActiveMQException {
        if (action == CheckType.CREATE_DURABLE_QUEUE || action == CheckType.CREATE_NON_DURABLE_QUEUE) {
            DECLARING.set(new Declaration(session, name));
        } else if (action == CheckType.CONSUME) {
            Queue queue = server.locateQueue(name);
            if (queue != null) {
                returning.ownNowOrLater(queue, session.getRemotingConnection(), () -> ownIfExclusive(queue, session));
            }
        }
    }

    void ownIfExclusive(Queue queue, SecurityAuth session) throws ActiveMQException {
        String name = queue.getName().toString();
        if (queue.isExclusive() && covers(queue.getAddress()) && (!isMqtt(session) || shared.get(name) != null)) {
            own(name, null, session);
        }
    }

    void beforeCreate(QueueConfiguration queue) throws ActiveMQException {
        Declaration last = DECLARING.get();
        DECLARING.remove();
        SecurityAuth session = last != null && last.queue.equals(queue.getName()) ? last.session : null;
        if (isReconciling()
                || !started.get()
                || !covers(queue.getAddress())
                || queue.isInternal()
                || isMqtt(session)
                || isAnotherBroker(session)) {
            return;
        }
        // Artemis would find a bad filter only after this, and no broker could make the queue.
        var unused = FilterImpl.createFilter(queue.getFilterString());
        String name = queue.getName().toString();
        boolean isDeclared = !queue.isAutoCreated() && !queue.isConfigurationManaged();
        String definition = isDeclared && queue.isDurable() && !queue.isTemporary() ? definitionOf(queue) : null;
        if (definition != null
                && (CompositeAddress.isFullyQualified(name) || CompositeAddress.isFullyQualified(queue.getAddress()))) {
            // Other brokers would take its first part for the address.
            throw new ActiveMQSecurityException("a shared queue cannot have :: in its name");
        } else if (isDeclared && queue.isExclusive() && session != null) {
            own(name, definition, session);
        } else if (definition != null) {
            await(() -> queues.declare(name, definition, userOf(session)));
        }
        if (definition != null) {
            shared.put(name, definition);
        }
    }

    private static String definitionOf(QueueConfiguration queue) {
        return QueueConfiguration.of(queue)
                .setId(null)
                .setUser((SimpleString) null)
                .setAutoCreateAddress(true)
                .setAutoDelete(false)
                .toJSON();
    }

    void onNewConsumer(ServerConsumer consumer) throws ActiveMQException {
        try {
            admit(consumer);
        } catch (ActiveMQException refusal) {
            try {
                // Artemis would keep it on the queue until its session ends.
                Redistribution.announce(server, consumer);
                consumer.close(false);
            } catch (Exception failure) {
                refusal.addSuppressed(failure);
            }
            throw refusal;
        }
        Redistribution.end(consumer.getQueue());
        if (returning.setAside(consumer)) {
            redistribution.consider(consumer.getQueueName().toString());
            throw new ActiveMQIllegalStateException(
                    "a consumer that has reconnected waits for " + consumer.getQueueName());
        }
    }

    /** A subscriber that finds its queue declares nothing, although this copy may be one that waits to be deleted or replaced. */
    private void admit(ServerConsumer consumer) throws ActiveMQException {
        Queue queue = consumer.getQueue();
        traffic.requireOpen(queue);
        ServerSession session = server.getSessionByID(consumer.getSessionID());
        if (consumer.isBrowseOnly() || !isSubscription(queue)) {
            return;
        } else if (session == null || !isDeclared(queue) || isMqtt(session)) {
            if (isClusteredCopy(queue)) {
                backlogs.resume(queue);
            }
            return;
        }
        String name = queue.getName().toString();
        String own = definitionOf(queue.getQueueConfiguration());
        try {
            Optional<Queues.Entry> entry = twinlog.await(() -> queues.read(name));
            String other = Objects.requireNonNullElse(definitionIn(entry), own);
            boolean overrules =
                    isOutdated(queue, entry) && (isOn(queue.getAddress(), other) || mayOverrule(session, queue, other));
            long deletions = entry.map(Queues.Entry::deletions).orElse(0L);
            if (isClusteredCopy(queue)) {
                backlogs.onSubscriber(queue, deletions);
            }
            if (overrules) {
                twinlog.await(() ->
                        queues.redeclare(name, other, own, userOf(session)).thenApply(done -> true));
                shared.put(name, own);
            }
            if (backlogs.isAwaited(queue)) {
                queues.onChange(name);
            }
        } catch (Denied overtaken) {
            throw new ActiveMQQueueExistsException(overtaken.getMessage());
        } catch (TimeoutException outage) {
            if (toReplace.contains(name)) {
                throw new ActiveMQIllegalStateException(outage.getMessage());
            }
            resumedAt.put(name, Long.toString(System.currentTimeMillis()));
            resumed.put(name, own);
            clusteredCopy(name).ifPresent(backlogs::onSubscriberInAnOutage);
            queues.onChange(name);
        }
        traffic.noteSubscriber(queue);
    }

    /** Whether the session may delete the other queue. If not, it is refused a queue that has been deleted. */
    private boolean mayOverrule(ServerSession session, Queue own, String other) throws ActiveMQException {
        try {
            server.getSecurityStore().check(addressIn(other), own.getName(), CheckType.DELETE_DURABLE_QUEUE, session);
            return true;
        } catch (Exception refusal) {
            if (isCopy(own)) {
                throw new ActiveMQSecurityException(
                        "the queue " + own.getName() + " was deleted, and another user's has its name");
            }
            return false;
        }
    }

    /** @param session null if no client asks for it */
    void beforeDestroy(Queue queue, @Nullable SecurityAuth session) throws ActiveMQException {
        if (session != null) {
            ownIfExclusive(queue, session);
        }
        String name = queue.getName().toString();
        if (!isReconciling() && (isMqtt(session) ? shared.get(name) != null : isShared(queue))) {
            delete(name, queue.getAddress());
        }
        Optional.ofNullable(owned.get(name)).ifPresent(Ownership::end);
    }

    /** By force, an address takes its queues along, and no plugin hears of their end. */
    void beforeRemove(SimpleString address) throws ActiveMQException {
        leaving.remove(address);
        List<String> names = new ArrayList<>();
        for (Queue queue : addresses.queuesOn(address)) {
            if (isShared(queue)) {
                names.add(queue.getName().toString());
            }
        }
        if (!names.isEmpty()) {
            await(queues::probe);
            leaving.put(address, names);
        }
    }

    void afterRemove(SimpleString address) throws ActiveMQException {
        for (String name : Objects.requireNonNullElse(leaving.remove(address), List.<String>of())) {
            Optional.ofNullable(owned.get(name)).ifPresent(Ownership::end);
            delete(name, address);
        }
    }

    /** The name may have passed to a queue on another address, of which this broker has yet to hear. */
    private void delete(String name, SimpleString address) throws ActiveMQException {
        String definition = definitionIn(await(() -> queues.read(name)));
        if (definition == null || isOn(address, definition)) {
            await(() -> queues.delete(name, definition, address.toString()));
        }
        resumed.remove(name);
        resumedAt.remove(name);
        shared.remove(name);
    }

    /** Twinlog is asked about a queue that this broker has yet to compare with its definition. */
    private boolean isShared(Queue queue) throws ActiveMQException {
        String name = queue.getName().toString();
        if (!started.get() || !covers(queue.getAddress()) || queue.isAutoCreated()) {
            return false;
        }
        return shared.get(name) != null
                || (isDeclared(queue) && standsFor(queue, definitionIn(await(() -> queues.read(name)))));
    }

    private void own(String queue, @Nullable String definition, SecurityAuth session) throws ActiveMQException {
        RemotingConnection connection = session.getRemotingConnection();
        Ownership mine = new Ownership(queue, connection);
        Ownership earlier = owned.putIfAbsent(queue, mine);
        if (earlier == null) {
            mine.take(definition, userOf(session));
        } else if (!earlier.connection.equals(connection)) {
            throw new ActiveMQSecurityException(Queues.IN_USE);
        } else if (definition != null) {
            await(() -> earlier.taken.thenCompose(held -> queues.declare(queue, definition, userOf(session))));
        } else if (!earlier.taken.isDone() || earlier.taken.isCompletedExceptionally()) {
            await(() -> earlier.taken);
        }
    }

    private static @Nullable String userOf(@Nullable SecurityAuth session) {
        return session instanceof ServerSession known
                ? known.getValidatedUser()
                : session == null ? null : session.getUsername();
    }

    private <T> T await(Supplier<CompletableFuture<? extends T>> call) throws ActiveMQException {
        try {
            return twinlog.await(() -> call.get().<T>thenApply(answer -> answer));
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
        Optional.ofNullable(before).ifPresent(traffic::forgetSubscribers);
        long asked = backlogs.now();
        String wanted = resumed.get(name);
        marks.beforeRead(name);
        Optional<Queues.Entry> entry = queues.read(name).join();
        marks.afterRead(name, entry);
        String definition = definitionIn(entry);
        long deletions = entry.map(Queues.Entry::deletions).orElse(0L);
        if (wanted != null) {
            String came = resumedAt.get(name);
            // Another definition may be later than the subscriber, and have subscribers of its own.
            if (before != null
                    && entry.isPresent()
                    && definition == null
                    && (came == null || !queues.wasDeletedAfter(name, Long.parseLong(came)))) {
                clusteredCopy(name).ifPresent(backlogs::beforeALateDeclaration);
                queues.declare(name, wanted, Queues.UNKNOWN_USER).join();
                definition = wanted;
            } else if (before != null
                    && before.getConsumerCount() > 0
                    && (definition == null || !isOn(before.getAddress(), definition))) {
                backlogs.resume(before);
            }
            resumed.remove(name);
            resumedAt.remove(name);
        }
        if (before != null) {
            sortBacklog(before, entry, definition, asked);
        }
        boolean differs = before != null && !standsFor(before, definition);
        if (before != null && !Objects.equals(definition, shared.get(name)) && isCopy(before)) {
            outlived.put(name, before.getID().toString());
        }
        String declarer = entry.map(Queues.Entry::user).orElse(null);
        Predicate<Queue> mayReplace = queue -> isCopy(queue) || mayTakeName(declarer, queue.getQueueConfiguration());
        if (before != null
                && differs
                && definition != null
                && (isOn(before.getAddress(), definition) || mayReplace.test(before))) {
            toReplace.add(name);
        } else {
            toReplace.remove(name);
        }
        if (definition == null) {
            shared.remove(name);
            defended.remove(name);
            if (entry.isPresent() && before != null && isDeclared(before) && isEndedBy(entry.get(), before)) {
                copies.destroy(before);
            }
        } else if (before != null
                && !differs
                && !isCopy(before)
                && QueueCopies.keepsAsMuch(before, QueueConfiguration.fromJSON(definition))) {
            // 0.6.0 kept no record that would tell an update from an older definition.
            shared.put(name, definition);
        } else if (before == null || differs || !definition.equals(shared.get(name))) {
            shared.remove(name);
            QueueConfiguration queue = QueueConfiguration.fromJSON(definition).setName(name);
            if (before != null && differs && isOfMqtt(before)) {
                throw new IllegalStateException("an MQTT subscription has its name");
            } else if (covers(queue.getAddress())) {
                String former = before == null ? defended.get(name) : null;
                if (former != null
                        && !isOn(queue.getAddress(), former)
                        && !mayTakeName(declarer, QueueConfiguration.fromJSON(former))) {
                    throw new ActiveMQSecurityException("a queue that its declarer may not delete had its name");
                }
                copies.make(queue, mayReplace);
                defended.remove(name);
                toReplace.remove(name);
                shared.put(name, definition);
                clusteredCopy(name)
                        .filter(made -> !made.equals(before))
                        .ifPresent(made -> backlogs.keep(made, deletions));
            }
        }
        outlived.remove(name);
        redistribution.consider(name);
    }

    private boolean mayTakeName(@Nullable String declarer, QueueConfiguration holder) {
        boolean may = declarers.mayDelete(declarer, holder);
        if (!may && holder.isAutoCreated()) {
            defended.put(holder.getName().toString(), definitionOf(holder));
        }
        return may;
    }

    private void sortBacklog(Queue queue, Optional<Queues.Entry> entry, @Nullable String definition, long asked)
            throws Exception {
        if (entry.isEmpty() || !isClusteredCopy(queue) || !isDeclared(queue) || !traffic.exists(queue)) {
            backlogs.forget(queue);
        } else if (definition != null && isOn(queue.getAddress(), definition)) {
            if (queue.getConsumerCount() == 0
                    && backlogs.hasSuccessor(queue, entry.get().deletions())) {
                copies.refilter(queue, QueueConfiguration.fromJSON(definition));
            }
            backlogs.onDeclared(queue, entry.get(), asked);
        } else {
            backlogs.onDeleted(queue, entry.get(), asked);
        }
    }

    private boolean isEndedBy(Queues.Entry deletion, Queue queue) {
        String address = deletion.deletedFrom();
        return address == null || address.equals(queue.getAddress().toString()) || isCopy(queue);
    }

    /** Whether it stands or stood for a shared definition, which only a user with the right to it can have deleted. */
    private boolean isCopy(Queue queue) {
        String name = queue.getName().toString();
        String definition = shared.get(name);
        return (definition != null && isOn(queue.getAddress(), definition))
                || queue.getID().toString().equals(outlived.get(name));
    }

    private static boolean isOn(SimpleString address, String definition) {
        return address.equals(addressIn(definition));
    }

    private static SimpleString addressIn(String definition) {
        return QueueConfiguration.fromJSON(definition).getAddress();
    }

    private static @Nullable String definitionIn(Optional<Queues.Entry> entry) {
        return entry.map(Queues.Entry::definition).orElse(null);
    }

    private boolean isOutdated(Queue queue, Optional<Queues.Entry> entry) throws ActiveMQException {
        return entry.isPresent() && !standsFor(queue, definitionIn(entry));
    }

    /** A queue that was made for the definition still does after an update. */
    private boolean standsFor(Queue queue, @Nullable String definition) throws ActiveMQException {
        return definition != null
                && QueueCopies.lasts(queue)
                && !queue.isAutoCreated()
                && (definition.equals(shared.get(queue.getName().toString()))
                        || QueueCopies.fits(queue, QueueConfiguration.fromJSON(definition)));
    }

    /** Whether it is of the kind that brokers share. */
    private boolean isDeclared(Queue queue) {
        return QueueCopies.lasts(queue)
                && !queue.isAutoCreated()
                && !queue.isConfigurationManaged()
                && !queue.isInternalQueue()
                && covers(queue.getAddress())
                && !isOfMqtt(queue);
    }

    /** The consumers of any other queue only empty it. */
    private static boolean isSubscription(Queue queue) {
        return queue.getRoutingType() == RoutingType.MULTICAST
                && !queue.getName().equals(queue.getAddress());
    }

    private boolean isOfMqtt(Queue queue) {
        return SubscriptionName.of(queue.getName())
                .filter(name -> name.address().equals(queue.getAddress()))
                .flatMap(name -> StoredSession.of(server, name.owner()))
                .isPresent();
    }

    private boolean isReconciling() {
        return Thread.currentThread().equals(reconciler);
    }

    private boolean covers(SimpleString address) {
        return topics.include(addresses.topicOf(address));
    }

    /** A broker that scales down declares each of its queues, of whatever kind. */
    private boolean isAnotherBroker(@Nullable SecurityAuth session) {
        return session != null && server.getConfiguration().getClusterUser().equals(session.getUsername());
    }

    private static boolean isMqtt(@Nullable SecurityAuth session) {
        return session != null && session.getRemotingConnection() instanceof MQTTConnection;
    }

    @Override
    public void close() {
        queues.close();
    }

    /** One connection's hold on an exclusive queue, until it closes or the queue is deleted. */
    private final class Ownership implements CloseListener, ChannelFutureListener {
        final RemotingConnection connection;
        final CompletableFuture<Registration> taken = new CompletableFuture<>();

        private final String queue;

        Ownership(String queue, RemotingConnection connection) {
            this.queue = queue;
            this.connection = connection;
        }

        void take(@Nullable String definition, @Nullable String user) throws ActiveMQException {
            connection.addCloseListener(this);
            socketClosed().ifPresent(closed -> closed.addListener(this));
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
            socketClosed().ifPresent(closed -> closed.removeListener(this));
        }

        /** An MQTT connection calls no {@link CloseListener}. */
        private Optional<ChannelFuture> socketClosed() {
            return connection instanceof MQTTConnection
                            && connection.getTransportConnection() instanceof NettyConnection netty
                    ? Optional.of(netty.getNettyChannel().closeFuture())
                    : Optional.empty();
        }

        @Override
        public void operationComplete(ChannelFuture closed) {
            end();
        }
    }
}
