package io.twinlog.broker.policy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The topics of all connections that have the same policies, and names of the same kinds. Its filters have gaps for those names, so
 * that a fleet's topics are worked out and sent once. A gap is a NUL, which no topic may have, and a digit.
 */
public record RightsTemplate(TopicPattern.Names standIns, Set<Policy> policies) {
    private static final TopicPattern ONE_NAME = TopicPattern.parse("any/%u");

    /** @param fillers the text for each gap, by its digit */
    public record Filled(RightsTemplate template, List<String> fillers) {}

    public static Filled of(TopicPattern.Names names, Collection<Policy> policies) {
        List<String> fillers = new ArrayList<>();
        TopicPattern.Names standIns = new TopicPattern.Names(
                standIn(names.user(), fillers),
                optionalStandIn(names.clientId(), fillers),
                optionalStandIn(names.tenant(), fillers));
        return new Filled(new RightsTemplate(standIns, Set.copyOf(policies)), fillers);
    }

    private static @Nullable String optionalStandIn(@Nullable String name, List<String> fillers) {
        return name == null ? null : standIn(name, fillers);
    }

    /** A name that the rules treat as they treat this one. */
    private static String standIn(String name, List<String> fillers) {
        if (name.isEmpty()) {
            return name;
        } else if (ONE_NAME.filterFor(new TopicPattern.Names(name, null, null), false)
                .isEmpty()) {
            return TopicFilter.REST;
        }
        String start = name.startsWith("$") ? "$" : "";
        fillers.add(name.substring(start.length()));
        return start + '\0' + (fillers.size() - 1);
    }

    /** Only its topics mean anything. */
    public Rights withGaps() {
        return Rights.of(standIns, Set.of(), List.copyOf(policies));
    }
}
