package io.twinlog.broker.policy;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one {@link Subject} may do.
 *
 * @param maxConnections null if there is no limit. It counts only for a user or a tenant
 */
public record Policy(
        Rules publish, Rules subscribe, @Nullable Long maxConnections) {
    /** That of a subject with no row. */
    public static final Policy NONE = new Policy(new Rules(null, List.of()), new Rules(null, List.of()), null);

    /** @param allow null if it says nothing. Any list, even an empty one, confines its subject to the topics that are allowed */
    public record Rules(@Nullable List<TopicPattern> allow, List<TopicPattern> deny) {
        /** For rules that cannot be read. */
        public static final Rules NOTHING = new Rules(List.of(), List.of(TopicPattern.EVERYTHING));
    }

    /** Whether its subject may use only the topics that some policy allows. */
    public boolean confines() {
        return publish.allow != null || subscribe.allow != null;
    }
}
