package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.message.impl.CoreMessage;
import org.apache.activemq.artemis.core.postoffice.Bindings;
import org.apache.activemq.artemis.core.postoffice.impl.LocalQueueBinding;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.core.server.impl.ServerSessionImpl;

/** Knows the messages of a peer that scales down. */
final class ScaleDowns {
    /** A bridge has the same user, and names queues in the same way, but its session has this set. */
    private static final VarHandle PRE_ACKNOWLEDGES =
            PrivateFields.find(ServerSessionImpl.class, "preAcknowledge", boolean.class);

    /** On a session's record. */
    private static final SimpleString STAMP = SimpleString.of("JMSTwinlogStamp");

    /** On a message, the ID of the broker to which a scale-down has brought it. */
    private static final SimpleString BROUGHT_TO = SimpleString.of("JMSTwinlogBroughtTo");

    private ScaleDowns() {}

    static boolean isSender(ActiveMQServer server, ServerSession session) {
        return !mayBeABridge(session)
                && server.getConfiguration().getClusterUser().equals(session.getUsername());
    }

    static boolean mayBeABridge(ServerSession session) {
        return !(session instanceof ServerSessionImpl sender) || (boolean) PRE_ACKNOWLEDGES.get(sender);
    }

    /** The queues that such a sender's message is for. */
    static List<Queue> targetsOf(ActiveMQServer server, Message message) {
        byte[] route = message.getExtraBytesProperty(Message.HDR_ROUTE_TO_IDS);
        if (route == null || message.getAddressSimpleString() == null) {
            return List.of();
        }
        Set<Long> ids = new HashSet<>();
        for (var each = ByteBuffer.wrap(route).asLongBuffer(); each.hasRemaining(); ) {
            ids.add(each.get());
        }
        Bindings all;
        try {
            all = Routes.of(server).getBindingsForRoutingAddress(message.getAddressSimpleString());
        } catch (Exception refusedByArtemisToo) {
            return List.of();
        }
        return all == null
                ? List.of()
                : all.getBindings().stream()
                        .filter(binding -> binding instanceof LocalQueueBinding && ids.contains(binding.getID()))
                        .map(binding -> (Queue) binding.getBindable())
                        .toList();
    }

    /** It gets a new ID here, which says nothing of when it was queued. */
    static void markAsBrought(ActiveMQServer server, Message message) {
        message.putExtraBytesProperty(BROUGHT_TO, idOf(server));
    }

    static boolean wasBrought(ActiveMQServer server, Message message) {
        byte[] mark = message.getExtraBytesProperty(BROUGHT_TO);
        return mark != null && Arrays.equals(mark, idOf(server));
    }

    private static byte[] idOf(ActiveMQServer server) {
        return server.getNodeID().toString().getBytes(UTF_8);
    }

    /** Those of the sessions that this broker has stored, whether or not it has loaded them. */
    static List<CoreMessage> recordsOf(ActiveMQServer server) {
        List<CoreMessage> found = new ArrayList<>();
        Queue records = server.locateQueue(MQTTUtil.MQTT_SESSION_STORE);
        if (records != null) {
            try (var all = records.browserIterator()) {
                all.forEachRemaining(reference -> {
                    if (reference.getMessage() instanceof CoreMessage record) {
                        found.add(record);
                    }
                });
            }
        }
        return found;
    }

    /** It takes its session's stamp along. */
    static void stamp(Message record, SessionStamps stamps) {
        String clientId = Objects.toString(record.getStringProperty(Message.HDR_LAST_VALUE_NAME), "");
        record.putStringProperty(STAMP, stamps.lastOf(clientId));
    }

    static String stampIn(Message record) {
        return Objects.requireNonNullElse(record.getStringProperty(STAMP), SessionStamps.NONE);
    }
}
