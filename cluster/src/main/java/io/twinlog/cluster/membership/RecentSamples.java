package io.twinlog.cluster.membership;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** The latest measurements of one duration or rate, oldest first. */
public final class RecentSamples {
    private static final int MOST = 256;

    private record Timing(long at, long nanos) {}

    private final List<Timing> timings = new ArrayList<>();

    public void add(long at, long nanos) {
        if (timings.size() == MOST) {
            timings.removeFirst();
        }
        timings.add(new Timing(at, Math.max(0, nanos)));
    }

    /** Corrects the measurements that were added at that time. */
    void shorten(long at, long nanos) {
        timings.replaceAll(timing -> timing.at() == at ? new Timing(at, Math.max(0, timing.nanos() - nanos)) : timing);
    }

    public void clear() {
        timings.clear();
    }

    public int count(long from) {
        return timings.size() - firstFrom(from);
    }

    /** What a third of the measurements in that time reached, so one pause does not show. Zero if there are none. */
    public long usual(long from, long until) {
        return third(2, from, until);
    }

    /** What two thirds of them reached, so a run of lost packets does not show either. */
    public long standing(long from, long until) {
        return third(1, from, until);
    }

    /** The index of the first measurement that is no older. Most questions are about the last few. */
    private int firstFrom(long from) {
        int first = timings.size();
        while (first > 0 && timings.get(first - 1).at() >= from) {
            first--;
        }
        return first;
    }

    private long third(int which, long from, long until) {
        int first = firstFrom(from);
        long[] sorted = new long[firstFrom(until) - first];
        Arrays.setAll(sorted, i -> timings.get(first + i).nanos());
        Arrays.sort(sorted);
        return sorted.length == 0 ? 0 : sorted[sorted.length * which / 3];
    }

    /** When each run of measurements began that exceed the quickest by the margin. One lost packet makes one run. */
    public List<Long> stalls(long from, long marginNanos) {
        List<Timing> recent = timings.subList(firstFrom(from), timings.size());
        long quickest = recent.stream().mapToLong(Timing::nanos).min().orElse(0);
        List<Long> starts = new ArrayList<>();
        boolean stalled = false;
        for (Timing timing : recent) {
            boolean slow = timing.nanos() - quickest > marginNanos;
            if (slow && !stalled) {
                starts.add(timing.at());
            }
            stalled = slow;
        }
        return starts;
    }
}
