package io.twinlog.artemis;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQIllegalStateException;
import org.apache.activemq.artemis.api.core.ActiveMQNonExistentQueueException;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.filter.Filter;
import org.apache.activemq.artemis.core.io.IOCallback;
import org.apache.activemq.artemis.core.paging.cursor.PageSubscription;
import org.apache.activemq.artemis.core.postoffice.DuplicateIDCache;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.MessageReference;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.RouteContextList;
import org.apache.activemq.artemis.core.server.RoutingContext;
import org.apache.activemq.artemis.core.transaction.Transaction;
import org.apache.activemq.artemis.core.transaction.TransactionOperationAbstract;
import org.apache.activemq.artemis.utils.CompositeAddress;

/**
 * Knows what is on its way into the queues of shared addresses, so that one can be destroyed with nothing in it.
 *
 * <p>A queue's own count leaves out messages that wait for the journal or for their transaction, and paged ones after a start.
 */
final class QueueTraffic {
    private static final long PATIENCE_SECONDS = 5;
    private static final long POLL_MILLIS = 50;

    private final ActiveMQServer server;
    private final LoadingCache<Queue, Optional<Entrance>> entrances;

    final Replacements replacements = new Replacements();

    QueueTraffic(ActiveMQServer server, Predicate<SimpleString> isShared) {
        this.server = server;
        this.entrances = Caffeine.newBuilder()
                .weakKeys()
                .build(queue -> isShared.test(queue.getAddress()) ? Optional.of(new Entrance()) : Optional.empty());
    }

    /** Call it before any client can end a prepared transaction that the journal has brought back. */
    void notePreparedTransactions() {
        for (var xid : server.getResourceManager().getPreparedTransactions()) {
            Transaction prepared = server.getResourceManager().getTransaction(xid);
            for (var operation : prepared.getAllOperations()) {
                for (MessageReference reference : Objects.requireNonNullElse(
                        operation.getRelatedMessageReferences(), List.<MessageReference>of())) {
                    entrances.get(reference.getQueue()).ifPresent(entrance -> entrance.awaitEndOf(prepared));
                }
            }
        }
    }

    /** Artemis has chosen the message's queues, and has stored nothing yet. */
    void beforeRoute(Message message, RoutingContext route) throws ActiveMQException {
        long gapsBefore = replacements.gapsBeforeSend();
        try {
            for (Queue queue : sharedQueuesOf(route)) {
                enter(queue, message, route);
            }
            if (route.getQueueCount() == 0 && route.getRoutingType() == RoutingType.ANYCAST) {
                requireNoNamesake(route.getAddress(message));
            }
            replacements.requireWholeChoice(route.getAddress(message), sharedQueuesOf(route), gapsBefore);
        } catch (ActiveMQException refusal) {
            afterRoute(message, route);
            throw refuse(route, refusal);
        }
    }

    /** Gives the refusal to throw. */
    static ActiveMQException refuse(RoutingContext route, ActiveMQException refusal) {
        Optional.ofNullable(route.getTransaction()).ifPresent(open -> fail(open, refusal));
        return refusal;
    }

    /** Artemis makes no queue for an address if another's has that name, and would drop the message. */
    private void requireNoNamesake(SimpleString address) throws ActiveMQException {
        Queue namesake = CompositeAddress.isFullyQualified(address) ? null : Routes.queue(server, address);
        if (namesake != null
                && !namesake.getAddress().equals(address)
                && entrances.get(namesake).isPresent()) {
            throw new ActiveMQNonExistentQueueException("the queue " + address + " is on another address");
        }
    }

    /**
     * A lone send with a duplicate ID gets a transaction of Artemis's own, and the ID is in the cache until that rolls back.
     * Artemis does not end it after a plugin's refusal.
     */
    private static void fail(Transaction transaction, ActiveMQException refusal) {
        transaction.markAsRollbackOnly(refusal);
        if (transaction.getAllOperations().stream()
                .anyMatch(operation -> DuplicateIDCache.class.isAssignableFrom(
                        operation.getClass().getNestHost()))) {
            try {
                transaction.rollback();
            } catch (Exception failure) {
                refusal.addSuppressed(failure);
            }
        }
    }

    private void enter(Queue queue, Message message, RoutingContext route) throws ActiveMQException {
        Entrance entrance = entrances.get(queue).orElseThrow();
        entrance.expected.add(message);
        if (entrance.isOpen()) {
            return;
        }
        Queue successor = Optional.ofNullable(Routes.queue(server, queue.getName()))
                .filter(next -> takesOver(next, queue, message))
                .orElse(null);
        if (successor == null && queue.getRoutingType() == RoutingType.ANYCAST) {
            throw hasEnded(queue);
        }
        // If a subscription has ended, the address's others still get the message.
        RouteContextList chosen = route.getContextListing(queue.getAddress());
        chosen.getDurableQueues().remove(queue);
        chosen.getNonDurableQueues().remove(queue);
        route.setReusable(false);
        if (successor != null) {
            route.addQueue(queue.getAddress(), successor);
            enter(successor, message, route);
        }
    }

    /** Whether Artemis would now choose it in place of the ended queue. A subscription's successor is another subscription. */
    private static boolean takesOver(Queue successor, Queue ended, Message message) {
        Filter filter = successor.getFilter();
        return !successor.getID().equals(ended.getID())
                && successor.getAddress().equals(ended.getAddress())
                && ended.getRoutingType() == RoutingType.ANYCAST
                && successor.getRoutingType() == RoutingType.ANYCAST
                && successor.isEnabled()
                && !(successor.isPurgeOnNoConsumers() && successor.getConsumerCount() == 0)
                && (filter == null || filter.match(message));
    }

    void afterRoute(Message message, RoutingContext route) {
        Transaction transaction = route.getTransaction();
        for (Queue queue : sharedQueuesOf(route)) {
            Entrance entrance = entrances.get(queue).orElseThrow();
            if (transaction != null
                    && transaction.getState() != Transaction.State.COMMITTED
                    && transaction.getState() != Transaction.State.ROLLEDBACK) {
                entrance.awaitEndOf(transaction);
                entrance.expected.remove(message);
            } else {
                // Callbacks run in order, and Artemis's own adds the message.
                server.getStorageManager().afterCompleteOperations(new Arrival(entrance, message));
            }
        }
    }

    /** For a consumer that the queue already counts. */
    void requireOpen(Queue queue) throws ActiveMQException {
        Entrance entrance = entrances.get(queue).orElse(null);
        if (entrance != null && !entrance.isOpen()) {
            throw hasEnded(queue);
        }
    }

    /** The queue counts as used until {@link #forgetSubscribers}, since the subscriber may have overruled what was read of it. */
    void noteSubscriber(Queue queue) {
        entrances.get(queue).ifPresent(entrance -> entrance.hadSubscriber = true);
    }

    void forgetSubscribers(Queue queue) {
        entrances.get(queue).ifPresent(entrance -> entrance.hadSubscriber = false);
    }

    /**
     * Changes or destroys a queue while no message and no consumer can reach it.
     *
     * @throws IllegalStateException if it may have either
     */
    void whileUnused(Queue queue, BrokerTask change) throws Exception {
        Entrance entrance = entranceOf(queue);
        requireUnused(queue, entrance);
        entrance.door.lock();
        try {
            requireUnused(queue, entrance);
            // No other queue can take its name meanwhile.
            synchronized (server.getPostOffice()) {
                if (!exists(queue)) {
                    throw hasEnded(queue);
                }
                change.run();
            }
        } finally {
            entrance.hasEnded = !exists(queue);
            entrance.door.unlock();
        }
    }

    /** Waits a while for the messages and transactions that are on their way now. */
    void awaitArrivals(Queue queue) throws InterruptedException {
        Set<Object> expected = entrances.get(queue).orElseThrow().expected;
        // Artemis may have chosen the queue for a message that has yet to show itself.
        Thread.sleep(POLL_MILLIS);
        List<Object> coming = new ArrayList<>(expected);
        for (long waited = 0;
                waited < TimeUnit.SECONDS.toMillis(PATIENCE_SECONDS)
                        && coming.stream().anyMatch(expected::contains);
                waited += POLL_MILLIS) {
            Thread.sleep(POLL_MILLIS);
        }
    }

    /** As {@link #whileUnused}, for a queue whose successor is on the same address. */
    void replaceWhileUnused(Queue queue, BrokerTask replacement) throws Exception {
        // One that stays in use must not hold sends back at each try.
        requireUnused(queue, entranceOf(queue));
        replacements.withoutSendsTo(
                queue.getAddress(), () -> whileUnused(queue, () -> replacements.replace(queue, replacement)));
    }

    private Entrance entranceOf(Queue queue) {
        return entrances
                .get(queue)
                .orElseThrow(() -> new IllegalStateException("a queue on an address that is not shared has its name"));
    }

    /** It looks at each place before the one that a message moves on to. */
    private static void requireUnused(Queue queue, Entrance entrance) {

        if (queue.getConsumerCount() > 0
                || entrance.hadSubscriber
                || queue.getMessageCount() > 0
                || !entrance.expected.isEmpty()
                || mayHavePages(queue)
                || !queue.getScheduledMessages().isEmpty()
                || countWithArrivals(queue) > 0) {
            throw new IllegalStateException("it was deleted or declared anew, and stays as it is here until it has no"
                    + " messages, consumers or open transactions, and its address is not paging");
        }
    }

    static boolean mayHavePages(Queue queue) {
        PageSubscription pages = queue.getPageSubscription();
        return pages != null && (pages.isStorePaging() || pages.isCounterPending());
    }

    static long countWithArrivals(Queue queue) {
        queue.flushIntermediateReferences();
        synchronized (queue) {
            return queue.getMessageCount();
        }
    }

    boolean exists(Queue queue) {
        Queue now = server.locateQueue(queue.getName());
        return now != null && now.getID().equals(queue.getID());
    }

    private List<Queue> sharedQueuesOf(RoutingContext route) {
        List<Queue> queues = new ArrayList<>();
        for (RouteContextList ofAddress : route.getContexListing().values()) {
            queues.addAll(ofAddress.getDurableQueues());
            queues.addAll(ofAddress.getNonDurableQueues());
        }
        queues.removeIf(queue -> entrances.get(queue).isEmpty());
        return queues;
    }

    private static ActiveMQException hasEnded(Queue queue) {
        return new ActiveMQNonExistentQueueException(
                "the queue " + queue.getName() + " has just been deleted or replaced");
    }

    /** A newcomer shows itself and then tries the door. A change locks the door and then looks for newcomers. */
    private static final class Entrance {
        /** Messages and transactions. It is weak, since nobody hears of a message that a later plugin refuses. */
        final Set<Object> expected = Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

        final ReentrantLock door = new ReentrantLock();
        volatile boolean hasEnded;
        volatile boolean hadSubscriber;

        /** The wait is bounded, since the caller may hold a lock of Artemis's that the change needs. */
        boolean isOpen() throws ActiveMQException {
            try {
                if (door.tryLock() || door.tryLock(PATIENCE_SECONDS, TimeUnit.SECONDS)) {
                    door.unlock();
                    return !hasEnded;
                }
            } catch (InterruptedException stopping) {
                Thread.currentThread().interrupt();
            }
            throw new ActiveMQIllegalStateException("the queue is being deleted or replaced");
        }

        void awaitEndOf(Transaction transaction) {
            if (expected.add(transaction)) {
                transaction.addOperation(new Arrival(this, transaction));
            }
        }
    }

    private static final class Arrival extends TransactionOperationAbstract implements IOCallback {
        private final Entrance entrance;
        private final Object expected;

        Arrival(Entrance entrance, Object expected) {
            this.entrance = entrance;
            this.expected = expected;
        }

        @Override
        public void done() {
            entrance.expected.remove(expected);
        }

        @Override
        public void onError(int code, String message) {
            done();
        }

        @Override
        public void afterCommit(Transaction transaction) {
            done();
        }

        @Override
        public void afterRollback(Transaction transaction) {
            done();
        }
    }
}
