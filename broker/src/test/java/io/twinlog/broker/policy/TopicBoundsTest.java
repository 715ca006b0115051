package io.twinlog.broker.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TopicBoundsTest {
    @ParameterizedTest
    @CsvSource({
        "acme/%u/#, %t/#, true",
        "%t/x%c, acme/+, true",
        "%u/#, acme/#, false",
        "%c/x, +/x, true",
        "#, acme/#, false",
        "$SYS/%u, #, false",
        "$%u, #, false",
        "a/%%u, a/%%u, true"
    })
    void aPatternIsWithinABound(String pattern, String bound, boolean isWithin) {
        assertThat(TopicPattern.parse(pattern).isWithin(TopicPattern.parse(bound), "acme"))
                .isEqualTo(isWithin);
    }

    @Test
    void noUserOrClientIdTakesAPatternOutOfItsBound() {
        List<String> levels = List.of("a", "$a", "+", "%u", "%c", "%t", "$%c", "a%u", "%%");
        List<String> names = List.of("a", "b", "", "$a", "+", "#", "a/b", "%t");
        Random random = new Random(65);
        int within = 0;
        for (int i = 0; i < 50_000; i++) {
            TopicPattern pattern = pattern(random, levels);
            TopicPattern bound = pattern(random, levels);
            TopicPattern.Names filled = new TopicPattern.Names(
                    names.get(random.nextInt(names.size())),
                    names.get(random.nextInt(names.size())),
                    names.get(random.nextInt(names.size())));
            if (pattern.isWithin(bound, filled.tenant())) {
                within++;
                TopicFilter outer = bound.filterFor(filled, false).orElseThrow();
                assertThat(pattern.filterFor(filled, false).filter(allowed -> !outer.covers(allowed)))
                        .as("%s within %s for %s", pattern, bound, filled)
                        .isEmpty();
            }
        }
        assertThat(within).isGreaterThan(500);
    }

    private static TopicPattern pattern(Random random, List<String> levels) {
        return TopicPattern.parse(random.ints(1 + random.nextInt(2), 0, levels.size())
                        .mapToObj(levels::get)
                        .collect(Collectors.joining("/"))
                + (random.nextBoolean() ? "/#" : ""));
    }
}
