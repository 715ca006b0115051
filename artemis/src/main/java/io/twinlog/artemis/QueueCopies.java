package io.twinlog.artemis;

import java.lang.invoke.VarHandle;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.activemq.artemis.api.core.ActiveMQException;
import org.apache.activemq.artemis.api.core.ActiveMQNonExistentQueueException;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.api.core.RoutingType;
import org.apache.activemq.artemis.core.filter.impl.FilterImpl;
import org.apache.activemq.artemis.core.persistence.StorageManager;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.apache.activemq.artemis.core.server.impl.QueueImpl;

/** Brings a broker's queues in line with shared definitions, and loses no message by it. A call that must wait throws. */
record QueueCopies(ActiveMQServer server, QueueTraffic traffic) {
    /** No update makes an auto-created queue a declared one. */
    private static final VarHandle SETTINGS =
            PrivateFields.find(QueueImpl.class, "queueConfiguration", QueueConfiguration.class);

    private static final List<Function<QueueConfiguration, ?>> TUNING = List.of(
            QueueConfiguration::isEnabled,
            QueueConfiguration::isPurgeOnNoConsumers,
            QueueConfiguration::getRingSize,
            QueueConfiguration::isLastValue,
            QueueConfiguration::getLastValueKey,
            QueueConfiguration::isNonDestructive,
            QueueConfiguration::getMaxConsumers,
            QueueConfiguration::getConsumersBeforeDispatch,
            QueueConfiguration::getDelayBeforeDispatch,
            QueueConfiguration::isGroupRebalance,
            QueueConfiguration::isGroupRebalancePauseDispatch,
            QueueConfiguration::getGroupBuckets,
            QueueConfiguration::getGroupFirstKey);

    static boolean lasts(Queue queue) {
        return queue.isDurable() && !queue.isTemporary();
    }

    /** Whether it lasts, and gets the same messages for the same consumers. */
    static boolean fits(Queue queue, QueueConfiguration definition) throws ActiveMQException {
        return lasts(queue)
                && queue.getAddress().equals(definition.getAddress())
                && queue.getRoutingType() == definition.getRoutingType()
                && queue.isExclusive() == Boolean.TRUE.equals(definition.isExclusive())
                && Objects.equals(queue.getFilter(), FilterImpl.createFilter(definition.getFilterString()));
    }

    /** @param mayReplace is asked about a queue that has the name on another address */
    void make(QueueConfiguration given, Predicate<Queue> mayReplace) throws Exception {
        // A definition leaves this default out, and an update would then keep the old value.
        QueueConfiguration definition =
                QueueConfiguration.of(given).setEnabled(!Boolean.FALSE.equals(given.isEnabled()));
        Queue queue = server.createQueue(QueueConfiguration.of(definition), true);
        if (queue.isConfigurationManaged()
                || (fits(queue, definition)
                        && !queue.isAutoCreated()
                        && TUNING.stream().noneMatch(setting -> differ(queue, definition, setting)))) {
            return;
        }
        if (!queue.getAddress().equals(definition.getAddress())) {
            if (!mayReplace.test(queue)) {
                throw new ActiveMQSecurityException("a queue that its declarer may not delete has its name");
            }
            traffic.whileUnused(queue, () -> replace(definition));
        } else if (!lasts(queue)
                || differ(queue, definition, QueueConfiguration::isLastValue)
                || differ(queue, definition, QueueConfiguration::getLastValueKey)) {
            traffic.replaceWhileUnused(queue, () -> replace(definition));
        } else if (!fits(queue, definition) || dropsMore(definition, queue.getQueueConfiguration())) {
            traffic.whileUnused(queue, () -> adopt(queue, definition));
        } else {
            adopt(queue, definition);
        }
    }

    /** Whether its settings lose or repeat no message that those of the definition would not. */
    static boolean keepsAsMuch(Queue queue, QueueConfiguration definition) {
        return !dropsMore(queue.getQueueConfiguration(), definition)
                && (queue.isEnabled() || Boolean.FALSE.equals(definition.isEnabled()))
                && !differ(queue, definition, QueueConfiguration::isLastValue)
                && !differ(queue, definition, QueueConfiguration::getLastValueKey)
                && !differ(queue, definition, QueueConfiguration::isNonDestructive);
    }

    private static boolean dropsMore(QueueConfiguration one, QueueConfiguration other) {
        return (Boolean.TRUE.equals(one.isPurgeOnNoConsumers()) && !Boolean.TRUE.equals(other.isPurgeOnNoConsumers()))
                || capacityOf(one) < capacityOf(other);
    }

    private static long capacityOf(QueueConfiguration queue) {
        Long ring = queue.getRingSize();
        return ring == null || ring < 0 ? Long.MAX_VALUE : ring;
    }

    private static boolean differ(Queue queue, QueueConfiguration definition, Function<QueueConfiguration, ?> setting) {
        return !Objects.equals(setting.apply(queue.getQueueConfiguration()), setting.apply(definition));
    }

    /** For a copy whose messages are about to be set aside. With its old filter, a steady publisher would keep it in use. */
    void refilter(Queue queue, QueueConfiguration definition) throws Exception {
        if (!Objects.equals(queue.getFilter(), FilterImpl.createFilter(definition.getFilterString()))) {
            server.updateQueue(
                    QueueConfiguration.of(queue.getQueueConfiguration()).setFilterString(definition.getFilterString()),
                    true);
            traffic.awaitArrivals(queue);
        }
    }

    void destroy(Queue queue) throws Exception {
        try {
            traffic.whileUnused(queue, () -> server.destroyQueue(queue.getName(), null, true, false, false));
        } catch (ActiveMQNonExistentQueueException gone) {
            // The deletion began on this broker.
        }
    }

    private void replace(QueueConfiguration definition) throws Exception {
        server.destroyQueue(definition.getName(), null, true, false, false);
        server.createQueue(definition);
    }

    private void adopt(Queue queue, QueueConfiguration definition) throws Exception {
        QueueConfiguration settings = (QueueConfiguration) SETTINGS.get((QueueImpl) queue);
        synchronized (server.getPostOffice()) {
            settings.setAutoDelete(false);
            // The end of a declared queue would be passed on to every broker.
            if (queue.isSwept() || !traffic.exists(queue)) {
                throw new IllegalStateException("Artemis may be deleting the idle queue that has its name");
            }
            EnumSet<RoutingType> types =
                    EnumSet.copyOf(server.getAddressInfo(queue.getAddress()).getRoutingTypes());
            if (types.add(definition.getRoutingType())) {
                server.updateAddressInfo(queue.getAddress(), types);
            }
            server.updateQueue(definition);
            settings.setAutoCreated(false);
            StorageManager journal = server.getStorageManager();
            long transaction = journal.generateID();
            journal.updateQueueBinding(transaction, server.getPostOffice().getBinding(queue.getName()));
            journal.commitBindings(transaction);
        }
    }
}
