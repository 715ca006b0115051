package io.twinlog.agent;

import io.twinlog.broker.policy.Rights.Topics;
import io.twinlog.broker.policy.TopicFilter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Judges RabbitMQ's routing keys by rules for MQTT's topics. RabbitMQ writes {@code .} for {@code /} and {@code *} for {@code +}, and
 * leaves a topic's own dots as they are. So several topics have one key, which is denied if any of them is.
 */
final class RoutingKeys {
    /** With {@code mqtt.sparkplug}, three underscores stand for this dot. The agent is not told of that setting. */
    private static final Pattern SPARKPLUG = Pattern.compile("^(sp[AB]v\\d+)\\.(\\d+/)");

    private RoutingKeys() {}

    static boolean include(Topics topics, String key) {
        if (topics.equals(Topics.ALL)) {
            return true;
        }
        TopicFilter asked = new TopicFilter(Arrays.stream(key.split("\\.", -1))
                .map(word -> word.equals("*") ? "+" : word)
                .toList());
        List<TopicFilter> allow = topics.allow();
        // A slash, which only another protocol can send, would reach MQTT's subscribers as a level that no rule has
        // seen.
        return (!key.contains("/") || topics.includeAll())
                && (allow == null || inWords(allow).anyMatch(rule -> rule.covers(asked)))
                && inWords(topics.deny()).noneMatch(rule -> mayOverlap(rule.levels(), asked.levels()));
    }

    private static Stream<TopicFilter> inWords(List<TopicFilter> rules) {
        return rules.stream()
                .map(TopicFilter::toString)
                .flatMap(rule -> Stream.of(rule, SPARKPLUG.matcher(rule).replaceFirst("$1___$2"))
                        .distinct())
                .map(rule -> TopicFilter.of(rule.replace('.', '/')));
    }

    /** A rule's {@code +} may be a level with dots, and so any number of words. RabbitMQ's wildcards also match a {@code $}. */
    private static boolean mayOverlap(List<String> rule, List<String> key) {
        int rest = key.indexOf("#");
        // How many words of the key the rule so far can stand for.
        BitSet matched = new BitSet();
        matched.set(0);
        for (String word : rule) {
            if (matched.isEmpty() || word.equals("#") || (rest >= 0 && matched.get(rest))) {
                return !matched.isEmpty();
            }
            BitSet next = new BitSet();
            if (word.equals("+")) {
                next.set(matched.nextSetBit(0) + 1, key.size() + 1);
            } else {
                matched.stream()
                        .filter(at -> at < key.size() && List.of(word, "+").contains(key.get(at)))
                        .forEach(at -> next.set(at + 1));
            }
            matched = next;
        }
        return matched.get(rest >= 0 ? rest : key.size());
    }
}
