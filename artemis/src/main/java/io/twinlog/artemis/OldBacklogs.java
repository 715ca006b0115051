package io.twinlog.artemis;

import java.lang.invoke.VarHandle;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.filter.Filter;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.cluster.RemoteQueueBinding;
import org.apache.activemq.artemis.core.server.impl.QueueImpl;
import org.apache.activemq.artemis.selector.filter.Filterable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * In an Artemis cluster, keeps the messages that a copy caught for a deleted subscription from the next one of that name. They move to
 * a queue of their own. The successor gets those that came since this broker first heard of it, from Artemis or from Twinlog.
 *
 * <p>A copy that may have been deleted is paused while it has no consumer, since Artemis would pass its messages on.
 */
final class OldBacklogs {
    static final String PREFIX = "$twinlog-deleted.";

    private static final int MOVES_AT_ONCE = 500;

    /** A queue's own methods for these take its lock, whose holder may be waiting for the post office, which tells of peers. */
    private static final VarHandle PAUSED = PrivateFields.find(QueueImpl.class, "paused", boolean.class);

    private static final VarHandle LASTING_PAUSE = PrivateFields.find(QueueImpl.class, "pauseStatusRecord", long.class);

    /** What is known of a copy that has yet to be compared with its row. */
    private static final class Doubt {
        long latestNews;
        boolean hasPaused;
        /** The first message that a successor would get. */
        @Nullable
        Long boundary;

        @Nullable
        RemoteQueueBinding successor;
    }

    private final ActiveMQServer server;

    // These three go by the queue's ID.
    /** How often each copy's name had been deleted before it. */
    private final JournalMap deletions;

    private final JournalMap boundaries;
    private final Map<String, Doubt> doubts = new HashMap<>();

    OldBacklogs(ActiveMQServer server) {
        this.server = server;
        this.deletions = new JournalMap(server, "twinlog.queues.deletions");
        this.boundaries = new JournalMap(server, "twinlog.queues.boundaries");
    }

    void load() {
        deletions.load();
        boundaries.load();
    }

    /** Artemis numbers the messages that it takes in from the same sequence. */
    long now() {
        return server.getStorageManager().generateID();
    }

    /** A successor may have come while the broker was down. */
    synchronized void onStart(Queue copy) {
        Doubt doubt = suspect(copy);
        doubt.boundary = Objects.requireNonNullElseGet(doubt.boundary, this::now);
    }

    synchronized void onEndElsewhere(Queue copy) {
        suspect(copy).latestNews = now();
    }

    synchronized void onQueueElsewhere(Queue copy, RemoteQueueBinding peer) {
        Doubt doubt = doubts.get(keyOf(copy));
        if (doubt == null) {
            return;
        }
        RemoteQueueBinding first = doubt.successor;
        if (first == null) {
            doubt.successor = peer;
        } else if (first.getClusterName().equals(peer.getClusterName())
                && first.getRemoteQueueID() != peer.getRemoteQueueID()) {
            doubt.successor = peer;
            doubt.boundary = null;
        }
        fixBoundary(copy, doubt);
    }

    synchronized void onSubscriberInAnOutage(Queue copy) {
        fixBoundary(copy, doubtOf(copy));
        resume(copy);
    }

    /** The row had no subscription on the copy's address, in a read that began at this moment. */
    synchronized void onDeleted(Queue copy, long asked) {
        Doubt doubt = suspect(copy);
        if (doubt.latestNews < asked) {
            doubt.boundary = null;
            doubt.successor = null;
            boundaries.remove(keyOf(copy));
        }
    }

    /** The row had one, after this many deletions. */
    void onDeclared(Queue copy, long count, long asked) throws Exception {
        Optional<Long> boundary = endOfBacklog(copy, count);
        if (boundary.isPresent()) {
            moveAside(copy, boundary.get());
        }
        synchronized (this) {
            deletions.put(keyOf(copy), Long.toString(count));
            if (doubtOf(copy).latestNews < asked) {
                endDoubt(copy);
            }
        }
    }

    boolean hasSuccessor(Queue copy, long count) {
        String known = deletions.get(keyOf(copy));
        return known != null && Long.parseLong(known) < count;
    }

    /** The copy is the subscription that follows this many deletions, with all its messages. */
    synchronized void keep(Queue copy, long count) {
        deletions.put(keyOf(copy), Long.toString(count));
        resume(copy);
    }

    synchronized void resume(Queue copy) {
        Doubt doubt = doubts.get(keyOf(copy));
        if (doubt != null && doubt.hasPaused) {
            doubt.hasPaused = false;
            if ((long) LASTING_PAUSE.getVolatile((QueueImpl) copy) < 0) {
                PAUSED.setVolatile((QueueImpl) copy, false);
                copy.getExecutor().execute(copy::deliverAsync);
            }
        }
    }

    synchronized void forget(Queue copy) {
        endDoubt(copy);
        deletions.remove(keyOf(copy));
    }

    private void endDoubt(Queue copy) {
        resume(copy);
        doubts.remove(keyOf(copy));
        boundaries.remove(keyOf(copy));
    }

    /** Consumers that have had the copy all along keep its messages. */
    private synchronized Optional<Long> endOfBacklog(Queue copy, long count) {
        if (!hasSuccessor(copy, count)) {
            return Optional.empty();
        }
        Doubt doubt = suspect(copy);
        return doubt.hasPaused || copy.getConsumerCount() == 0
                ? Optional.of(boundaryOf(copy, doubt))
                : Optional.empty();
    }

    private Doubt suspect(Queue copy) {
        Doubt doubt = doubtOf(copy);
        if (copy.getConsumerCount() == 0 && PAUSED.compareAndSet((QueueImpl) copy, false, true)) {
            doubt.hasPaused = true;
        }
        return doubt;
    }

    private Doubt doubtOf(Queue copy) {
        return doubts.computeIfAbsent(keyOf(copy), key -> {
            Doubt doubt = new Doubt();
            doubt.boundary =
                    Optional.ofNullable(boundaries.get(key)).map(Long::valueOf).orElse(null);
            return doubt;
        });
    }

    private void fixBoundary(Queue copy, Doubt doubt) {
        doubt.boundary = boundaryOf(copy, doubt);
        doubt.latestNews = now();
    }

    private long boundaryOf(Queue copy, Doubt doubt) {
        long boundary = Objects.requireNonNullElseGet(doubt.boundary, this::now);
        boundaries.put(keyOf(copy), Long.toString(boundary));
        return boundary;
    }

    private void moveAside(Queue copy, long boundary) throws Exception {
        if (copy.getMessageCount() == 0 && !QueueTraffic.mayHavePages(copy)) {
            return;
        }
        SimpleString name = SimpleString.of(PREFIX + copy.getName());
        server.createQueue(
                QueueConfiguration.of(name)
                        .setRoutingType(RoutingType.ANYCAST)
                        .setAutoCreated(true)
                        .setAutoCreateAddress(true),
                true);
        int moved = copy.moveReferences(
                MOVES_AT_ONCE,
                new Outdated(boundary, copy.getFilter()),
                name,
                false,
                server.getPostOffice().getBinding(name));
        LoggerFactory.getLogger(OldBacklogs.class)
                .info("{} messages of a deleted subscription are now in {}", moved, name);
    }

    private static String keyOf(Queue copy) {
        return copy.getID().toString();
    }

    private record Outdated(long boundary, @Nullable Filter wanted) implements Filter {
        @Override
        public boolean match(Message message) {
            return message.getMessageID() < boundary || (wanted != null && !wanted.match(message));
        }

        @Override
        public boolean match(Map<String, String> properties) {
            return false;
        }

        @Override
        public boolean match(Filterable other) {
            return false;
        }

        @Override
        public SimpleString getFilterString() {
            return SimpleString.of(toString());
        }
    }
}
