package io.twinlog.client.internal;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Calls that await an answer, by their rising sequence numbers. They lie in a ring, so adding and removing one allocates
 * nothing. The few that stay while the ring passes them by move to a map.
 */
final class SentCalls {
    private static final int FIRST_SLOTS = 16;
    private static final int WARMED_TOGETHER = 16;

    /** These calls all have numbers below {@link #start}, and the lowest comes first. */
    private final Map<Long, Call> passed = new LinkedHashMap<>();

    private @Nullable Call[] ring = new Call[FIRST_SLOTS];
    private long start;
    private long end;
    private int inRing;
    private long warmedUntil;

    @SuppressWarnings("unused") // Storing what was loaded keeps the compiler from dropping the loads.
    private int warmed;

    int size() {
        return inRing + passed.size();
    }

    boolean isEmpty() {
        return size() == 0;
    }

    /** The call's sequence number must be higher than any before it. */
    void add(Call call) {
        while (inRing > 0 && call.sequence - start >= ring.length) {
            if (inRing > ring.length / 4) {
                grow();
            } else {
                passOldest();
            }
        }
        if (inRing++ == 0) {
            start = call.sequence;
        }
        ring[slot(call.sequence)] = call;
        end = call.sequence + 1;
    }

    private int slot(long sequence) {
        return (int) sequence & (ring.length - 1);
    }

    private void grow() {
        @Nullable Call[] old = ring;
        ring = new Call[2 * old.length];
        for (Call call : old) {
            if (call != null) {
                ring[slot(call.sequence)] = call;
            }
        }
    }

    private void passOldest() {
        Call oldest = remove(start);
        if (oldest != null) {
            passed.put(oldest.sequence, oldest);
        }
    }

    @Nullable
    Call remove(long sequence) {
        if (sequence < start) {
            return passed.isEmpty() ? null : passed.remove(sequence);
        }
        Call call = get(sequence);
        if (call != null) {
            ring[slot(sequence)] = null;
            inRing--;
            while (start < end && ring[slot(start)] == null) {
                start++;
            }
        }
        return call;
    }

    @Nullable
    Call get(long sequence) {
        if (sequence < start) {
            return passed.isEmpty() ? null : passed.get(sequence);
        } else if (sequence >= warmedUntil && sequence < end) {
            warmFrom(sequence);
        }
        return sequence < end ? ring[slot(sequence)] : null;
    }

    /** Answers mostly come in order, long after their calls have left the processor's cache. */
    private void warmFrom(long sequence) {
        warmedUntil = Math.min(end, sequence + WARMED_TOGETHER);
        for (long next = sequence; next < warmedUntil; next++) {
            Call call = ring[slot(next)];
            warmed += call == null ? 0 : call.warmForAnswer();
        }
    }

    /** The oldest calls with numbers below a bound, in order. */
    List<Call> below(long bound, int most) {
        List<Call> found = new ArrayList<>();
        for (Call call : passed.values()) {
            if (call.sequence >= bound || found.size() == most) {
                return found;
            }
            found.add(call);
        }
        for (long sequence = start; sequence < Math.min(bound, end) && found.size() < most; sequence++) {
            Call call = ring[slot(sequence)];
            if (call != null) {
                found.add(call);
            }
        }
        return found;
    }

    /** Lists the calls that match, in order, without removing them. */
    List<Call> matching(Predicate<Call> which) {
        List<Call> found = below(Long.MAX_VALUE, Integer.MAX_VALUE);
        found.removeIf(which.negate());
        return found;
    }
}
