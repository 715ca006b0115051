package io.twinlog.artemis;

import io.twinlog.broker.Queues;
import java.lang.invoke.VarHandle;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.filter.Filter;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.RouteContextList;
import org.apache.activemq.artemis.core.server.RoutingContext;
import org.apache.activemq.artemis.core.server.cluster.RemoteQueueBinding;
import org.apache.activemq.artemis.core.server.impl.QueueImpl;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * In an Artemis cluster, keeps the messages that a copy caught for a deleted subscription from the next one of that name. They move to
 * a queue of their own. The successor gets those that came since this broker first heard of it, from Artemis or from Twinlog.
 *
 * <p>A copy that may have been deleted is paused while it has no consumer, since Artemis would pass its messages on. It stays so
 * for a new consumer, until its row has been read and the old messages have moved.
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

        /** The deletions before the successor that a subscriber of this copy has asked for. */
        @Nullable
        Long awaited;

        /** Its subscriber came in an outage, so peers took the subscription for deleted when it was not. */
        boolean wasDeclaredLate;
    }

    private final ActiveMQServer server;
    private final QueueTraffic traffic;

    // These go by the queue's ID.
    /** How often each copy's name had been deleted before it. */
    private final JournalMap deletions;

    /** That count for the last successor that began without the copy's messages. */
    private final JournalMap emptied;

    /** The {@link Generation} of that successor, by its count and then by its time. */
    private final JournalMap successors;

    private final JournalMap boundaries;
    private final Map<String, Doubt> doubts = new HashMap<>();

    OldBacklogs(ActiveMQServer server, QueueTraffic traffic) {
        this.traffic = traffic;
        this.successors = new JournalMap(server, "twinlog.queues.successors");
        this.server = server;
        this.deletions = new JournalMap(server, "twinlog.queues.deletions");
        this.emptied = new JournalMap(server, "twinlog.queues.emptied");
        this.boundaries = new JournalMap(server, "twinlog.queues.boundaries");
    }

    void load() {
        deletions.load();
        emptied.load();
        successors.load();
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

    /** A new consumer has the subscription that follows this many deletions. Those that have had the copy all along keep its messages. */
    synchronized void onSubscriber(Queue copy, long count) {
        if (hasSuccessor(copy, count) && pauseWithAtMost(1, copy).hasPaused) {
            Doubt doubt = doubtOf(copy);
            fixBoundary(copy, doubt);
            doubt.awaited = count;
        } else {
            keep(copy, count);
        }
    }

    synchronized boolean isAwaited(Queue copy) {
        Doubt doubt = doubts.get(keyOf(copy));
        return doubt != null && doubt.awaited != null;
    }

    synchronized void onSubscriberInAnOutage(Queue copy) {
        fixBoundary(copy, doubtOf(copy));
    }

    synchronized void beforeALateDeclaration(Queue copy) {
        doubtOf(copy).wasDeclaredLate = true;
    }

    /** The row had no subscription on the copy's address, in a read that began at this moment. */
    void onDeleted(Queue copy, Queues.Entry row, long asked) throws Exception {
        Long awaited;
        synchronized (this) {
            awaited = doubtOf(copy).awaited;
            if (awaited == null) {
                forgetSuccessor(copy, asked);
            }
        }
        if (awaited != null && awaited != row.deletions()) {
            // The successor has been deleted too, and its consumer keeps what came for it.
            onDeclared(copy, List.of(Generation.of(copy.getName().toString(), row.cluster(), awaited)), asked);
        }
    }

    private void forgetSuccessor(Queue copy, long asked) {
        Doubt doubt = suspect(copy);
        if (doubt.latestNews < asked) {
            doubt.boundary = null;
            doubt.successor = null;
            boundaries.remove(keyOf(copy));
        }
    }

    /** The row had one. */
    void onDeclared(Queue copy, Queues.Entry row, long asked) throws Exception {
        onDeclared(copy, Generation.allOf(copy.getName().toString(), row), asked);
    }

    private void onDeclared(Queue copy, List<Generation> present, long asked) throws Exception {
        long count = present.get(0).deletions();
        Optional<Long> boundary = endOfBacklog(copy, count);
        noteSuccessor(copy, present, boundary.isPresent());
        if (boundary.isPresent()) {
            traffic.awaitArrivals(copy);
            moveAside(copy, boundary.get());
        }
        synchronized (this) {
            if (boundary.isPresent() && !doubtOf(copy).wasDeclaredLate) {
                emptied.put(keyOf(copy), Long.toString(count));
            }
            deletions.put(keyOf(copy), Long.toString(count));
            if (doubtOf(copy).latestNews < asked) {
                endDoubt(copy);
            }
        }
    }

    /** A count begins again once the row of a deletion has expired. */
    private synchronized void noteSuccessor(Queue copy, List<Generation> present, boolean beginsEmpty) {
        if (beginsEmpty && !doubtOf(copy).wasDeclaredLate) {
            successors.put(keyOf(copy), present.stream().map(Generation::text).collect(Collectors.joining(",")));
        } else if (successorIn(copy).stream().anyMatch(last -> last.follows(present.get(0)))) {
            successors.remove(keyOf(copy));
        }
    }

    private List<Generation> successorIn(Queue copy) {
        return Stream.ofNullable(successors.get(keyOf(copy)))
                .flatMap(text -> Stream.of(text.split(",")))
                .map(Generation::parse)
                .toList();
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
        emptied.remove(keyOf(copy));
        successors.remove(keyOf(copy));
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
        return pauseWithAtMost(0, copy);
    }

    private Doubt pauseWithAtMost(int consumers, Queue copy) {
        Doubt doubt = doubtOf(copy);
        if (copy.getConsumerCount() <= consumers && PAUSED.compareAndSet((QueueImpl) copy, false, true)) {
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
        SimpleString name = asideOf(copy).getName();
        List<Generation> successor = successorIn(copy);
        Filter wanted = copy.getFilter();
        int moved = copy.moveReferences(
                MOVES_AT_ONCE,
                new MessageFilter(message -> message.getMessageID() < boundary
                        || successor.stream().anyMatch(its -> its.cameAfter(message))
                        || (wanted != null && !wanted.match(message))),
                name,
                false,
                server.getPostOffice().getBinding(name));
        LoggerFactory.getLogger(OldBacklogs.class)
                .info("{} messages of a deleted subscription are now in {}", moved, name);
    }

    private Queue asideOf(Queue copy) throws Exception {
        return server.createQueue(
                QueueConfiguration.of(PREFIX + copy.getName())
                        .setRoutingType(RoutingType.ANYCAST)
                        .setAutoCreated(true)
                        .setAutoCreateAddress(true),
                true);
    }

    /** For a message that a peer sent to the copy after this many deletions, when it knew of no successor. */
    void onStray(Queue copy, long count, RoutingContext route) throws Exception {
        RouteContextList chosen = route.getContexListing().get(copy.getAddress());
        if (chosen != null && chosen.getDurableQueues().contains(copy) && isForNobody(copy, count)) {
            turnAway(copy, route);
        }
    }

    /** Keeps a message from each successor of a subscription for which it was routed. */
    void turnAwayOutdated(Message message, RoutingContext route) throws Exception {
        if (message.getExtraBytesProperty(Generation.PROPERTY) == null) {
            return;
        }
        List<Queue> copies = route.getContexListing().values().stream()
                .flatMap(chosen -> chosen.getDurableQueues().stream())
                .filter(copy -> successorIn(copy).stream().anyMatch(its -> its.cameAfter(message)))
                .toList();
        for (Queue copy : copies) {
            turnAway(copy, route);
        }
    }

    private void turnAway(Queue copy, RoutingContext route) throws Exception {
        Queue aside = asideOf(copy);
        route.getContexListing()
                .values()
                .forEach(chosen -> chosen.getDurableQueues().remove(copy));
        route.addQueue(aside.getAddress(), aside);
        route.setReusable(false);
    }

    private synchronized boolean isForNobody(Queue copy, long count) {
        if (!hasSuccessor(copy, count)) {
            String last = emptied.get(keyOf(copy));
            return last != null && Long.parseLong(last) >= count;
        }
        Doubt doubt = doubts.getOrDefault(keyOf(copy), new Doubt());
        return !doubt.wasDeclaredLate && (doubt.hasPaused || copy.getConsumerCount() == 0);
    }

    private static String keyOf(Queue copy) {
        return copy.getID().toString();
    }
}
