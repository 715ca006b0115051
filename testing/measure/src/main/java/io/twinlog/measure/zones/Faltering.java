package io.twinlog.measure.zones;

import io.twinlog.bench.load.Figures;
import io.twinlog.launcher.Waiting;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Spells in which one zone's links stall on and off, and how late they made a running wave.
 *
 * @param spells the wave's seconds from the start of each spell to the end of the calm after it
 */
public record Faltering(List<List<Figures>> spells) {
    /** A second is late if it has no commit, or the p99 of its memory commits or its reads is above this. */
    private static final double LATE_MS = 50;

    private static final int SECONDS_TO_ADAPT = 2;
    private static final Duration SLACK = Duration.ofMinutes(1);

    /**
     * Each spell begins as one of the wave's seconds does.
     *
     * @param seconds all that the wave has run so far
     */
    public static Faltering play(
            ZoneNetwork network,
            String lockManager,
            boolean hitsLockManager,
            Supplier<List<Figures>> seconds,
            Consumer<String> say) {
        int zone = (network.zoneOf(lockManager) + (hitsLockManager ? 0 : 1)) % ZoneNetwork.NODE_ZONES;
        int length = network.options.spellSeconds;
        List<List<Figures>> spells = new ArrayList<>();
        for (int first = seconds.get().size() + 1; spells.size() < network.options.spells; first += 2 * length) {
            await(seconds, first);
            network.zones.falter(zone, network.options.stalls(), System.nanoTime());
            try {
                say.accept("the links of " + ZoneNetwork.rackOf(zone) + " stall on and off");
                await(seconds, first + length);
            } finally {
                network.zones.recover(zone);
            }
            say.accept("the stalls end");
            await(seconds, first + 2 * length);
            spells.add(seconds.get().subList(first, first + 2 * length));
        }
        return new Faltering(spells);
    }

    private static void await(Supplier<List<Figures>> seconds, int count) {
        Duration limit = SLACK.plusSeconds(count - seconds.get().size());
        if (!Waiting.until(() -> seconds.get().size() >= count, limit)) {
            throw new IllegalStateException("the wave gives no more figures");
        }
    }

    /** From the start of the first spell to the end of its last late second. */
    public int backAfterSeconds() {
        return IntStream.range(0, spells.getFirst().size())
                .filter(second -> isLate(spells.getFirst().get(second)))
                .reduce(0, (_, second) -> second + 1);
    }

    /** The late seconds of all spells, apart from the two that the first may take to adapt. The aim is none. */
    public long lateSeconds() {
        return afterAdapting().stream().filter(Faltering::isLate).count();
    }

    public List<Figures> afterAdapting() {
        return spells.stream().flatMap(List::stream).skip(SECONDS_TO_ADAPT).toList();
    }

    private static boolean isLate(Figures second) {
        Figures.Beside reads = second.reads();
        return second.committed() == 0
                || Math.max(second.p99Ms(), reads.p99Ms()) > LATE_MS
                || (reads.perSecond() == 0 && reads.maxGapMs() > LATE_MS);
    }
}
