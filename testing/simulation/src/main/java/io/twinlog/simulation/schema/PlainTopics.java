package io.twinlog.simulation.schema;

import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** MQTT's rules for topics, level by level, as a model for the store's. It also makes texts that often match each other. */
public final class PlainTopics {
    /** Their bytes lie on both sides of those of the separator and the wildcards. */
    private static final List<String> NAMES = List.of("a", "a", "b", "", "ab", "a.", "a0", "$s", "!", "é");

    private static final List<String> FLAWS = List.of("a+", "#a", "+", "#", "a\0", "\0");

    private PlainTopics() {}

    public static boolean matches(String topic, String filter) {
        if (!isTopic(topic) || !isFilter(filter) || (topic.startsWith("$") && !filter.startsWith("$"))) {
            return false;
        }
        String[] names = topic.split("/", -1);
        String[] wanted = filter.split("/", -1);
        for (int level = 0; level < wanted.length; level++) {
            if (wanted[level].equals("#")) {
                return true;
            } else if (level == names.length || !(wanted[level].equals("+") || wanted[level].equals(names[level]))) {
                return false;
            }
        }
        return names.length == wanted.length;
    }

    public static boolean isTopic(String text) {
        return text.matches("[^+#\\x00]+");
    }

    public static boolean isFilter(String text) {
        return !text.isEmpty() && text.matches("((\\+|[^+#/\\x00]*)/)*(\\+|#|[^+#/\\x00]*)");
    }

    public static String topic(RandomGenerator random) {
        return Stream.generate(() -> levels(random, 0, 0))
                .filter(PlainTopics::isTopic)
                .findFirst()
                .orElseThrow();
    }

    public static String filter(RandomGenerator random) {
        return Stream.generate(() -> levels(random, 0.4, 0))
                .filter(PlainTopics::isFilter)
                .findFirst()
                .orElseThrow();
    }

    /** A topic, a filter, or neither. */
    public static String anything(RandomGenerator random) {
        return levels(random, random.nextBoolean() ? 0 : 0.4, 0.05);
    }

    private static String levels(RandomGenerator random, double wild, double flawed) {
        int count = 1 + random.nextInt(4);
        String text = Stream.generate(
                        () -> random.nextDouble() < flawed ? FLAWS : random.nextDouble() < wild ? List.of("+") : NAMES)
                .limit(count)
                .map(choices -> choices.get(random.nextInt(choices.size())))
                .collect(Collectors.joining("/"));
        return random.nextDouble() < wild ? text.replaceFirst("[^/]*$", "#") : text;
    }
}
