package io.twinlog.agent;

import io.twinlog.broker.Login;
import io.twinlog.broker.policy.RightsTemplate;
import io.twinlog.server.json.Json;
import java.util.HashMap;
import java.util.Map;

/** The sets of topics that one adapter has been sent, by their numbers. Its outputs must be written in the order of their lines. */
final class SharedTopics {
    /** Then the numbers are used again, which bounds what both sides keep. */
    private static final int MOST_SETS = 1024;

    private final Map<RightsTemplate, Integer> numbers = new HashMap<>();

    /** A login's topics, by their number alone if the adapter has them. */
    Json.Output of(Login login) {
        return out -> {
            RightsTemplate.Filled rights = login.rightsTemplate().orElse(null);
            if (rights == null) {
                Answers.topics(login.computeRights()).writeTo(out);
                return;
            }
            Integer number = numbers.get(rights.template());
            if (number == null) {
                if (numbers.size() == MOST_SETS) {
                    numbers.clear();
                }
                number = numbers.size();
                numbers.put(rights.template(), number);
                Answers.topics(rights.template().withGaps()).writeTo(out);
            }
            out.writeNumberField("topics", number);
            Answers.writeList("fillers", rights.fillers(), out);
        };
    }
}
