package io.twinlog.server.activity;

import io.twinlog.node.activity.SlowCall;
import io.twinlog.transactions.locks.Origin;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The latest slow calls, the newest first.
 *
 * @param missing why a node's calls are left out, by its name
 */
public record SlowLog(List<Entry> calls, Map<String, String> missing) {
    public static final int MOST_LINES = 1000;

    private static final double MICROS_PER_MILLI = 1000;
    private static final long NANOS_PER_MICRO = 1000;

    /**
     * @param time of its answer, in ISO 8601
     * @param waits the longest first. They add up to its time
     * @param blocker whose lock it last waited for, if it did and the asker may know
     */
    public record Entry(
            String time,
            double ms,
            Caller caller,
            String program,
            List<Key> keys,
            long work,
            List<Wait> waits,
            @Nullable Caller blocker,
            String outcome) {}

    public record Caller(String credential, String client, String address) {}

    public record Key(String table, String key) {}

    public record Wait(String cause, double ms) {}

    static SlowLog of(List<SlowCall> calls, Viewer viewer, long overMs, int limit) {
        Stream<Entry> shown = calls.stream()
                .filter(call -> viewer.sees(call.origin()) && millis(call.nanos()) >= overMs)
                .map(call -> entryOf(call, viewer));
        return new SlowLog(newest(shown, limit), Map.of());
    }

    static SlowLog merge(List<SlowLog> ofNodes, Map<String, String> missing, int limit) {
        return new SlowLog(newest(ofNodes.stream().flatMap(log -> log.calls.stream()), limit), missing);
    }

    private static List<Entry> newest(Stream<Entry> entries, int limit) {
        return entries.sorted(Comparator.comparing((Entry entry) -> Instant.parse(entry.time))
                        .reversed())
                .limit(limit)
                .toList();
    }

    private static Entry entryOf(SlowCall call, Viewer viewer) {
        Origin blocker = call.blocker();
        return new Entry(
                Instant.ofEpochMilli(call.endedMillis()).toString(),
                millis(call.nanos()),
                callerOf(call.origin(), viewer),
                call.outline().program(),
                call.outline().uses().stream()
                        .filter(use -> !use.key().isEmpty() && viewer.seesKeysOf(use.table()))
                        .map(use -> new Key(use.table(), use.key()))
                        .distinct()
                        .toList(),
                call.work(),
                call.spentNanos().entrySet().stream()
                        .map(spent -> new Wait(spent.getKey(), millis(spent.getValue())))
                        .filter(wait -> wait.ms > 0)
                        .sorted(Comparator.comparingDouble(Wait::ms).reversed())
                        .toList(),
                blocker == null || !viewer.mayKnow(blocker) ? null : callerOf(blocker, viewer),
                call.outcome());
    }

    private static Caller callerOf(Origin origin, Viewer viewer) {
        return new Caller(origin.credential(), viewer.clientOf(origin), origin.address());
    }

    private static double millis(long nanos) {
        long micros = nanos / NANOS_PER_MICRO;
        return micros / MICROS_PER_MILLI;
    }
}
