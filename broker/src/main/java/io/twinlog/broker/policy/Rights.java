package io.twinlog.broker.policy;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** What one connection may do, with its names filled in. It is plain data, so no check waits for Twinlog. */
public record Rights(Set<String> roles, @Nullable String tenant, Topics publish, Topics subscribe) {
    /** Those of a login that was refused. */
    public static final Rights NONE = new Rights(Set.of(), null, Topics.NONE, Topics.NONE);

    /** Those of a user that Twinlog does not know, to whom only the broker's own rules apply. */
    public static final Rights UNCHECKED = new Rights(Set.of(), null, Topics.ALL, Topics.ALL);

    static final String SHARED = "$share/";

    /**
     * A topic or filter passes if it overlaps none of {@code deny}, and one of {@code allow} covers it.
     *
     * @param allow null if every topic is allowed, even those that begin with {@code $}
     */
    public record Topics(@Nullable List<TopicFilter> allow, List<TopicFilter> deny) {
        public static final Topics ALL = new Topics(null, List.of());
        static final Topics NONE = new Topics(List.of(), List.of());

        /** Whether nothing is denied, and every topic is allowed but perhaps those that begin with {@code $}. */
        public boolean includeAll() {
            return deny.isEmpty() && include(TopicFilter.REST);
        }

        /** True only if they include all that the others do. */
        public boolean cover(Topics others) {
            List<TopicFilter> wanted = others.allow;
            if (wanted != null && wanted.isEmpty()) {
                return true;
            } else if (!others.deny.containsAll(deny)) {
                return false;
            } else if (allow == null || wanted == null) {
                return allow == null;
            }
            List<TopicFilter> own = allow;
            return wanted.stream().allMatch(filter -> own.stream().anyMatch(rule -> rule.covers(filter)));
        }

        public boolean include(String topicOrFilter) {
            if (equals(ALL)) {
                return true;
            }
            TopicFilter asked = TopicFilter.of(topicOrFilter);
            return deny.stream().noneMatch(asked::overlaps)
                    && (allow == null || allow.stream().anyMatch(filter -> filter.covers(asked)));
        }
    }

    /** @param policies those of the user, its roles, its tenant and all */
    public static Rights of(TopicPattern.Names names, Set<String> roles, List<Policy> policies) {
        return new Rights(
                roles,
                names.tenant(),
                topics(names, policies, Policy::publish),
                topics(names, policies, Policy::subscribe));
    }

    private static Topics topics(
            TopicPattern.Names names, List<Policy> policies, Function<Policy, Policy.Rules> action) {
        List<TopicFilter> allow = new ArrayList<>();
        List<TopicFilter> deny = new ArrayList<>();
        boolean isConfined = false;
        for (Policy policy : policies) {
            Policy.Rules rules = action.apply(policy);
            isConfined |= policy.confines();
            for (TopicPattern pattern : Objects.requireNonNullElse(rules.allow(), List.<TopicPattern>of())) {
                pattern.filterFor(names, false).ifPresent(allow::add);
            }
            for (TopicPattern pattern : rules.deny()) {
                if (pattern.deniesEverythingTo(names)) {
                    return Topics.NONE;
                }
                pattern.filterFor(names, true).ifPresent(deny::add);
            }
        }
        return isConfined || !deny.isEmpty()
                ? new Topics(isConfined ? List.copyOf(allow) : null, List.copyOf(deny))
                : Topics.ALL;
    }

    public boolean mayPublish(String topic) {
        return publish.include(topic);
    }

    /** A shared subscription, {@code $share/GROUP/FILTER}, is judged by its filter. */
    public boolean maySubscribe(String filter) {
        return subscribe.include(
                filter.startsWith(SHARED) ? filter.substring(filter.indexOf('/', SHARED.length()) + 1) : filter);
    }
}
