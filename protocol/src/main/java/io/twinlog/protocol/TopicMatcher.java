package io.twinlog.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An automaton over UTF-8 that accepts the topics which match one filter, or the filters which match one topic. It accepts
 * no text that MQTT forbids. From every state but {@link #DEAD} some text leads to a match, which lets a {@link Sieve} skip.
 */
public abstract sealed class TopicMatcher {
    static final int DEAD = -1;

    /** Only the empty text is in this state. */
    static final int START = 0;

    static final int NO_BYTE = -1;

    /** UTF-8 has no byte 0xFF. */
    private static final int HIGHEST_BYTE = 0xFE;

    /** The filter or the topic lies here. The array must not change while the matcher is in use. */
    final byte[] array;

    final int start;
    final int length;

    private TopicMatcher(byte[] array, int start, int end) {
        this.array = array;
        this.start = start;
        this.length = end - start;
    }

    /** The pattern must pass {@link #check} before it is used. */
    public static TopicMatcher of(boolean isFilter, byte[] array, int start, int end) {
        return isFilter ? new OfFilter(array, start, end) : new OfTopic(array, start, end);
    }

    /** Throws as {@link #check} does. */
    public static TopicMatcher of(boolean isFilter, String pattern) {
        byte[] text = pattern.getBytes(StandardCharsets.UTF_8);
        return of(isFilter, text, 0, text.length).check();
    }

    /** Throws a {@link Failure} if MQTT forbids its filter or topic. */
    public final TopicMatcher check() {
        Topics.check(array, start, start + length, isFilter());
        return this;
    }

    public final boolean isFilter() {
        return this instanceof OfFilter;
    }

    public final boolean matches(byte[] text, int from, int to) {
        int state = to - from > Topics.MOST_BYTES ? DEAD : START;
        for (int at = from; at < to && state != DEAD; at++) {
            state = step(state, text[at] & 0xFF);
        }
        return state != DEAD && accepts(state);
    }

    /** What every match begins with. It may be empty. */
    public final String commonStart() {
        int shared = 0;
        while (isFilter() && shared < length && at(shared) != '+' && at(shared) != '#' && !isRestAt(shared)) {
            shared++;
        }
        return new String(array, start, shared, StandardCharsets.UTF_8);
    }

    final byte[] pattern() {
        return Arrays.copyOfRange(array, start, start + length);
    }

    abstract int step(int state, int next);

    abstract boolean accepts(int state);

    /** Whether it is within a wildcard of its filter, where nearly any byte may come. */
    abstract boolean isOpen(int state);

    /** Where the state is in the pattern. */
    abstract int placeOf(int state);

    /** The nearest byte above or below this one that may come next, or {@link #NO_BYTE}. */
    final int nearest(int state, int beyond, boolean descending) {
        int direction = descending ? -1 : 1;
        if (isOpen(state)) {
            for (int next = beyond + direction; next > 0 && next <= HIGHEST_BYTE; next += direction) {
                if (step(state, next) != DEAD) {
                    return next;
                }
            }
            return NO_BYTE;
        }
        int best = NO_BYTE;
        for (int next : new int[] {at(placeOf(state)), '#', '+', '/'}) {
            if (next > 0
                    && (next - beyond) * direction > 0
                    && (best == NO_BYTE || (best - next) * direction > 0)
                    && step(state, next) != DEAD) {
                best = next;
            }
        }
        return best;
    }

    /** {@link #NO_BYTE} past the end. */
    final int at(int place) {
        return place < length ? array[start + place] & 0xFF : NO_BYTE;
    }

    final boolean isRestAt(int place) {
        return at(place) == '/' && at(place + 1) == '#';
    }

    /** A state after the start is one more than its place in the filter. */
    private static final class OfFilter extends TopicMatcher {
        OfFilter(byte[] array, int start, int end) {
            super(array, start, end);
        }

        @Override
        int placeOf(int state) {
            return Math.max(0, state - 1);
        }

        @Override
        int step(int state, int next) {
            int place = placeOf(state);
            if (!isOpen(state)) {
                return next == at(place) ? place + 2 : DEAD;
            } else if (next == 0 || next == '+' || next == '#' || (next == '$' && state == START)) {
                return DEAD;
            } else if (next == '/' && at(place) == '+') {
                return place + 1 < length ? place + 3 : DEAD;
            }
            return place + 1;
        }

        @Override
        boolean accepts(int state) {
            int afterLevel = placeOf(state) + (isOpen(state) ? 1 : 0);
            return state != START && (afterLevel == length || isRestAt(afterLevel));
        }

        @Override
        boolean isOpen(int state) {
            int own = at(placeOf(state));
            return own == '+' || own == '#';
        }
    }

    /** A state is twice its place in the topic, and one more just after a {@code +}. Two further ones are for the end. */
    private static final class OfTopic extends TopicMatcher {
        private static final int BEFORE_REST = 2 * (Topics.MOST_BYTES + 1);
        private static final int AFTER_REST = BEFORE_REST + 1;

        private static final int STRIDE = 8;

        /** Where the level ends in which each stride begins. Without it, every {@code +} would cost the length of a level. */
        private volatile char @Nullable [] levelEnds;

        OfTopic(byte[] array, int start, int end) {
            super(array, start, end);
        }

        @Override
        int placeOf(int state) {
            return state / 2;
        }

        @Override
        int step(int state, int next) {
            int place = placeOf(state);
            if (state >= BEFORE_REST) {
                return state == BEFORE_REST && next == '#' ? AFTER_REST : DEAD;
            } else if (next == at(place)) {
                return 2 * (place + 1);
            } else if (next == '/') {
                return place == length ? BEFORE_REST : DEAD;
            }
            boolean takesWildcard = state % 2 == 0 && (place == 0 ? at(0) != '$' : at(place - 1) == '/');
            if (!takesWildcard || (next != '+' && next != '#')) {
                return DEAD;
            }
            return next == '#' ? AFTER_REST : 2 * endOfLevel(place) + 1;
        }

        private int endOfLevel(int place) {
            for (int end = place; end < length; end++) {
                if (at(end) == '/') {
                    return end;
                } else if (end % STRIDE == 0 && end - place >= STRIDE) {
                    return levelEnds()[end / STRIDE];
                }
            }
            return length;
        }

        private char[] levelEnds() {
            char[] ends = levelEnds;
            if (ends == null) {
                ends = new char[length / STRIDE + 1];
                for (int place = length - 1, end = length; place >= 0; place--) {
                    end = at(place) == '/' ? place : end;
                    ends[place / STRIDE] = (char) end;
                }
                levelEnds = ends;
            }
            return ends;
        }

        @Override
        boolean accepts(int state) {
            return state == AFTER_REST || placeOf(state) == length;
        }

        @Override
        boolean isOpen(int state) {
            return false;
        }
    }
}
