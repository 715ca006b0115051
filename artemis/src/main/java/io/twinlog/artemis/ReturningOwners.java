package io.twinlog.artemis;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.Interceptor;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.protocol.core.Packet;
import org.apache.activemq.artemis.core.protocol.core.impl.wireformat.SessionCreateConsumerMessage;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.ServerConsumer;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.apache.activemq.artemis.utils.CompositeAddress;
import org.slf4j.LoggerFactory;

/**
 * A CORE client that has reconnected makes its consumers again, once, and hears no refusal. So one that cannot have its exclusive
 * queue yet is made all the same, and is kept off the queue, and out of a cluster's routing, until its connection owns it.
 */
final class ReturningOwners implements Interceptor {
    @FunctionalInterface
    interface Claim {
        void own() throws ActiveMQException;
    }

    private static final long FIRST_PAUSE_MILLIS = 100;
    private static final long LONGEST_PAUSE_MILLIS = 2000;

    private record Waiter(String connection, SimpleString queue) {
        static Waiter of(ServerConsumer consumer) {
            return new Waiter(String.valueOf(consumer.getConnectionID()), consumer.getQueueName());
        }
    }

    private final ActiveMQServer server;
    private final Cache<RemotingConnection, Set<SimpleString>> formerQueues =
            Caffeine.newBuilder().weakKeys().build();
    private final Set<Waiter> waiters = ConcurrentHashMap.newKeySet();
    private final Set<ServerConsumer> aside = ConcurrentHashMap.newKeySet();

    ReturningOwners(ActiveMQServer server) {
        this.server = server;
    }

    @Override
    public boolean intercept(Packet packet, RemotingConnection connection) {
        if (packet instanceof SessionCreateConsumerMessage asked) {
            SimpleString queue = CompositeAddress.extractQueueName(asked.getQueueName());
            if (asked.isRequiresResponse()) {
                Optional.ofNullable(formerQueues.getIfPresent(connection)).ifPresent(former -> former.remove(queue));
            } else {
                formerQueues
                        .get(connection, first -> ConcurrentHashMap.newKeySet())
                        .add(queue);
            }
        }
        return true;
    }

    void ownNowOrLater(Queue queue, RemotingConnection connection, Claim claim) throws ActiveMQException {
        Waiter waiter = new Waiter(String.valueOf(connection.getID()), queue.getName());
        try {
            claim.own();
            onOwned(waiter);
        } catch (ActiveMQException refusal) {
            if (!formerQueues.asMap().getOrDefault(connection, Set.of()).contains(queue.getName())) {
                throw refusal;
            }

            if (waiters.add(waiter)) {
                LoggerFactory.getLogger(ReturningOwners.class)
                        .info(
                                "A consumer that has reconnected waits for {}: {}",
                                queue.getName(),
                                refusal.getMessage());
                tryLater(waiter, connection, claim, FIRST_PAUSE_MILLIS);
            }
        }
    }

    boolean waits(ServerConsumer consumer) {
        return !waiters.isEmpty() && waiters.contains(Waiter.of(consumer));
    }

    /** If this returns true, the caller must throw, which keeps Artemis from telling its cluster of the new consumer. */
    synchronized boolean setAside(ServerConsumer consumer) {
        if (consumer.isBrowseOnly() || !waits(consumer)) {
            return false;
        }
        // The queue still counts as used.
        consumer.getQueue().getConsumersRefCount().increment();
        consumer.getQueue().removeConsumer(consumer);
        return aside.add(consumer);
    }

    /** Call it also before a consumer closes, since Artemis then undoes all of this. */
    void putBack(ServerConsumer consumer) {
        Queue queue = consumer.getQueue();
        synchronized (consumer) {
            if (!aside.remove(consumer)) {
                return;
            }
            try {
                synchronized (queue) {
                    int most = queue.getMaxConsumers();
                    queue.setMaxConsumer(Queue.MAX_CONSUMERS_UNLIMITED);
                    queue.addConsumer(consumer);
                    queue.setMaxConsumer(most);
                    queue.getConsumersRefCount().decrement();
                }
                Redistribution.end(queue);
                Redistribution.announce(server, consumer);
            } catch (Exception failure) {
                throw new IllegalStateException(failure);
            }
        }
        queue.deliverAsync();
    }

    private void tryLater(Waiter waiter, RemotingConnection connection, Claim claim, long pause) {
        var unused = new CompletableFuture<Boolean>()
                .completeOnTimeout(true, ThreadLocalRandom.current().nextLong(pause / 2, pause), TimeUnit.MILLISECONDS)
                .thenCompose(due -> BrokerTask.start(server, () -> endWait(waiter, connection, claim)))
                .whenComplete((done, refusal) -> {
                    if (refusal != null && server.isActive()) {
                        tryLater(waiter, connection, claim, Math.min(2 * pause, LONGEST_PAUSE_MILLIS));
                    }
                });
    }

    private void endWait(Waiter waiter, RemotingConnection connection, Claim claim) throws ActiveMQException {
        if (!consumersOf(waiter).isEmpty()) {
            claim.own();
            onOwned(waiter);
        } else if (connection.isDestroyed()) {
            waiters.remove(waiter);
        } else {
            throw new ActiveMQException("its consumer may be yet to come");
        }
    }

    private void onOwned(Waiter waiter) {
        if (waiters.remove(waiter)) {
            consumersOf(waiter).forEach(this::putBack);
        }
    }

    private synchronized List<ServerConsumer> consumersOf(Waiter waiter) {
        return aside.stream()
                .filter(consumer -> Waiter.of(consumer).equals(waiter))
                .toList();
    }
}
