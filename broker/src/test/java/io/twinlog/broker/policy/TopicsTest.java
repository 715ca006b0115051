package io.twinlog.broker.policy;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Filters and patterns, against regular expressions over every short topic. */
class TopicsTest {
    private static final List<String> TOPICS =
            IntStream.rangeClosed(1, 4).boxed().flatMap(TopicsTest::topicsOf).toList();

    private static Stream<String> topicsOf(int levels) {
        List<String> words = List.of("a", "b", "other", "", "$s");
        return levels == 1
                ? words.stream()
                : topicsOf(levels - 1).flatMap(start -> words.stream().map(word -> start + "/" + word));
    }

    private static Set<String> matchedBy(String filter) {
        String regex = filter.replace("$", "\\$")
                .replace("+", "[^/]*")
                .replace("/#", "(/.*)?")
                .replace("#", ".*");
        Pattern pattern = Pattern.compile(filter.startsWith("+") || filter.startsWith("#") ? "(?!\\$)" + regex : regex);
        return TOPICS.stream().filter(pattern.asMatchPredicate()).collect(Collectors.toSet());
    }

    @Provide
    Arbitrary<String> filters() {
        return Arbitraries.of("a/", "b/", "/", "$s/", "+/")
                .list()
                .ofMaxSize(2)
                .flatMap(start -> Arbitraries.of("a", "", "$s", "+", "#").map(last -> String.join("", start) + last));
    }

    @Provide
    Arbitrary<String> texts() {
        return Arbitraries.strings().withChars("a/+#$s%cu, ").ofMaxLength(6);
    }

    @Property(seed = "1", tries = 2000)
    void filtersCoverAndOverlapAsTheirSetsOfTopicsDo(@ForAll("filters") String one, @ForAll("filters") String other) {
        assertThat(TopicFilter.of(one).covers(TopicFilter.of(other)))
                .isEqualTo(matchedBy(one).containsAll(matchedBy(other)));
        assertThat(TopicFilter.of(one).overlaps(TopicFilter.of(other)))
                .isEqualTo(!Collections.disjoint(matchedBy(one), matchedBy(other)));
    }

    @Test
    void aFilterOfManyLevelsTakesLittleMoreRoomThanItsText() {
        String text = "a/".repeat(60_000);
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        var unused = TopicFilter.of("loads/the/class");

        long before = threads.getCurrentThreadAllocatedBytes();
        TopicFilter filter = TopicFilter.of(text);
        long bytes = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(bytes).isLessThan(3L * text.length());
        assertThat(filter.levels()).hasSize(60_001);
    }

    @Property(seed = "1")
    void aFilterIsTheSameByItsTextAndByItsLevels(@ForAll("texts") String text) {
        List<String> levels = List.of(text.split("/", -1));

        assertThat(TopicFilter.of(text).levels()).isEqualTo(levels);
        assertThat(new TopicFilter(levels)).isEqualTo(TopicFilter.of(text)).hasToString(text);
        assertThat(new TopicFilter(List.of(text, text)).levels()).containsExactly(text, text);
    }

    @Property(seed = "1")
    void noClientIdReachesTheTopicsOfAnother(@ForAll("texts") String clientId) {
        Rights rights = rights(clientId, new Policy.Rules(List.of(TopicPattern.parse("%c/#")), List.of()));

        assertThat(TOPICS)
                .filteredOn(rights::mayPublish)
                .allMatch(topic -> topic.split("/", -1)[0].equals(clientId) && !topic.startsWith("$"));
    }

    @Property(seed = "1")
    void noClientIdEscapesADenial(@ForAll("texts") String clientId) {
        Rights rights = rights(clientId, new Policy.Rules(null, List.of(TopicPattern.parse("a/%c/b"))));

        assertThat(rights.mayPublish("a/" + clientId + "/b")).isFalse();
        assertThat(rights.mayPublish("b/a")).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"$", "$p", "$p/q", "$+", "p/q"})
    void norOneWhoseTopicBeginsWithADollar(String clientId) {
        for (String denied : List.of("%c/config", "%c%u/config", "$own-%c/config")) {
            Rights rights = rights(clientId, new Policy.Rules(null, List.of(TopicPattern.parse(denied))));
            String topic = denied.replace("%c", clientId).replace("%u", "ada");

            assertThat(rights.mayPublish(topic) || rights.maySubscribe(topic))
                    .as(topic)
                    .isFalse();
        }
    }

    @Test
    void aDenialThatCannotBeReadCoversMoreThanAWildcardDoes() {
        Policy.Rules system = new Policy.Rules(List.of(TopicPattern.parse("$SYS/#")), List.of());
        Policy.Rules wildcard = new Policy.Rules(List.of(), List.of(TopicPattern.parse("#")));

        assertThat(rights("p", system, wildcard).maySubscribe("$SYS/load")).isTrue();
        assertThat(rights("p", system, Policy.Rules.NOTHING).maySubscribe("$SYS/load"))
                .isFalse();
    }

    @Property(seed = "1", tries = 5000)
    void aPatternIsReadBackAsWrittenOrIsRefusedByName(@ForAll("texts") String text) {
        try {
            assertThat(TopicPattern.parse(text)).hasToString(text);
        } catch (IllegalArgumentException refusal) {
            assertThat(refusal).hasMessageContaining(text);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "a/#/b", "a+", "a/b#", "%x", "50%", "a,b", " a", "$share/g/a"})
    void aBadPatternIsRefused(String text) {
        assertThatIllegalArgumentException().isThrownBy(() -> TopicPattern.parse(text));
    }

    @Test
    void aNameThatTheConnectionLacksAllowsNothing() {
        Rights rights = rights(
                null,
                new Policy.Rules(
                        Stream.of("%c", "%t", "%%/x%u").map(TopicPattern::parse).toList(), List.of()));

        assertThat(rights.publish().allow()).containsExactly(TopicFilter.of("%/xada"));
    }

    private static Rights rights(String clientId, Policy.Rules... rules) {
        return Rights.of(
                new TopicPattern.Names("ada", clientId, null),
                Set.of(),
                Stream.of(rules).map(both -> new Policy(both, both, null)).toList());
    }
}
