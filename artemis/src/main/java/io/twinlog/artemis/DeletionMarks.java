package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.Queues;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.activemq.artemis.api.core.JsonUtil;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.api.core.management.CoreNotificationType;
import org.apache.activemq.artemis.api.core.management.ManagementHelper;
import org.apache.activemq.artemis.core.postoffice.Binding;
import org.apache.activemq.artemis.core.postoffice.Bindings;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.RouteContextList;
import org.apache.activemq.artemis.core.server.RoutingContext;
import org.apache.activemq.artemis.core.server.cluster.RemoteQueueBinding;
import org.apache.activemq.artemis.core.server.management.Notification;
import org.apache.activemq.artemis.core.server.management.NotificationListener;
import org.apache.activemq.artemis.json.JsonObject;
import org.jspecify.annotations.Nullable;

/**
 * A message may wait in a bridge until its subscription has been deleted and has a successor. So it is marked with the {@link
 * Generation} for which it was routed. A broker also routes to a peer's copy of a subscription that it knows to be deleted, and then
 * marks the message with the name and its count of deletions. The peer decides, since only it knows who uses its queue.
 *
 * <p>Any news of a queue or a consumer of that name leaves the marking to {@link LateMarks} until the row has been read
 * again. So Artemis alone would have sent a marked message to no successor. In case that read comes too late, the message also gets
 * the cluster's time of that news, which shows a deletion to be later than all that this broker has heard of.
 */
final class DeletionMarks implements NotificationListener {
    /** The sender's other queues share the message, and JMS hides a property with this prefix. */
    private static final SimpleString MARK = SimpleString.of("JMSTwinlogDeleted");

    private record Known(Generation generation, boolean isDeleted) {
        /** The last one that a message can have been for. */
        Generation latest() {
            return isDeleted ? new Generation(generation.tag(), generation.deletions() - 1) : generation;
        }
    }

    final LateMarks late;

    private final ActiveMQServer server;
    private final Queues queues;
    /** Empty while the row is being read. */
    private final Map<String, Optional<Known>> known = new ConcurrentHashMap<>();

    /** The names that may be those of subscriptions, whether or not they are known. */
    private final Set<String> followed = ConcurrentHashMap.newKeySet();

    /** The latest that the cluster's time can have been at the last news of each of those. */
    private final Map<String, Generation> newsTimes = new ConcurrentHashMap<>();

    DeletionMarks(ActiveMQServer server, Queues queues) {
        this.server = server;
        this.queues = queues;
        this.late = new LateMarks(server);
    }

    /** @param names those of the subscriptions that the broker has copies of */
    void load(Set<String> names) {
        followed.addAll(names);
        late.load(names);
    }

    /** One thread makes all the reads. */
    void beforeRead(String name) {
        if (server.getConfiguration().isClustered()) {
            known.putIfAbsent(name, Optional.empty());
        }
    }

    void afterRead(String name, Optional<Queues.Entry> entry) {
        Known found = entry.filter(row -> row.definition() == null || isSubscription(name, row.definition()))
                .map(row -> new Known(Generation.of(name, row.cluster(), row.deletions()), row.definition() == null))
                .orElse(null);
        if (found == null || !server.getConfiguration().isClustered()) {
            known.remove(name);
            followed.remove(name);
            newsTimes.remove(name);
        } else {
            queues.keepTime();
            followed.add(name);
            if (known.replace(name, Optional.of(found)) != null) {
                late.afterRead(name, found.latest());
            }
        }
    }

    private static boolean isSubscription(String name, String definition) {
        QueueConfiguration queue = QueueConfiguration.fromJSON(definition).setName(name);
        return queue.getRoutingType() != RoutingType.ANYCAST && !queue.getName().equals(queue.getAddress());
    }

    @Override
    public void onNotification(Notification news) {
        if (news.getType() == CoreNotificationType.BINDING_ADDED
                || news.getType() == CoreNotificationType.CONSUMER_CREATED) {
            SimpleString name = news.getProperties().getSimpleStringProperty(ManagementHelper.HDR_ROUTING_NAME);
            if (name != null) {
                onNews(name.toString());
            }
        }
    }

    private void onNews(String name) {
        newsTimes.compute(name, (same, earlier) -> followed.contains(name) ? timeFor(name) : null);
        if (known.remove(name) != null) {
            queues.onChange(name);
        }
    }

    private @Nullable Generation timeFor(String name) {
        return queues.time()
                .map(time -> Generation.atTime(name, time.cluster(), time.atMost()))
                .orElse(null);
    }

    /** Whether the broker has subscriptions in doubt, and has yet to reach Twinlog. */
    boolean lacksTime() {
        return queues.time().isEmpty() && !followed.isEmpty();
    }

    /** Whether the address has a subscription, on any broker, for which a message would get no time. */
    boolean lacksTimeFor(Message message, RoutingContext route) throws Exception {
        Bindings all = lacksTime() && route.getRoutingType() != RoutingType.ANYCAST
                ? Routes.of(server).getExistingBindingsForRoutingAddress(route.getAddress(message))
                : null;
        return all != null
                && all.getBindings().stream()
                        .anyMatch(queue ->
                                followed.contains(queue.getRoutingName().toString()));
    }

    /** A peer's marks stay, since a copy may pass the message on. Any others are from an earlier life of the message. */
    void put(Message message, RoutingContext route, BooleanSupplier isFromAPeer) throws Exception {
        boolean hasGenerations = message.getExtraBytesProperty(Generation.PROPERTY) != null;
        if (hasGenerations && isFromAPeer.getAsBoolean()) {
            return;
        } else if (hasGenerations) {
            message.removeExtraBytesProperty(Generation.PROPERTY);
        }
        if (followed.isEmpty() || route.getRoutingType() == RoutingType.ANYCAST) {
            return;
        }
        Set<Generation> live = new HashSet<>();
        Map<String, Long> deleted = new HashMap<>();
        boolean mayLeave = false;
        for (RouteContextList chosen : route.getContexListing().values()) {
            for (Queue queue : chosen.getDurableQueues()) {
                // A bridge's queue is an internal one.
                mayLeave |= queue.isInternalQueue();
                knownOf(queue.getName(), live).filter(its -> !its.isDeleted).ifPresent(its -> live.add(its.generation));
            }
        }
        Bindings all = mayLeave ? server.getPostOffice().lookupBindingsForAddress(route.getAddress(message)) : null;
        for (Binding queue : all == null ? List.<Binding>of() : all.getBindings()) {
            Known its = queue instanceof RemoteQueueBinding
                    ? knownOf(queue.getRoutingName(), live).orElse(null)
                    : null;
            if (its != null && !its.isDeleted) {
                live.add(its.generation);
            } else if (its != null && its.generation.deletions() > 0) {
                deleted.put(queue.getRoutingName().toString(), its.generation.deletions());
            }
        }
        Generation.mark(message, live);
        if (!deleted.isEmpty()) {
            message.putExtraBytesProperty(
                    MARK, JsonUtil.toJsonObject(deleted).toString().getBytes(UTF_8));
        }
    }

    /** If the name is in doubt, the marks get a placeholder and the time. */
    private Optional<Known> knownOf(SimpleString queue, Set<Generation> marks) {
        String name = queue.toString();
        if (followed.contains(name)
                && known.getOrDefault(name, Optional.empty()).isEmpty()) {
            marks.add(late.placeholderFor(name));
            Optional.ofNullable(newsTimes.computeIfAbsent(name, this::timeFor)).ifPresent(marks::add);
        }
        // A read that has ended meanwhile may have missed the placeholder.
        return known.getOrDefault(name, Optional.empty());
    }

    /** Removes a message's mark. Gives its counts by name, if it comes from a peer. */
    static Map<String, Long> take(Message message, BooleanSupplier isFromAPeer) {
        byte[] mark = message.removeExtraBytesProperty(MARK);
        if (mark == null || !isFromAPeer.getAsBoolean()) {
            return Map.of();
        }
        JsonObject counts = JsonUtil.readJsonObject(new String(mark, UTF_8));
        return counts.keySet().stream()
                .collect(Collectors.toMap(
                        name -> name, name -> counts.getJsonNumber(name).longValue()));
    }
}
