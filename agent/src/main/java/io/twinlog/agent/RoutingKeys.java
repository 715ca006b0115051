package io.twinlog.agent;

import io.twinlog.broker.policy.Rights.Topics;
import io.twinlog.broker.policy.TopicFilter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Judges RabbitMQ's routing keys by rules for MQTT's topics. RabbitMQ writes {@code .} for {@code /} and {@code *} for {@code +}, and
 * leaves a topic's own dots as they are. So several topics have one key, which is denied if any of them is.
 */
final class RoutingKeys {
    /** With {@code mqtt.sparkplug}, three underscores stand for this dot. The agent is not told of that setting. */
    private static final Pattern SPARKPLUG = Pattern.compile("^(sp[AB]v\\d+)\\.(\\d+/)");

    private static final int MOST_NAME_LETTERS = 1024;

    private RoutingKeys() {}

    static boolean include(Topics topics, String key) {
        if (topics.equals(Topics.ALL)) {
            return true;
        }
        TopicFilter asked = asFilter(key);
        List<TopicFilter> allow = topics.allow();
        // A slash, which only another protocol can send, would reach MQTT's subscribers as a level that no rule has
        // seen.
        return (!key.contains("/") || topics.includeAll())
                && (allow == null || inWords(allow).anyMatch(rule -> rule.covers(asked)))
                && inWords(topics.deny()).noneMatch(rule -> mayOverlap(rule.levels(), asked.levels()));
    }

    static String firstWordOf(String keyOrRule) {
        return keyOrRule.split("[./]", 2)[0];
    }

    static boolean beginsWithAWildcard(String key) {
        return List.of("+", "#").contains(asFilter(key).levels().getFirst());
    }

    /**
     * Whether a key that begins with a wildcard would bind a topic that is not allowed, since RabbitMQ's wildcards match a {@code $}.
     *
     * @param dollarRules anybody's permissions that begin with {@code $}, as they are written
     */
    static boolean reachesBeyond(Topics topics, String key, Set<String> dollarRules) {
        List<String> asked = asFilter(key).levels();
        String afterFirstWord = key.startsWith("#") ? ".#" : key.substring(1);
        return inWords(dollarRules.stream().map(RoutingKeys::forAnyName).toList())
                .filter(rule -> mayOverlap(rule.levels(), asked))
                .anyMatch(rule -> !include(topics, String.join(".", rule.levels()))
                        && !include(topics, rule.levels().getFirst() + afterFirstWord));
    }

    /** Whether some key that they allow does so. They may be those of {@link RabbitMqTopics#ANY_CLIENT}. */
    static boolean mayReachBeyond(Topics topics, Set<String> dollarRules) {
        List<TopicFilter> allow = topics.allow();
        return allow != null
                && inWords(allow)
                        .filter(rule -> RabbitMqTopics.beginsWithAWildcard(rule.toString()))
                        .map(rule -> rule.levels().stream()
                                .map(word -> word.equals("+") || word.contains(RabbitMqTopics.ANY_CLIENT) ? "*" : word)
                                .collect(Collectors.joining(".")))
                        .anyMatch(key -> reachesBeyond(topics, key, dollarRules));
    }

    /** Whether {@link #reachesBeyond} has judged each binding by this key. */
    static boolean isNamed(String key, Set<String> dollarRules) {
        return include(
                new Topics(dollarRules.stream().map(RoutingKeys::forAnyName).toList(), List.of()), key);
    }

    /** Whether one of them could be what allows this key to somebody, whatever its names are. */
    static boolean mayBeNamed(String key, Set<String> dollarRules) {
        List<String> asked = asFilter(key).levels();
        return dollarRules.stream().anyMatch(rule -> {
            int name = rule.split("/", 2)[0].indexOf('%');
            return name >= 0
                    ? key.startsWith(rule.substring(0, name))
                    : inWords(List.of(forAnyName(rule))).anyMatch(words -> mayOverlap(words.levels(), asked));
        });
    }

    /** A first level stays, since no wildcard stands for it. A name there may have dots. */
    private static TopicFilter forAnyName(String rule) {
        return TopicFilter.of(rule.replaceFirst("^([^/%]*%[^/]*).*", "$1/#").replaceAll("/[^/%]*%[^/]*", "/+"));
    }

    /** What comes before each dot. The keys that have the name {@code a.b} are among those that have {@code a}, and belong to it. */
    static List<String> beginningsOf(String name) {
        return IntStream.range(1, Math.min(name.length(), MOST_NAME_LETTERS))
                .filter(at -> name.charAt(at) == '.')
                .mapToObj(at -> name.substring(0, at))
                .toList();
    }

    private static TopicFilter asFilter(String key) {
        return new TopicFilter(Arrays.stream(key.split("\\.", -1))
                .map(word -> word.equals("*") ? "+" : word)
                .toList());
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
