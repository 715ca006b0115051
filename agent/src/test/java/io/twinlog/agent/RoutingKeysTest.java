package io.twinlog.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.broker.policy.Rights.Topics;
import io.twinlog.broker.policy.TopicFilter;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RoutingKeysTest {
    @ParameterizedTest
    @CsvSource({
        "a/+/c, a.b.c, true, false",
        "a/+/c, a.*.c, true, false",
        "a/+/c, a.#.c, false, false",
        "a/+, a.b.c, false, true",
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
}
