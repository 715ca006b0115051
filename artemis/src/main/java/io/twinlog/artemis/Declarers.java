package io.twinlog.artemis;

import io.twinlog.broker.Login;
import io.twinlog.broker.Logins;
import io.twinlog.broker.Queues;
import io.twinlog.broker.policy.Rights;
import org.apache.activemq.artemis.api.core.QueueConfiguration;
import org.apache.activemq.artemis.core.security.CheckType;
import org.apache.activemq.artemis.core.server.ActiveMQServer;
import org.apache.activemq.artemis.utils.CompositeAddress;
import org.jspecify.annotations.Nullable;

/** What the user that declared a queue on another broker may do on this one. */
record Declarers(ActiveMQServer server, Logins logins) {

    /**
     * It waits for Twinlog. A user that has no row there may not, since only its own login would show its roles.
     *
     * @param user null for an operator
     */
    boolean mayDelete(@Nullable String user, QueueConfiguration queue) {
        if (user == null || !server.getSecurityStore().isSecurityEnabled()) {
            return true;
        } else if (user.equals(Queues.UNKNOWN_USER)) {
            return false;
        }
        Login login = logins.follow(user, () -> {});
        try {
            return login.verdict().join() == Login.Verdict.ACCEPTED && mayDelete(login.rights(), queue);
        } finally {
            logins.end(login);
        }
    }

    private boolean mayDelete(Rights rights, QueueConfiguration queue) {
        CheckType deletion = queue.isDurable() ? CheckType.DELETE_DURABLE_QUEUE : CheckType.DELETE_NON_DURABLE_QUEUE;
        Permissions permissions = new Permissions(server);
        return permissions.mayUse(rights, queue.getAddress())
                && permissions.hasARoleFor(
                        rights, deletion, CompositeAddress.toFullyQualified(queue.getAddress(), queue.getName()));
    }
}
