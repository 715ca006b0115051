package io.twinlog.artemis;

import java.lang.invoke.VarHandle;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.activemq.artemis.api.core.Pair;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.client.impl.ClientSessionFactoryInternal;
import org.apache.activemq.artemis.core.message.impl.CoreMessage;
import org.apache.activemq.artemis.core.postoffice.impl.PostOfficeImpl;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTSessionState;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.impl.ActiveMQServerImpl;
import org.apache.activemq.artemis.core.server.impl.PrimaryOnlyActivation;

/** Takes the place of a stopping broker's activation, since no plugin is called between the end of its clients and its scale-down. */
final class Departure extends PrimaryOnlyActivation {
    private static final VarHandle LINK = PrivateFields.find(
            PrimaryOnlyActivation.class, "scaleDownClientSessionFactory", ClientSessionFactoryInternal.class);

    private static final VarHandle PEER =
            PrivateFields.find(PrimaryOnlyActivation.class, "scaleDownNodeID", String.class);

    private final ActiveMQServerImpl server;
    private final SessionShelf shelf;

    private Departure(ActiveMQServerImpl server, PrimaryOnlyActivation former, SessionShelf shelf) {
        super(server, former.getPrimaryOnlyPolicy());
        this.server = server;
        this.shelf = shelf;
    }

    /** For a broker that has begun to stop. The activation of one that scales down has no state until then. */
    static void prepare(ActiveMQServer server, SessionShelf shelf) {
        if (server instanceof ActiveMQServerImpl broker
                && server.getActivation() instanceof PrimaryOnlyActivation former
                && former.getPrimaryOnlyPolicy().getScaleDownPolicy() != null
                && former.getPrimaryOnlyPolicy().getScaleDownPolicy().isEnabled()) {
            broker.setActivation(new Departure(broker, former, shelf));
        }
    }

    @Override
    public long scaleDown(int commitInterval) throws Exception {
        Set<Queue> subscribed = new HashSet<>();
        for (CoreMessage record : ScaleDowns.recordsOf(server)) {
            ScaleDowns.stamp(record, shelf.stamps());
            MQTTSessionState session = new MQTTSessionState(record);
            if (session.getClientSessionExpiryInterval() != 0) {
                subscribed.addAll(shelf.subscriptions().queuesOf(session, any -> true));
            }
        }
        subscribed.removeIf(shelf.retired().gates::isShut);
        shelf.retired().beforeScaleDown();
        Map<SimpleString, List<Pair<byte[], Long>>> duplicateIds = new HashMap<>();
        ((PostOfficeImpl) server.getPostOffice())
                .getDuplicateIDCaches()
                .forEach((address, cache) -> duplicateIds.put(address, cache.getMap()));
        PrimaryOnlyActivation self = this;
        long sent = new BacklogSender(server, shelf.retired(), subscribed, commitInterval)
                .scaleDown(
                        (ClientSessionFactoryInternal) LINK.get(self),
                        server.getResourceManager(),
                        duplicateIds,
                        server.getManagementService().getManagementAddress(),
                        SimpleString.of((String) PEER.get(self)));
        // The sessions have gone, so after a start these would take messages for nobody.
        for (Queue queue : subscribed) {
            if (isSpent(queue)) {
                // The broker's destroyQueue would end a shared queue on every broker.
                queue.deleteQueue();
            }
        }
        return sent;
    }

    private static boolean isSpent(Queue queue) {
        return queue.getRoutingType() == RoutingType.MULTICAST
                && !queue.isConfigurationManaged()
                && QueueTraffic.countWithArrivals(queue) == 0;
    }
}
