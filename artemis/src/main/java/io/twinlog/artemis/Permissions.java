package io.twinlog.artemis;

import io.twinlog.broker.Login;
import io.twinlog.broker.policy.Rights;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.security.CheckType;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.ServerConsumer;
import org.apache.activemq.artemis.core.server.ServerSession;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.apache.activemq.artemis.utils.CompositeAddress;
import org.jspecify.annotations.Nullable;

/** Applies {@link Rights} to a broker's addresses, each of which counts as the MQTT topic that Artemis would make of it. */
record Permissions(ActiveMQServer server) {
    /** @param queue the one that the action is on, if any */
    void require(Rights rights, CheckType action, SimpleString address, @Nullable SimpleString queue)
            throws ActiveMQSecurityException {
        if (!allows(rights, action, address, queue)) {
            throw new ActiveMQSecurityException(
                    "the user's permissions in Twinlog do not allow " + action + " on the topic " + topicOf(address));
        }
    }

    private boolean allows(Rights rights, CheckType action, SimpleString address, @Nullable SimpleString queue) {
        if (rights.publish().equals(Rights.Topics.ALL) && rights.subscribe().equals(Rights.Topics.ALL)) {
            return true;
        }
        return switch (action) {
            case SEND -> rights.mayPublish(topicOf(address));
            case CONSUME, BROWSE -> {
                // After a refusal Artemis may ask again under another address.
                Queue found = queue == null ? null : server.locateQueue(queue);
                yield rights.subscribe().include(topicOf(found == null ? address : found.getAddress()));
            }
            case MANAGE, VIEW, EDIT -> true;
            // Publishers and subscribers both make addresses and queues.
            default -> rights.mayPublish(topicOf(address)) || rights.subscribe().include(topicOf(address));
        };
    }

    boolean allows(Rights rights, ServerConsumer consumer) {
        return allows(rights, CheckType.CONSUME, consumer.getQueueAddress(), null);
    }

    /** Returns at once. If it fails, the connection is closed. */
    void endForbiddenSubscriptions(Login login, ServerSession session) {
        RemotingConnection connection = session.getRemotingConnection();
        var unused = BrokerTask.start(server, () -> {
                    if (connection instanceof MQTTConnection mqtt) {
                        StoredSession stored =
                                StoredSession.of(server, mqtt.getClientID()).orElse(null);
                        if (stored != null
                                && mqtt.getSession().equals(stored.state().getSession())) {
                            stored.endForbiddenSubscriptions(login);
                        }
                    }
                    endForbiddenConsumers(login.rights(), session);
                })
                .whenComplete((done, error) -> {
                    if (error != null) {
                        connection.fail(
                                new ActiveMQSecurityException("a forbidden subscription could not be ended: " + error));
                    }
                });
    }

    /** Their clients are told as if the queue had been deleted. */
    private void endForbiddenConsumers(Rights rights, ServerSession session) throws Exception {
        for (ServerConsumer consumer : session.getServerConsumers()) {
            if (!allows(rights, consumer)) {
                consumer.setStarted(false);
                consumer.disconnect();
                consumer.close(false);
            }
        }
    }

    String topicOf(SimpleString address) {
        return server.getConfiguration()
                .getWildcardConfiguration()
                .convert(CompositeAddress.extractAddressName(address).toString(), MQTTUtil.MQTT_WILDCARD);
    }
}
