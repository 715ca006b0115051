package io.twinlog.faults;

import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.wave.WaveOptions;
import io.twinlog.faults.recorders.Recorders;
import io.twinlog.faults.stage.Ground;
import io.twinlog.measure.zones.ZoneOptions;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The size of a run. */
final class FaultOptions {
    @Option(names = "--nodes", paramLabel = "N", description = "5, 7 or 9. Default: ${DEFAULT-VALUE}.")
    int nodes = 9;

    @Option(names = "--rate", paramLabel = "N", description = "Of the wave, each second. Default: ${DEFAULT-VALUE}.")
    int rate = 60_000;

    @Option(
            names = "--recorded-rate",
            paramLabel = "N",
            description = "The most recorded transactions a second. Default: ${DEFAULT-VALUE}.")
    int recordedRate = 1_000;

    @Option(
            names = "--seconds",
            paramLabel = "N",
            description = "Of the churn, or of a run with --connect. Default: ${DEFAULT-VALUE}.")
    int seconds = 1_800;

    @Option(names = "--tls", description = "Give the nodes TLS and credentials.")
    boolean tls;

    @Option(
            names = "--record",
            split = ",",
            paramLabel = "FEATURE",
            description =
                    "What to record and check beside transactions: ${COMPLETION-CANDIDATES}. Default: all with --tls, or else watches.")
    List<Recorders.Kind> features = new ArrayList<>();

    @Option(names = "--server-flag", paramLabel = "FLAG", description = "For every node, such as --memory=4g.")
    List<String> serverFlags = new ArrayList<>();

    @Option(names = "--libfaketime", paramLabel = "FILE", description = "For clock-jumps. Default: ${DEFAULT-VALUE}")
    Path libfaketime = Path.of("/usr/lib/x86_64-linux-gnu/faketime/libfaketime.so.1");

    @Mixin
    WaveOptions wave = new WaveOptions();

    @Mixin
    ZoneOptions zones = new ZoneOptions();

    /** What a zone that falters needs, and was not given. */
    void prepareForFaltering() {
        zones.roundTripMs = Objects.requireNonNullElse(zones.roundTripMs, ZoneOptions.USUAL_ROUND_TRIP_MS);
        zones.brokersApart = true;
        wave.readRate = wave.readRate > 0 ? wave.readRate : ZoneOptions.USUAL_READ_RATE;
    }

    void validate() {
        if (!List.of(5, 7, 9).contains(nodes)) {
            throw new IllegalArgumentException("--nodes must be 5, 7 or 9");
        }
        if (features.contains(Recorders.Kind.CREDENTIALS) && !tls) {
            throw new IllegalArgumentException("--record credentials needs --tls");
        }
        LoadOptions.require("--rate", rate, 1, 10_000_000);
        LoadOptions.require("--recorded-rate", recordedRate, 1, 1_000_000);
        LoadOptions.require("--seconds", seconds, 10, 86_400);
        wave.validate();
        zones.validate();
    }

    Set<Recorders.Kind> recorders(Ground ground) {
        Set<Recorders.Kind> usual = tls ? EnumSet.allOf(Recorders.Kind.class) : EnumSet.of(Recorders.Kind.WATCHES);
        Set<Recorders.Kind> kinds = features.isEmpty() ? usual : EnumSet.copyOf(features);
        if (ground == Ground.STANDBY) {
            // Each site has backups of its own, and this recorder knows of one.
            kinds.remove(Recorders.Kind.BACKUPS);
        }
        return kinds;
    }

    String describe() {
        return "The wave at %,d transactions a second over %,d devices; seed %d."
                .formatted(rate, wave.devices, wave.seed);
    }
}
