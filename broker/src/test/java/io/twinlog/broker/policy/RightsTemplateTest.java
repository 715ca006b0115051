package io.twinlog.broker.policy;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RightsTemplateTest {
    private static final Pattern GAP = Pattern.compile("\0(\\d)");
    private static final String LETTERS = "ab1$/+#%.:\0";

    private final Random random = new Random(7);

    @Test
    void aFilledTemplateHasExactlyItsConnectionsTopics() {
        List<TopicPattern> topics = Stream.of("news/#", "%c/#", "%u%c", "%t/%u/+", "$own/%c", "a/x%c1%%/%t", "%u$x/y")
                .map(TopicPattern::parse)
                .toList();
        Policy.Rules rules = new Policy.Rules(topics, topics);
        List<Policy> policies = List.of(new Policy(rules, rules, null));
        for (int i = 0; i < 5000; i++) {
            TopicPattern.Names names = new TopicPattern.Names(name(), name(), random.nextBoolean() ? name() : null);
            RightsTemplate.Filled rights = RightsTemplate.of(names, policies);

            String filled = GAP.matcher(rights.template().withGaps().publish().toString())
                    .replaceAll(gap -> Matcher.quoteReplacement(rights.fillers().get(Integer.parseInt(gap.group(1)))));

            assertThat(filled)
                    .as("%s", names)
                    .isEqualTo(Rights.of(names, Set.of(), policies).publish().toString());
        }
    }

    private String name() {
        return random.ints(random.nextInt(4), 0, LETTERS.length())
                .mapToObj(at -> LETTERS.substring(at, at + 1))
                .collect(Collectors.joining());
    }
}
