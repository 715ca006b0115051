package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.passwords.PasswordHash;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTUtil;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.utils.CompositeAddress;
import org.jspecify.annotations.Nullable;

/**
 * Gives one connection's subscription a reserved name for its queue if another queue has the usual one. The only way to choose
 * that name is a group's, so Artemis gets the filter as that of a shared subscription.
 */
final class QueueAliases {
    static final SimpleString RESERVED = SimpleString.of("$twinlog-for-");

    private static final String SHARE = MQTTUtil.SHARED_SUBSCRIPTION_PREFIX;
    private static final String OF_A_GROUP = RESERVED + "group-";

    private final ActiveMQServer server;
    private final SubscriptionQueues queues;
    /** By the client's own filters. Artemis may have yet to add these to the session. */
    private @Nullable Map<String, String> given;

    /** Whether each usual name that it has asked for is a group's. A client's ID may be the name of its own group. */
    private final Map<SimpleString, Boolean> asked = new HashMap<>(2);

    private volatile @Nullable String lastCleanStart;
    private volatile boolean hasPredecessor;
    private boolean startsClean;

    QueueAliases(ActiveMQServer server, SubscriptionQueues queues) {
        this.server = server;
        this.queues = queues;
    }

    /** @param mayLinger whether a peer may still have a session that the clean start ended, which would share any name but a new one */
    void follow(String cleanStart, boolean mayLinger) {
        lastCleanStart = cleanStart;
        hasPredecessor = mayLinger;
    }

    void onConnect(boolean isCleanStart) {
        startsClean = isCleanStart;
    }

    String toSubscribe(String clientId, String filter) {
        if (isMalformed(filter)) {
            return filter;
        } else if (queues.queueOf(clientId, filter).startsWith(RESERVED)) {
            // Its address is refused, whatever the queue's name.
            return Permissions.FORBIDDEN.toString();
        }
        String alias = givenTo(clientId).computeIfAbsent(filter, first -> choose(clientId, filter));
        if (alias == null) {
            asked.put(queues.queueOf(clientId, filter), MQTTUtil.isSharedSubscription(filter));
        }
        return Objects.requireNonNullElse(alias, filter);
    }

    String toUnsubscribe(String clientId, String filter) {
        String alias = givenTo(clientId).remove(filter);
        if (alias == null && !isMalformed(filter)) {
            asked.remove(queues.queueOf(clientId, filter), MQTTUtil.isSharedSubscription(filter));
        }
        return Objects.requireNonNullElse(alias, filter);
    }

    private @Nullable String choose(String clientId, String filter) {
        boolean isShared = MQTTUtil.isSharedSubscription(filter);
        // Artemis may have yet to get to the clean start.
        if (has(clientId, filter) && (isShared || !startsClean || !hasPredecessor)) {
            return null;
        }
        SimpleString usual = queues.queueOf(clientId, filter);
        String cleanStart = lastCleanStart;
        if (!isShared && cleanStart != null && !isOperators(usual)) {
            String successor =
                    SHARE + groupOf(clientId) + "-" + fingerprint(cleanStart).substring(0, 16) + "/" + filter;
            SimpleString name = queues.queueOf(clientId, successor);
            if (hasPredecessor || queues.names.knows(name)) {
                return successor;
            }
        }
        String alias = aliasOf(clientId, filter);
        SimpleString reserved = queues.queueOf(clientId, alias);
        return server.locateQueue(reserved) != null
                        || isOnAnotherAddress(usual, filter)
                        || asked.getOrDefault(usual, isShared) != isShared
                        || queues.isAnothers(usual, clientId, isShared)
                        || (queues.names.needsItsReservedName(reserved, usual) && !isOperators(usual))
                        // Artemis cuts a name at two colons, so it would be that of another ID.
                        || (!isShared
                                && server.getConfiguration().isClustered()
                                && CompositeAddress.isFullyQualified(clientId))
                ? alias
                : null;
    }

    static String aliasOf(String clientId, String filter) {
        return SHARE
                + (MQTTUtil.isSharedSubscription(filter)
                        ? OF_A_GROUP + filter.substring(SHARE.length())
                        : groupOf(clientId) + "/" + filter);
    }

    private Map<String, String> givenTo(String clientId) {
        if (given == null) {
            Map<String, String> stored = new HashMap<>();
            StoredSession.of(server, clientId).filter(any -> !startsClean).stream()
                    .flatMap(session -> SubscriptionQueues.filtersOf(session.state()))
                    .filter(filter -> filter.startsWith(SHARE + RESERVED))
                    .forEach(alias -> stored.put(filterBehind(alias), alias));
            given = stored;
        }
        return given;
    }

    /** For a filter as Artemis has it. */
    static boolean isOfAGroup(String filter) {
        return MQTTUtil.isSharedSubscription(filter.startsWith(SHARE + RESERVED) ? filterBehind(filter) : filter);
    }

    private static String filterBehind(String alias) {
        return alias.startsWith(SHARE + OF_A_GROUP)
                ? SHARE + alias.substring((SHARE + OF_A_GROUP).length())
                : MQTTUtil.decomposeSharedSubscriptionTopicFilter(alias).getB();
    }

    private boolean isOperators(SimpleString name) {
        Queue found = server.locateQueue(name);
        return found != null && found.isConfigurationManaged();
    }

    private boolean has(String clientId, String filter) {
        return StoredSession.of(server, clientId)
                .map(session -> session.state().getSubscriptionItem(filter))
                .isPresent();
    }

    /** An operator's queue is taken to be meant, and Artemis's own are left to the permissions. */
    private boolean isOnAnotherAddress(SimpleString name, String filter) {
        Queue found = server.locateQueue(name);
        return found != null
                && !found.isConfigurationManaged()
                && !name.toString().startsWith(MQTTUtil.MQTT_RETAIN_ADDRESS_PREFIX)
                && !found.getAddress()
                        .toString()
                        .equals(MQTTUtil.getCoreAddressFromMqttTopic(
                                MQTTUtil.decomposeSharedSubscriptionTopicFilter(filter)
                                        .getB(),
                                server.getConfiguration().getWildcardConfiguration()));
    }

    private static boolean isMalformed(String filter) {
        return MQTTUtil.isSharedSubscription(filter)
                && filter.indexOf('/', MQTTUtil.SHARED_SUBSCRIPTION_PREFIX.length()) < 0;
    }

    static Optional<SimpleString> reservedNameOf(SimpleString usual, boolean isShared) {
        return SubscriptionName.of(usual)
                .map(name ->
                        SimpleString.of(isShared ? OF_A_GROUP + usual : groupOf(name.owner()) + "." + name.address()));
    }

    private static String groupOf(String clientId) {
        return RESERVED + "client-" + fingerprint(clientId);
    }

    private static String fingerprint(String text) {
        return PasswordHash.fingerprint(text.getBytes(UTF_8));
    }
}
