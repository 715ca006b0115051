package io.twinlog.artemis;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.core.server.impl.ServerSessionImpl;

/** Knows the messages of a peer that scales down. */
final class ScaleDowns {
    /** A bridge has the same user, and names queues in the same way, but its session has this set. */
    private static final VarHandle PRE_ACKNOWLEDGES =
            PrivateFields.find(ServerSessionImpl.class, "preAcknowledge", boolean.class);

    private ScaleDowns() {}

    /** The queues that such a message is for. Empty for any other. */
    static List<Queue> targetsOf(ActiveMQServer server, ServerSession session, Message message) {
        if (!(session instanceof ServerSessionImpl sender)
                || (boolean) PRE_ACKNOWLEDGES.get(sender)
                || !server.getConfiguration().getClusterUser().equals(sender.getUsername())) {
            return List.of();
        }
        byte[] route = message.getExtraBytesProperty(Message.HDR_ROUTE_TO_IDS);
        if (route == null || message.getAddressSimpleString() == null) {
            return List.of();
        }
        Set<Long> ids = new HashSet<>();
        for (var each = ByteBuffer.wrap(route).asLongBuffer(); each.hasRemaining(); ) {
            ids.add(each.get());
        }
        return new Permissions(server)
                .queuesOn(message.getAddressSimpleString()).stream()
                        .filter(queue -> ids.contains(queue.getID()))
                        .toList();
    }
}
