package io.twinlog.agent;

import io.twinlog.agent.RabbitMqManagement.Binding;
import io.twinlog.broker.policy.Rights;
import io.twinlog.protocol.Failure;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads and changes single sessions in RabbitMQ. Its calls block. */
record RabbitMqSessions(RabbitMqManagement management, RabbitMqTopics topics, String exchange) {
    private static final Logger LOG = LoggerFactory.getLogger(RabbitMqSessions.class);

    RabbitMqSession find(String vhost, String client) {
        return RabbitMqSession.of(
                vhost,
                client,
                exchange,
                MqttQueues.ofSubscriptions(client).stream()
                        .flatMap(queue -> management.bindingsOfQueue(vhost, queue).stream())
                        .toList());
    }

    /** Whether it outlasts its connection. */
    boolean isStored(RabbitMqSession session) {
        return lastingAmong(session.vhost(), MqttQueues.ofSubscriptions(session.client()).stream())
                .findAny()
                .isPresent();
    }

    /** Makes it the user's, and takes out what the user may not have. */
    void handOver(RabbitMqSession session, FollowedUsers.User user, Rights rights) {
        for (Binding binding : forbiddenIn(session, allowedIn(session, user, rights))) {
            if (management.hasLastingQueue(session.vhost(), binding.queue())) {
                management.unbind(binding);
                logEnd(session, binding);
            }
        }
        stamp(session, user.name());
    }

    Rights.Topics allowedIn(RabbitMqSession session, FollowedUsers.User user, Rights rights) {
        return topics.allowedTo(user, rights, rights.subscribe(), session.vhost())
                .join();
    }

    List<Binding> forbiddenIn(RabbitMqSession session, Rights.Topics allowed) {
        return session.subscriptions().stream()
                .filter(binding -> !topics.mayBind(allowed, binding.key()).join())
                .toList();
    }

    static void logEnd(RabbitMqSession session, Binding binding) {
        LOG.info(
                "The subscription of {} to {} has ended, since it is not allowed",
                Failure.quote(session.client()),
                Failure.quote(binding.key()));
    }

    /** For a queue that is about to get a subscription. */
    void stampQueue(String vhost, String client, String queue, String user) {
        RabbitMqSession part = RabbitMqSession.of(vhost, client, exchange, management.bindingsOfQueue(vhost, queue));
        stamp(part, Stream.of(queue), user);
    }

    void stamp(RabbitMqSession session, String user) {
        stamp(
                session,
                Stream.concat(session.stamps().stream(), session.subscriptions().stream())
                        .map(Binding::queue)
                        .distinct(),
                user);
    }

    /** The new stamp comes first, so that a crash leaves none that names the earlier owner alone. */
    private void stamp(RabbitMqSession session, Stream<String> queues, String user) {
        if (!session.isStampedFor(user)) {
            lastingAmong(session.vhost(), queues).forEach(queue -> management.stamp(session.vhost(), queue, user));
            session.stamps().stream().filter(old -> !user.equals(old.owner())).forEach(management::unbind);
        }
    }

    private Stream<String> lastingAmong(String vhost, Stream<String> queues) {
        return queues.filter(queue -> management.hasLastingQueue(vhost, queue));
    }
}
