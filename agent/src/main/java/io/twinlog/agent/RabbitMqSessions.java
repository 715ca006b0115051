package io.twinlog.agent;

import io.twinlog.agent.RabbitMqManagement.Binding;
import io.twinlog.broker.policy.Rights;
import io.twinlog.protocol.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/** Reads and changes single sessions in RabbitMQ. Its calls block. */
record RabbitMqSessions(RabbitMqManagement management, RabbitMqTopics topics, String exchange) {
    private static final Logger LOG = LoggerFactory.getLogger(RabbitMqSessions.class);

    RabbitMqSession find(String vhost, String client) {
        return find(vhost, client, MqttQueues.ofSubscriptions(client));
    }

    private RabbitMqSession find(String vhost, String client, List<String> queues) {
        List<Binding> bindings = new ArrayList<>();
        List<String> unlistable = new ArrayList<>();
        for (String queue : queues) {
            management.bindingsOfQueue(vhost, queue).ifPresentOrElse(bindings::addAll, () -> {
                if (management.hasLastingQueue(vhost, queue)) {
                    unlistable.add(queue);
                    bindings.addAll(management.stampsOf(vhost, queue));
                }
            });
        }
        return RabbitMqSession.of(vhost, client, exchange, bindings, unlistable);
    }

    /** Whether it outlasts its connection. */
    boolean isStored(RabbitMqSession session) {
        return lastingAmong(session.vhost(), MqttQueues.ofSubscriptions(session.client()).stream())
                .findAny()
                .isPresent();
    }

    /** Ends a session that has one queue and no message. Of two queues only one might go, and the device would be told that all is there. */
    boolean endIfIdle(RabbitMqSession session) {
        List<String> queues = lastingAmong(session.vhost(), MqttQueues.ofSubscriptions(session.client()).stream())
                .toList();
        boolean hasEnded = queues.size() == 1 && management.deleteIfIdle(session.vhost(), queues.getFirst());
        if (hasEnded) {
            LOG.info(
                    "The session of {} has ended. It had no messages, and may have had a forbidden subscription that RabbitMQ cannot remove",
                    Failure.quote(session.client()));
        }
        return hasEnded;
    }

    /** Takes out what its user may not have. It says whether all that RabbitMQ shows of that is gone. */
    boolean removeForbidden(RabbitMqSession session, Rights.Topics allowed) {
        boolean isClean = true;
        for (Binding binding : session.subscriptions()) {
            if (topics.mayBind(allowed, binding.key()).join()
                    || !management.hasLastingQueue(session.vhost(), binding.queue())) {
                continue;
            }
            boolean isGone = management.unbind(binding);
            isClean &= isGone;
            LOG.atLevel(isGone ? Level.INFO : Level.WARN)
                    .log(
                            "The subscription of {} to {} {}",
                            Failure.quote(session.client()),
                            Failure.quote(binding.key()),
                            isGone
                                    ? "has ended, since it is not allowed"
                                    : "is not allowed, and RabbitMQ cannot remove it");
        }
        return isClean;
    }

    Rights.Topics allowedIn(RabbitMqSession session, FollowedUsers.User user, Rights rights) {
        return topics.allowedTo(user, rights, rights.subscribe(), session.vhost())
                .join();
    }

    /** For a queue that is about to get a subscription. */
    void stampQueue(String vhost, String client, String queue, String user) {
        stamp(find(vhost, client, List.of(queue)), Stream.of(queue), user);
    }

    void stamp(RabbitMqSession session, String user) {
        stamp(
                session,
                Stream.concat(
                                Stream.concat(session.stamps().stream(), session.subscriptions().stream())
                                        .map(Binding::queue),
                                session.unlistable().stream())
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
