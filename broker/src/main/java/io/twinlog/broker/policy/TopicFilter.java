package io.twinlog.broker.policy;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A set of topics, as in section 4.7 of MQTT 5. The level {@code +} stands for any one level, and a last {@code #} for any number.
 * Neither stands for a first level that begins with {@code $}. A topic is a filter with no wildcard.
 */
public final class TopicFilter {
    static final String ONE = "+";
    static final String REST = "#";

    private static final TopicFilter WITH_A_FIRST_LEVEL = of("+/#");

    private final String text;

    /** Where each level ends. A string for each would take up to 25 times the room of the text. */
    private final int[] ends;

    /** A level may have a slash here, and is still one level. */
    public TopicFilter(List<String> levels) {
        this(String.join("/", levels), new int[levels.size()]);
        for (int i = 0; i < ends.length; i++) {
            ends[i] = startOf(i) + levels.get(i).length();
        }
    }

    private TopicFilter(String text, int[] ends) {
        this.text = text;
        this.ends = ends;
    }

    /** It takes any text. Levels after a {@code #} count for nothing. */
    public static TopicFilter of(String text) {
        int slashes = 0;
        for (int at = text.indexOf('/'); at >= 0; at = text.indexOf('/', at + 1)) {
            slashes++;
        }
        int[] ends = new int[slashes + 1];
        for (int i = 0, at = -1; i < slashes; i++) {
            at = text.indexOf('/', at + 1);
            ends[i] = at;
        }
        ends[slashes] = text.length();
        return new TopicFilter(text, ends);
    }

    /** Each call makes them anew. */
    public List<String> levels() {
        return IntStream.range(0, ends.length)
                .mapToObj(i -> text.substring(startOf(i), ends[i]))
                .toList();
    }

    /** Whether it has every topic of the other. */
    public boolean covers(TopicFilter other) {
        if (other.has(REST, 0)) {
            // Every topic has a first level.
            return covers(WITH_A_FIRST_LEVEL);
        }
        for (int i = 0; i < ends.length; i++) {
            if (has(REST, i)) {
                return !leavesOut(other);
            } else if (i == other.ends.length || other.has(REST, i) || !(has(ONE, i) || agreesWith(other, i))) {
                return false;
            }
        }
        return ends.length == other.ends.length && !leavesOut(other);
    }

    /** Whether some topic is in both. */
    public boolean overlaps(TopicFilter other) {
        if (leavesOut(other) || other.leavesOut(this)) {
            return false;
        }
        for (int i = 0; !has(REST, i) && !other.has(REST, i); i++) {
            if (i == ends.length || i == other.ends.length) {
                return ends.length == other.ends.length;
            } else if (!has(ONE, i) && !other.has(ONE, i) && !agreesWith(other, i)) {
                return false;
            }
        }
        return true;
    }

    private int startOf(int place) {
        return place == 0 ? 0 : ends[place - 1] + 1;
    }

    private int lengthOf(int place) {
        return ends[place] - startOf(place);
    }

    private boolean has(String level, int place) {
        return place < ends.length && lengthOf(place) == level.length() && text.startsWith(level, startOf(place));
    }

    private boolean agreesWith(TopicFilter other, int place) {
        return lengthOf(place) == other.lengthOf(place)
                && text.regionMatches(startOf(place), other.text, other.startOf(place), lengthOf(place));
    }

    private boolean leavesOut(TopicFilter other) {
        return (has(ONE, 0) || has(REST, 0)) && other.text.startsWith("$");
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof TopicFilter filter && text.equals(filter.text) && Arrays.equals(ends, filter.ends);
    }

    @Override
    public int hashCode() {
        return text.hashCode();
    }

    @Override
    public String toString() {
        return text;
    }
}
