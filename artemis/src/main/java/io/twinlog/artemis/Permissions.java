package io.twinlog.artemis;

import io.twinlog.broker.Login;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.TopicFilter;
import java.util.List;
import java.util.Set;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.Message;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.config.WildcardConfiguration;
import org.apache.activemq.artemis.core.postoffice.QueueBinding;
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
    /** Artemis keeps a topic's retained message in the queue whose name is this and the topic's address. */
    private static final SimpleString RETAINED = SimpleString.of(MQTTUtil.MQTT_RETAIN_ADDRESS_PREFIX);

    private static final Set<CheckType> ON_QUEUES = Set.of(
            CheckType.CREATE_DURABLE_QUEUE,
            CheckType.CREATE_NON_DURABLE_QUEUE,
            CheckType.DELETE_DURABLE_QUEUE,
            CheckType.DELETE_NON_DURABLE_QUEUE);

    /** An address that nobody may use. */
    static final SimpleString FORBIDDEN = SimpleString.of("$twinlog-forbidden");

    /** What the address of an AMQP mirror's link begins with. */
    private static final SimpleString MIRROR = SimpleString.of("$ACTIVEMQ_ARTEMIS_MIRROR");

    private static final String OPENWIRE = "OPENWIRE";

    /** An OpenWire client subscribes to these as it connects, to learn which temporary destinations exist. */
    private static final Set<SimpleString> ADVISORIES =
            Set.of(SimpleString.of("ActiveMQ.Advisory.TempQueue"), SimpleString.of("ActiveMQ.Advisory.TempTopic"));

    private static final Set<CheckType> TO_LISTEN =
            Set.of(CheckType.CREATE_ADDRESS, CheckType.CREATE_NON_DURABLE_QUEUE, CheckType.CONSUME);

    /** @param queue the one that the action is on, if any */
    void require(
            RemotingConnection client,
            Rights rights,
            CheckType action,
            SimpleString address,
            @Nullable SimpleString queue)
            throws ActiveMQSecurityException {
        try {
            judge(client, rights, action, address, queue);
        } catch (ActiveMQSecurityException forbidden) {
            // A publish to a new topic first makes its address.
            if (action == CheckType.SEND || action == CheckType.CREATE_ADDRESS) {
                Turnstile.onForbiddenTopic(client);
            }
            throw forbidden;
        }
    }

    private void judge(
            RemotingConnection client,
            Rights rights,
            CheckType action,
            SimpleString address,
            @Nullable SimpleString queue)
            throws ActiveMQSecurityException {
        if (client instanceof MQTTConnection mqtt && queue != null) {
            requireOfMqtt(mqtt, rights, action, address, queue);
        } else if (queue != null && CompositeAddress.extractQueueName(queue).startsWith(QueueAliases.RESERVED)) {
            throw new ActiveMQSecurityException("the name " + queue + " is reserved for an MQTT subscription");
        } else if (!(TO_LISTEN.contains(action) && isAdvisory(client.getProtocolName(), address))
                || (queue != null && SubscriptionName.of(queue).isPresent())) {
            require(rights, action, address, queue);
        }
    }

    private static boolean isAdvisory(String protocol, SimpleString address) {
        return OPENWIRE.equals(protocol) && ADVISORIES.contains(address);
    }

    private void requireOfMqtt(
            MQTTConnection client, Rights rights, CheckType action, SimpleString address, SimpleString queue)
            throws ActiveMQSecurityException {
        // It can delete only the queues of its own subscriptions.
        if (action == CheckType.DELETE_DURABLE_QUEUE || action == CheckType.DELETE_NON_DURABLE_QUEUE) {
            return;
        }
        require(rights, action, address, queue);
        if (action == CheckType.SEND) {
            requireQueueOnAddress(rights, address, queue);
        } else if (action == CheckType.CONSUME) {
            requireOwnQueue(client, queue);
        }
    }

    private void require(Rights rights, CheckType action, SimpleString address, @Nullable SimpleString queue)
            throws ActiveMQSecurityException {
        if (!allows(rights, action, address, queue)) {
            throw new ActiveMQSecurityException(
                    "the user's permissions in Twinlog do not allow " + action + " on the topic " + topicOf(address));
        } else if (queue != null && ON_QUEUES.contains(action) && !mayUse(rights, queue)) {
            SubscriptionName taken = SubscriptionName.of(queue).orElse(null);
            if (taken != null && !isOneWord(taken.address()) && !includes(rights.subscribe(), taken.address())) {
                throw new ActiveMQSecurityException("the queue " + queue + " has the name of a subscription to "
                        + topicOf(taken.address()) + ", which the user's permissions in Twinlog do not allow");
            }
        }
    }

    /** JMS names its durable subscriptions {@code CLIENT.WORD}, so such a name is anybody's. */
    private boolean isOneWord(SimpleString address) {
        return topicOf(address).chars().noneMatch(letter -> "/+#".indexOf(letter) >= 0);
    }

    /** Refuses an MQTT subscription that would get another address's messages. An operator's queue is taken to be meant. */
    private void requireOwnQueue(MQTTConnection subscriber, SimpleString queue) throws ActiveMQSecurityException {
        Queue found = server.locateQueue(queue);
        SubscriptionName name = SubscriptionName.of(queue).orElse(null);
        if (found != null
                && name != null
                && !name.address().equals(found.getAddress())
                && !found.isConfigurationManaged()
                // On an anycast address a subscription shares a queue of any name.
                && (found.getRoutingType() == RoutingType.MULTICAST
                        || name.owner().equals(subscriber.getClientID()))) {
            throw new ActiveMQSecurityException("the queue " + queue + " is on the address " + found.getAddress());
        }
    }

    private boolean allows(Rights rights, CheckType action, SimpleString address, @Nullable SimpleString queue) {
        if (address.equals(FORBIDDEN)) {
            return false;
        } else if (rights.publish().equals(Rights.Topics.ALL)
                && rights.subscribe().equals(Rights.Topics.ALL)) {
            return true;
        }
        return switch (action) {
            case SEND ->
                address.startsWith(MIRROR) ? mayDoAnythingBy(MIRROR, rights) : includes(rights.publish(), address);
            case CONSUME, BROWSE -> {
                // After a refusal Artemis may ask again under another address.
                Queue found = queue == null ? null : server.locateQueue(queue);
                yield includes(rights.subscribe(), found == null ? address : found.getAddress());
            }
            case MANAGE -> mayDoAnythingBy(address, rights);
            // These narrow what a client that may manage can do.
            case VIEW, EDIT -> true;
            // Publishers and subscribers both make addresses and queues.
            default ->
                mayUse(rights, address)
                        && (queue == null || !queue.startsWith(RETAINED) || includes(rights.subscribe(), queue));
        };
    }

    /** Artemis checks nothing that a mirror or a manager does. So the user must have every topic, or this very one by name. */
    private boolean mayDoAnythingBy(SimpleString address, Rights rights) {
        List<TopicFilter> allowed = rights.publish().allow();
        return includes(rights.publish(), address)
                && ((rights.publish().includeAll() && rights.subscribe().includeAll())
                        || (allowed != null && allowed.contains(TopicFilter.of(topicOf(address)))));
    }

    /** Whether the broker's security settings allow it, on an address or on {@code ADDRESS::QUEUE}. */
    boolean hasARoleFor(Rights rights, CheckType action, SimpleString target) {
        var settings = server.getSecurityRepository();
        String whole = target.toString();
        return settings
                .getMatch(settings.containsExactMatch(whole) ? whole : CompositeAddress.extractAddressName(whole))
                .stream()
                .anyMatch(role -> action.hasRole(role) && rights.roles().contains(role.getName()));
    }

    /** For a message of MQTT that has passed every check before. */
    boolean mayStillPublish(Rights rights, SimpleString target) {
        return hasARoleFor(rights, CheckType.SEND, target)
                && allows(rights, CheckType.SEND, CompositeAddress.extractAddressName(target), null)
                && rights.mayPublish(wholeTopicOf(target));
    }

    boolean mayUse(Rights rights, SimpleString address) {
        return includes(rights.publish(), address) || includes(rights.subscribe(), address);
    }

    private boolean includes(Rights.Topics topics, SimpleString address) {
        return topics.include(topicOf(address))
                && (!address.startsWith(RETAINED)
                        || includes(topics, address.subSeq(RETAINED.length(), address.length())));
    }

    /** Artemis lets a retained message for {@code ADDRESS::QUEUE} replace all of that queue's, whatever address the queue is on. */
    private void requireQueueOnAddress(Rights rights, SimpleString address, SimpleString queue)
            throws ActiveMQSecurityException {
        SimpleString whole = CompositeAddress.toFullyQualified(address, queue);
        Queue found = server.locateQueue(whole);
        if (!rights.mayPublish(wholeTopicOf(whole))) {
            throw new ActiveMQSecurityException(
                    "the user's permissions in Twinlog do not allow SEND on the topic " + wholeTopicOf(whole));
        } else if (!rights.publish().equals(Rights.Topics.ALL)
                && (found == null || !found.getAddress().equals(address))) {
            throw new ActiveMQSecurityException("the topic " + topicOf(address) + " has no queue " + queue);
        }
    }

    /** The topic {@code ADDRESS::QUEUE} of MQTT also reaches that queue's consumers, unless it is denied to them. */
    boolean mayReceive(Rights rights, Message message, boolean isRetained) {
        SimpleString address = message.getAddressSimpleString();
        Rights.Topics whole = isRetained
                ? rights.subscribe()
                : new Rights.Topics(null, rights.subscribe().deny());
        return includes(rights.subscribe(), address)
                && (!message.containsProperty(MQTTUtil.MQTT_QOS_LEVEL_KEY) || whole.include(wholeTopicOf(address)));
    }

    boolean allows(Rights rights, ServerConsumer consumer) {
        return allows(rights, CheckType.CONSUME, consumer.getQueueAddress(), null)
                || isAdvisory(consumer.getConnectionProtocolName(), consumer.getQueueAddress());
    }

    /** Those that would end with the address. */
    List<Queue> queuesOn(SimpleString address) {
        try {
            return server.getPostOffice().getDirectBindings(address).stream()
                    .filter(QueueBinding.class::isInstance)
                    .filter(binding -> binding.isLocal())
                    .map(binding -> ((QueueBinding) binding).getQueue())
                    .toList();
        } catch (Exception failure) {
            throw new IllegalStateException("the queues of " + address + " cannot be listed", failure);
        }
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

    /** Their clients are told as if the queue had been deleted. STOMP can do that only by closing the connection. */
    private void endForbiddenConsumers(Rights rights, ServerSession session) throws Exception {
        for (ServerConsumer consumer : session.getServerConsumers()) {
            if (!allows(rights, consumer)) {
                consumer.setStarted(false);
                if (OPENWIRE.equals(consumer.getConnectionProtocolName())) {
                    OpenWireConsumers.tellOfEnd(session.getRemotingConnection(), consumer);
                } else if (!"STOMP".equals(consumer.getConnectionProtocolName())) {
                    consumer.disconnect();
                }
                consumer.close(false);
            }
        }
    }

    String topicOf(SimpleString address) {
        return wholeTopicOf(CompositeAddress.extractAddressName(address));
    }

    private String wholeTopicOf(SimpleString address) {
        WildcardConfiguration syntax = server.getConfiguration().getWildcardConfiguration();
        String name = address.toString();
        String topic = syntax.convert(name, MQTTUtil.MQTT_WILDCARD);
        // Artemis doubles a backslash on the way to an address, and may do so again on the way back.
        String sent = topic.replace("\\\\\\\\", "\\");
        return !sent.equals(topic)
                        && MQTTUtil.MQTT_WILDCARD.convert(sent, syntax).equals(name)
                ? sent
                : topic;
    }
}
