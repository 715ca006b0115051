package io.twinlog.agent;

import io.twinlog.broker.policy.Rights.Topics;
import io.twinlog.broker.policy.TopicFilter;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** Judges RabbitMQ's routing keys by rules for MQTT's topics. RabbitMQ writes {@code .} for {@code /} and {@code *} for {@code +}. */
final class RoutingKeys {
    /** Put before a filter, it makes wildcards match the levels that begin with {@code $}, as RabbitMQ's do. */
    private static final String ROOT = "root/";

    private RoutingKeys() {}

    /** A dot in an MQTT topic stays a dot in its key, so it must part the levels of a rule too. */
    static boolean include(Topics topics, String key) {
        if (topics.equals(Topics.ALL)) {
            return true;
        }
        String topic = Arrays.stream(key.split("\\.", -1))
                .map(word -> word.equals("*") ? "+" : word)
                .collect(Collectors.joining("/"));
        List<TopicFilter> allow = topics.allow();
        // A slash, which only another protocol can send, would reach MQTT's subscribers as a level that no rule has
        // seen.
        return !key.contains("/")
                && new Topics(allow == null ? null : partedAtDots("", allow), List.of()).include(topic)
                && new Topics(null, partedAtDots(ROOT, topics.deny())).include(ROOT + topic);
    }

    private static List<TopicFilter> partedAtDots(String prefix, List<TopicFilter> filters) {
        return filters.stream()
                .map(filter -> TopicFilter.of(prefix + filter.toString().replace('.', '/')))
                .toList();
    }
}
