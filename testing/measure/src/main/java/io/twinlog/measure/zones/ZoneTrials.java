package io.twinlog.measure.zones;

import io.twinlog.bench.load.Figures;
import io.twinlog.bench.trial.Trial;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The measurements across zones. */
public final class ZoneTrials {
    public static final String OPTIONS =
            "--tls --read-rate " + ZoneOptions.USUAL_READ_RATE + " --round-trip-ms " + ZoneOptions.USUAL_ROUND_TRIP_MS;

    /** Nothing can help a broker in the zone that falters. */
    public static final String FALTERING_OPTIONS = OPTIONS + " --brokers-apart";

    private static final Duration MARGIN = Duration.ofSeconds(3);

    private ZoneTrials() {}

    /** The wave, with the bytes between zones and the relay's own cost and error. A search has no one count of those. */
    public static Figures steady(Trial trial, @Nullable ZoneNetwork inZones) {
        ZoneNetwork network = Objects.requireNonNull(inZones);
        trial.wave();
        network.relay.takeLateness();
        long bytesBefore = network.zones.bytesBetween();
        long cpuBefore = network.relay.cpuNanos();
        Figures figures = trial.steady(trial.wave());
        if (!trial.run.findMax) {
            double calls = figures.committed()
                    + figures.besides().values().stream()
                                    .mapToDouble(Figures.Beside::perSecond)
                                    .sum()
                            * figures.seconds();
            Histogram late = network.relay.takeLateness();
            trial.note("bytesBetweenZones", (network.zones.bytesBetween() - bytesBefore) / calls);
            trial.note("relayCores", (network.relay.cpuNanos() - cpuBefore) / 1e9 / figures.seconds());
            trial.note("relayLateP50Ms", late.getValueAtPercentile(50) / 1e6);
            trial.note("relayLateP99Ms", late.getValueAtPercentile(99) / 1e6);
        }
        return figures;
    }

    public static Figures falterWithLockManager(Trial trial, @Nullable ZoneNetwork network) {
        return falter(trial, Objects.requireNonNull(network), true);
    }

    public static Figures falterBesideLockManager(Trial trial, @Nullable ZoneNetwork network) {
        return falter(trial, Objects.requireNonNull(network), false);
    }

    private static Figures falter(Trial trial, ZoneNetwork network, boolean hitsLockManager) {
        return trial.during(MARGIN, () -> {
            Faltering faltering = Faltering.play(
                    network, trial.cluster.awaitLockManager(), hitsLockManager, trial::seconds, trial.progress);
            List<Figures> seconds = faltering.afterAdapting();
            trial.note("backAfterSeconds", faltering.backAfterSeconds());
            trial.note("lateSeconds", (double) faltering.lateSeconds());
            trial.note("worstP99Ms", worst(seconds, Figures::p99Ms));
            trial.note("worstDiskP99Ms", worst(seconds, second -> second.disk().p99Ms()));
            trial.note("worstReadP99Ms", worst(seconds, second -> second.reads().p99Ms()));
        });
    }

    private static double worst(List<Figures> seconds, ToDoubleFunction<Figures> figure) {
        return seconds.stream().mapToDouble(figure).reduce(0, Math::max);
    }
}
