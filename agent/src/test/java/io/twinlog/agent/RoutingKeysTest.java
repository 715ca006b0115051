package io.twinlog.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.broker.policy.Rights.Topics;
import io.twinlog.broker.policy.TopicFilter;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoutingKeysTest {
    @ParameterizedTest
    @CsvSource({
        "a/+/c, a.b.c, true, false",
        "a/+/c, a.*.c, true, false",
        "a/+/c, a.#.c, false, false",
        "a/+, a.b.c, false, false",
        "a/+/c, a.b.d, false, true",
        "+/+/+/config, acme.plant.7.p1.config, false, false",
        "+/+/+/config, acme.plant.7.p1.state, false, true",
        "spBv1.0/+/NCMD/#, spBv1___0.plant.NCMD.press, true, false",
        "spBv1.0/plant/#, *.plant.NCMD, false, false",
        "v1.2/#, v1.2.x, true, false",
        "a/*, a.*, false, false",
        "a/b, a/b, false, false",
        "$secret/#, #, false, false",
        "'#', $SYS.x, false, false"
    })
    void aKeyIsJudgedAsRabbitMqWillRouteIt(String rule, String key, boolean ifAllowed, boolean ifDenied) {
        List<TopicFilter> filters = List.of(TopicFilter.of(rule));
        assertThat(RoutingKeys.include(new Topics(filters, List.of()), key)).isEqualTo(ifAllowed);
        assertThat(RoutingKeys.include(new Topics(null, filters), key)).isEqualTo(ifDenied);
    }

    @Test
    void noKeyPassesThatMatchesADeniedTopic() {
        Random random = new Random(3);
        for (int i = 0; i < 50_000; i++) {
            Topics topics = new Topics(null, List.of(TopicFilter.of(filter(random))));
            String topic = filter(random).replaceAll("[+#]", "a");
            String[] words =
                    (random.nextBoolean() ? topic.replaceFirst("^spBv1\\.0/", "spBv1___0/") : topic).split("[./]", -1);
            int kept = random.nextInt(2 * words.length);
            String key = Stream.concat(
                            Stream.of(words).limit(kept).map(word -> random.nextInt(4) == 0 ? "*" : word),
                            kept <= words.length ? Stream.of("#") : Stream.empty())
                    .collect(Collectors.joining("."));
            assertThat(!topics.include(topic) && RoutingKeys.include(topics, key))
                    .as("%s escapes %s", key, topics)
                    .isFalse();
        }
    }

    private static String filter(Random random) {
        List<String> levels = List.of("a", "b", "a.b", ".", "", "+", "+", "spBv1.0", "$a");
        return random.ints(1 + random.nextInt(3), 0, levels.size())
                        .mapToObj(levels::get)
                        .collect(Collectors.joining("/"))
                + (random.nextInt(3) == 0 ? "/#" : "");
    }
}
