package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.Queues;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.activemq.artemis.api.core.JsonUtil;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.api.core.management.CoreNotificationType;
import org.apache.activemq.artemis.api.core.management.ManagementHelper;
import org.apache.activemq.artemis.core.postoffice.Binding;
import org.apache.activemq.artemis.core.postoffice.Bindings;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.RoutingContext;
import org.apache.activemq.artemis.core.server.cluster.RemoteQueueBinding;
import org.apache.activemq.artemis.core.server.management.Notification;
import org.apache.activemq.artemis.core.server.management.NotificationListener;
import org.apache.activemq.artemis.json.JsonObject;

/**
 * A broker still routes to a peer's copy of a deleted subscription, and the message may wait in the bridge until there is a successor.
 * So it is marked with the subscription's name and its count of deletions. The peer decides, since only it knows who uses its queue.
 *
 * <p>Any news of a queue or a consumer of that name ends the marking until the row has been read again. So Artemis alone would have
 * sent a marked message to no successor.
 */
final class DeletionMarks implements NotificationListener {
    /** The sender's other queues share the message, and JMS hides a property with this prefix. */
    private static final SimpleString MARK = SimpleString.of("JMSTwinlogDeleted");

    private static final long UNKNOWN = 0;

    private final ActiveMQServer server;
    private final Consumer<String> readAgain;
    private final Map<String, Long> deletions = new ConcurrentHashMap<>();

    DeletionMarks(ActiveMQServer server, Consumer<String> readAgain) {
        this.server = server;
        this.readAgain = readAgain;
    }

    /** One thread makes all the reads. */
    void beforeRead(String name) {
        if (server.getConfiguration().isClustered()) {
            deletions.putIfAbsent(name, UNKNOWN);
        }
    }

    void afterRead(String name, Optional<Queues.Entry> entry) {
        deletions.computeIfPresent(
                name,
                (same, former) -> entry.filter(row -> row.definition() == null)
                        .map(Queues.Entry::deletions)
                        .orElse(null));
    }

    @Override
    public void onNotification(Notification news) {
        if (news.getType() == CoreNotificationType.BINDING_ADDED
                || news.getType() == CoreNotificationType.CONSUMER_CREATED) {
            SimpleString name = news.getProperties().getSimpleStringProperty(ManagementHelper.HDR_ROUTING_NAME);
            if (name != null && deletions.remove(name.toString()) != null) {
                readAgain.accept(name.toString());
            }
        }
    }

    void put(Message message, RoutingContext route) throws Exception {
        Bindings all = deletions.isEmpty() || !mayLeave(route)
                ? null
                : server.getPostOffice().lookupBindingsForAddress(route.getAddress(message));
        if (all == null) {
            return;
        }
        Map<String, Long> deleted = new HashMap<>();
        for (Binding queue : all.getBindings()) {
            String name = queue.getRoutingName().toString();
            long count = queue instanceof RemoteQueueBinding ? deletions.getOrDefault(name, UNKNOWN) : UNKNOWN;
            if (count != UNKNOWN) {
                deleted.put(name, count);
            }
        }
        if (!deleted.isEmpty()) {
            message.putExtraBytesProperty(
                    MARK, JsonUtil.toJsonObject(deleted).toString().getBytes(UTF_8));
        }
    }

    /** A bridge's queue is an internal one. */
    private static boolean mayLeave(RoutingContext route) {
        return route.getRoutingType() != RoutingType.ANYCAST
                && route.getContexListing().values().stream()
                        .flatMap(chosen -> chosen.getDurableQueues().stream())
                        .anyMatch(Queue::isInternalQueue);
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
