package io.twinlog.broker.policy;

import java.util.List;

/**
 * A set of topics, as in section 4.7 of MQTT 5. The level {@code +} stands for any one level, and a last {@code #} for any number.
 * Neither stands for a first level that begins with {@code $}. A topic is a filter with no wildcard.
 */
public record TopicFilter(List<String> levels) {
    static final String ONE = "+";
    static final String REST = "#";

    /** It takes any text. Levels after a {@code #} count for nothing. */
    public static TopicFilter of(String text) {
        return new TopicFilter(List.of(text.split("/", -1)));
    }

    /** Whether it has every topic of the other. */
    public boolean covers(TopicFilter other) {
        if (other.has(REST, 0)) {
            // Every topic has a first level.
            return covers(new TopicFilter(List.of(ONE, REST)));
        }
        for (int i = 0; i < levels.size(); i++) {
            String own = levels.get(i);
            if (own.equals(REST)) {
                return !leavesOut(other);
            } else if (i == other.levels.size() || other.has(REST, i) || !(own.equals(ONE) || other.has(own, i))) {
                return false;
            }
        }
        return levels.size() == other.levels.size() && !leavesOut(other);
    }

    /** Whether some topic is in both. */
    public boolean overlaps(TopicFilter other) {
        if (leavesOut(other) || other.leavesOut(this)) {
            return false;
        }
        for (int i = 0; !has(REST, i) && !other.has(REST, i); i++) {
            if (i == levels.size() || i == other.levels.size()) {
                return levels.size() == other.levels.size();
            } else if (!has(ONE, i) && !other.has(ONE, i) && !other.has(levels.get(i), i)) {
                return false;
            }
        }
        return true;
    }

    private boolean has(String level, int place) {
        return place < levels.size() && levels.get(place).equals(level);
    }

    private boolean leavesOut(TopicFilter other) {
        return (has(ONE, 0) || has(REST, 0)) && other.levels.get(0).startsWith("$");
    }

    @Override
    public String toString() {
        return String.join("/", levels);
    }
}
