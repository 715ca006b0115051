package io.twinlog.simulation.run;

import static io.twinlog.simulation.world.Time.MICROSECOND;
import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.ClusterSettings.Links;
import io.twinlog.cluster.ClusterSettings.Sizes;
import io.twinlog.cluster.ClusterSettings.Timing;
import io.twinlog.node.NodeSettings;
import io.twinlog.node.leader.ChangeRetention;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.simulation.faults.FaultKind;
import io.twinlog.simulation.faults.FullTables;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.Network.Weather;
import io.twinlog.workload.WorkloadSettings.Feature;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;

/** What a seed chooses before its run begins. Sizes are often tiny, which makes copies, misses and refusals common. */
record Setup(
        int seats,
        int replicas,
        boolean trustDisks,
        List<FaultKind> faults,
        List<Feature> features,
        Weather weather,
        long longestFlush,
        int checkpointPartBytes,
        Timing timing,
        Sizes sizes,
        Links links,
        int racks,
        EngineSettings engine) {

    static Setup choose(Dice dice, boolean trustDisks, ChangeRetention retention) {
        Duration silence = dice.nextBoolean() ? Timing.DEFAULT.silence() : Duration.ofMillis(200);
        List<FaultKind> faults =
                List.copyOf(dice.some(List.of(FaultKind.values()), dice.pick(1, 2, 3, 4, 5, 7, 10, 99)));
        return new Setup(
                dice.pick(1, 3, 3, 3, 3, 3, 3, 5, 5, 5, 5, 9),
                dice.pick(0, 0, 0, 0, 0, 1, 1, 3),
                trustDisks,
                faults,
                Arrays.stream(Feature.values()).filter(_ -> dice.chance(0.7)).toList(),
                new Weather(dice.spread(100 * MICROSECOND, 5 * MILLISECOND), 0, 0, 0),
                dice.spread(200 * MICROSECOND, 20 * MILLISECOND),
                size(dice, 200, 1 << 20),
                new Timing(silence, silence.multipliedBy(5).dividedBy(2)),
                chooseSizes(dice),
                chooseLinks(dice),
                dice.pick(0, 0, 0, 2, 3, 4),
                chooseEngine(dice, faults.contains(FaultKind.FULL_TABLES)).with(retention));
    }

    private static Sizes chooseSizes(Dice dice) {
        Sizes usual = Sizes.DEFAULT;
        return new Sizes(
                size(dice, 2000, usual.windowBytes()),
                size(dice, 100, usual.appendBytes()),
                size(dice, 2000, usual.inFlightBytes()),
                size(dice, 200, usual.diskLogBytes()),
                size(dice, 200, usual.tableFlushBytes()),
                size(dice, 50_000, usual.checkpointBytesPerSecond()));
    }

    /** With a tiny allowance the load of a run moves its leader to and fro between the deliveries. */
    private static Links chooseLinks(Dice dice) {
        return dice.nextBoolean()
                ? Links.DEFAULT.withAllowance(dice.spread(5_000, 2_000_000))
                : Links.DEFAULT.withDelivery(dice.pick(List.of("auto", "direct", "rotating", "rotating")));
    }

    private static EngineSettings chooseEngine(Dice dice, boolean tablesFill) {
        EngineSettings usual = EngineSettings.DEFAULT;
        return new EngineSettings(
                usual.sharedBytes(),
                tablesFill ? FullTables.TABLE_BYTES : usual.tableBytes(),
                size(dice, 100, usual.cacheBytes()),
                size(dice, 1000, usual.historyBytes()),
                size(dice, 4000, usual.recentBytes()),
                size(dice, 4000, usual.pendingBytes()),
                size(dice, 50, usual.batchBytes()),
                size(dice, 50, usual.copyPartBytes()),
                dice.chance(0.15) ? Duration.ofMillis(dice.pick(900, 2000)) : usual.sessionTimeout(),
                usual.unlentBytes());
    }

    /** The default, or within ten times the tiny size. */
    private static int size(Dice dice, int tiny, long usual) {
        return Math.toIntExact(dice.chance(0.35) ? usual : dice.spread(tiny, 10L * tiny));
    }

    NodeSettings configure(ClusterSettings node) {
        String rack = racks == 0 ? "" : "rack-" + Math.floorMod(node.name().hashCode(), racks);
        return new NodeSettings(
                node.withTrustDisks(trustDisks).with(timing).with(sizes).with(links.inRack(rack)), engine);
    }

    boolean dropsSessions() {
        return !engine.sessionTimeout().equals(EngineSettings.DEFAULT.sessionTimeout());
    }

    long silence() {
        return timing.silence().toNanos();
    }
}
