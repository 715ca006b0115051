package io.twinlog.artemis;

import java.util.Optional;
import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.utils.CompositeAddress;

/**
 * A queue's name, read as that of an MQTT subscription. Artemis gives a subscription any queue that has its name.
 *
 * @param owner a client ID, or the group of a shared subscription
 */
record SubscriptionName(String owner, SimpleString address) {
    /** A dot ends the owner, in which dots and backslashes are escaped. Empty if no subscription has this name. */
    static Optional<SubscriptionName> of(SimpleString queue) {
        SimpleString name = CompositeAddress.extractQueueName(queue);
        StringBuilder owner = new StringBuilder();
        for (int i = 0; i < name.length() - 1; i++) {
            if (name.charAt(i) == '.') {
                return Optional.of(new SubscriptionName(owner.toString(), name.subSeq(i + 1, name.length())));
            }
            owner.append(name.charAt(name.charAt(i) == '\\' ? ++i : i));
        }
        return Optional.empty();
    }
}
