package io.twinlog.agent;

import io.twinlog.agent.RabbitMqManagement.Binding;
import java.util.List;
import java.util.Optional;

/**
 * The bindings of one client ID's queues.
 *
 * @param stamps those that name its owner. RabbitMQ keeps them for as long as the queue, so no restore of Twinlog and no login at
 *     another RabbitMQ can make them wrong
 * @param unlistable its lasting queues whose subscriptions RabbitMQ cannot show, and so cannot remove
 */
record RabbitMqSession(
        String vhost, String client, List<Binding> subscriptions, List<Binding> stamps, List<String> unlistable) {
    static RabbitMqSession of(
            String vhost, String client, String exchange, List<Binding> bindings, List<String> unlistable) {
        return new RabbitMqSession(
                vhost,
                client,
                bindings.stream()
                        .filter(binding -> binding.exchange().equals(exchange))
                        .toList(),
                bindings.stream().filter(binding -> binding.owner() != null).toList(),
                unlistable);
    }

    /** Empty unless its stamps agree. */
    Optional<String> owner() {
        List<String> named = stamps.stream().map(Binding::owner).distinct().toList();
        return named.size() == 1 ? Optional.of(named.getFirst()) : Optional.empty();
    }

    boolean isStampedFor(String user) {
        return owner().filter(user::equals).isPresent();
    }
}
