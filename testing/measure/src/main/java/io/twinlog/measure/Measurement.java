package io.twinlog.measure;

import io.twinlog.bench.load.Figures;
import io.twinlog.bench.trial.Recoveries;
import io.twinlog.bench.trial.Trial;
import io.twinlog.measure.zones.StandbyTrial;
import io.twinlog.measure.zones.ZoneNetwork;
import io.twinlog.measure.zones.ZoneTrials;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Each measurement: the field of the report that is its figure, its options, and what it does. */
@SuppressWarnings("ImmutableEnumChecker") // The functions hold no state.
enum Measurement {
    FIND_MAX("committedPerSecond", "--find-max", Measurement::wave),
    WAVE("p99Ms", "--seconds 30", Measurement::wave),
    PEAK("committedPerSecond", "--peak --seconds 15", Measurement::wave),
    CLAIM("committedPerSecond", "--find-max", Measurement::claim),
    CPU("cpuSecondsPer100k", "--peak --seconds 15", Measurement::claim),
    IDLE("idlePercentOfCore", "--seconds 10", Pressures::idle),
    ONE_KEY("committedPerSecond", "--find-max --one-key", Measurement::claim),
    ONE_CALLER(
            "committedPerSecond", "--peak --seconds 15 --brokers 1 --threads 1 --peak-in-flight 1", Measurement::wave),
    TWO_CORES("committedPerSecond", "--find-max --cores-per-node 2", Measurement::wave),
    DISK("diskPerSecond", "--seconds 20 --disk-rate 20000 --change-skew 0", Measurement::wave),
    SLOW_DISKS("p99Ms", "--seconds 15", Pressures::slowDisks),
    INTERACTIVE(
            "committedPerSecond",
            "--find-max --admissions interactive --release-share 0 --subscribe-share 0",
            Measurement::wave),
    BLOCKING(
            "p99Ms",
            "--seconds 20 --warmup-seconds 0 --admissions blocking --tls --brokers 40 --in-flight 8192",
            Measurement::waveAfterRamp),
    HTTP("committedPerSecond", "--find-max --admissions http --release-share 0 --subscribe-share 0", Measurement::wave),
    TEN_MILLION("committedPerSecond", "--find-max --devices 10000000 --memory 10g", Measurement::wave),
    THOUSAND_CLIENTS("committedPerSecond", "--find-max --brokers 1000", Measurement::wave),
    CACHE_MISSES("committedPerSecond", "--find-max --user-per-device", Measurement::wave),
    FAILOVER("maxGapMs", "", Recoveries::killLockManager),
    FAILOVER_IDLE(
            "maxGapMs",
            "--rate 500 --devices 100 --users 100 --disk-rate 0 --warmup-seconds 0",
            Recoveries::killLockManager),
    FREEZE("maxGapMs", "", Recoveries::freezeLockManager),
    HANDOVER("maxGapMs", "", Recoveries::stopLockManager),
    REJOIN("upAgainMs", "", Recoveries::restartFollower),
    RESET("backInMs", "", Recoveries::reset),
    POWER_CUT("maxGapMs", "--tls --server-flag=--delivery=auto", Recoveries::cutPower),
    KILLS("maxMs", "--tls --server-flag=--delivery=auto --rate 120000", Recoveries::killLockManagersInTurn),
    BROKER_DEATH("backInMs", "", Recoveries::killBroker),
    ZONE_LOSS("seenMs", "--devices 10000000 --memory 6g --indexed", ZoneLoss::measure),
    LEASE("goneMs", "", Recoveries::endLease),
    EXPIRY("goneMs", "", MassExpiry::measure),
    COLUMNS("slowestChangeMs", "--users 2000000", ColumnChanges::measure),
    OVERLOAD("shareOfPeak", "--seconds 10 --in-flight 500000 --retry-ms 0", Pressures::overload),
    RETRY_STORM("shareOfPeak", Storms.OPTIONS, trial -> Storms.retryStorm(trial, Crowd.Kind.MEMORY)),
    INTERACTIVE_STORM("shareOfPeak", Storms.OPTIONS, trial -> Storms.retryStorm(trial, Crowd.Kind.INTERACTIVE)),
    LARGE_INTERACTIVE_STORM(
            "shareOfPeak", Storms.OPTIONS, trial -> Storms.retryStorm(trial, Crowd.Kind.LARGE_INTERACTIVE)),
    DISK_STORM("shareOfPeak", Storms.OPTIONS, trial -> Storms.retryStorm(trial, Crowd.Kind.DISK)),
    COLD_STORM("shareOfPeak", Storms.OPTIONS, trial -> Storms.retryStorm(trial, Crowd.Kind.COLD)),
    STAMPEDE("shareOfCalm", Storms.OPTIONS, Stampede::afterReset),
    HOT_ROW("rewritesPerSecond", Storms.OPTIONS, Storms::hotRow),
    BURST("commitsPerCall", Storms.OPTIONS, Storms::burst),
    GREEDY("p99Ms", "--seconds 15", Pressures::greedyClient),
    FLEET("slowestCallMs", Storms.OPTIONS + " --tls --seconds 15", Fleet::killLockManager),
    PATIENT_STORM("slowestAfterMs", Storms.OPTIONS, Storms::patientStorm),
    TENANTS("worstP99Ms", Storms.OPTIONS + " --tls", Tenants::measure),
    CAPACITY("tableMebibytes", "--seconds 10 --devices 10000", Capacity::fill),
    WATCH_PAUSE("watchGaps", "", Watchers::pauseWatch),
    WATCH_COST("calmLagP99Ms", "--rate 100000", WatchFleet::cost),
    WATCH_KILL("worstLagMs", "--rate 100000", WatchFleet::killFollower),
    WATCH_FREEZE("worstLagMs", "--rate 100000", WatchFleet::freezeFollower),
    MIRROR_BURST("caughtUpMs", "", Watchers::burstUnderMirror),
    ZONES("p99Ms", ZoneTrials.OPTIONS + " --seconds 20", ZoneTrials::steady),
    FALTERING_ZONE("lateSeconds", ZoneTrials.FALTERING_OPTIONS, ZoneTrials::falterBesideLockManager),
    FALTERING_LEADER("lateSeconds", ZoneTrials.FALTERING_OPTIONS, ZoneTrials::falterWithLockManager),
    STANDBY("lagP99Ms", StandbyTrial.OPTIONS, StandbyTrial::measure),
    SHAPES("worstRatio", "", (Scenario) null);

    interface Scenario {
        /** @param network null unless the nodes are in zones */
        Figures run(Trial trial, @Nullable ZoneNetwork network);
    }

    final String figure;
    final List<String> options;

    /** Null for the shapes, which are a series of workloads. */
    final @Nullable Scenario scenario;

    Measurement(String figure, String options, Function<Trial, Figures> scenario) {
        this(figure, options, (trial, _) -> scenario.apply(trial));
    }

    Measurement(String figure, String options, @Nullable Scenario scenario) {
        this.figure = figure;
        this.options = options.isEmpty() ? List.of() : List.of(options.split(" "));
        this.scenario = scenario;
    }

    private static Figures wave(Trial trial) {
        return trial.steady(trial.wave());
    }

    /** Every open call has a thread, so a backlog from code that is not yet compiled would swamp the driver's collector. */
    private static Figures waveAfterRamp(Trial trial) {
        for (double share : new double[] {0.25, 0.5, 0.75, 1}) {
            Figures warm = trial.wave().driver().run(share * trial.run.offeredRate(), Duration.ofSeconds(6), _ -> {});
            trial.progress.accept("warm-up " + warm.summary());
        }
        return wave(trial);
    }

    private static Figures claim(Trial trial) {
        return trial.steady(trial.claims());
    }

    /** As it is typed. */
    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
