package io.twinlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.broker.policy.Rights.Topics;
import io.twinlog.broker.policy.TopicFilter;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PastTopicsTest {
    private static final List<String> FILTERS =
            List.of("#", "a/#", "a/+", "a/b", "$s/#", "=,;% +", "", "x".repeat(5000));

    private final Random random = new Random(3);

    @Test
    void whoeverHasThemMayHaveEachEarlierSubscription() {
        int passed = 0;
        for (int i = 0; i < 3000; i++) {
            List<Topics> earlier = List.of(topics(), topics(), topics());
            Topics next = topics();
            if (PastTopics.of(earlier.get(0))
                    .and(earlier.get(1))
                    .and(earlier.get(2))
                    .areWithin(next)) {
                passed += next.equals(Topics.ALL) ? 0 : 1;
                assertThat(FILTERS)
                        .filteredOn(filter -> earlier.stream().anyMatch(topics -> topics.include(filter)))
                        .allMatch(next::include);
            }
            assertThat(PastTopics.of(next).and(next).areWithin(next)).isTrue();
        }
        assertThat(passed).isPositive();
    }

    @Test
    void aNewPermissionKeepsNobodyOut() {
        Topics before = new Topics(List.of(TopicFilter.of("a/b")), List.of());
        Topics after = new Topics(List.of(TopicFilter.of("a/#"), TopicFilter.of("c")), List.of());

        assertThat(PastTopics.of(before).areWithin(after)).isTrue();
        assertThat(PastTopics.of(before).and(after).areWithin(before)).isFalse();
    }

    private Topics topics() {
        return new Topics(random.nextInt(5) == 0 ? null : filters(4), filters(2));
    }

    private List<TopicFilter> filters(int bound) {
        return random.ints(random.nextInt(bound), 0, FILTERS.size())
                .mapToObj(at -> TopicFilter.of(FILTERS.get(at)))
                .toList();
    }
}
