package io.twinlog.artemis;

import org.apache.activemq.artemis.api.core.SimpleString;
import org.apache.activemq.artemis.core.postoffice.AddressManager;
import org.apache.activemq.artemis.core.postoffice.Binding;
import org.apache.activemq.artemis.core.postoffice.impl.PostOfficeImpl;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.core.server.Queue;
import org.jspecify.annotations.Nullable;

/**
 * A broker's bindings, without the post office's lock. Artemis takes that one first, then that of its notifications, then a queue's.
 * So a listener must not wait for it, nor a hook on routing, which runs under a queue's lock when a message expires or is moved.
 */
final class Routes {
    private Routes() {}

    static AddressManager of(ActiveMQServer server) {
        return ((PostOfficeImpl) server.getPostOffice()).getAddressManager();
    }

    static @Nullable Queue queue(ActiveMQServer server, SimpleString name) {
        Binding found = of(server).getBinding(name);
        return found != null && found.getBindable() instanceof Queue queue ? queue : null;
    }
}
