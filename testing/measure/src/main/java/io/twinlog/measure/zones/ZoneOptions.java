package io.twinlog.measure.zones;

import static io.twinlog.bench.load.LoadOptions.require;

import io.twinlog.zones.Stalls;
import io.twinlog.zones.Zones;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The links between zones, and how they falter. */
public final class ZoneOptions {
    /** As measured between a cloud's zones; see journal/three-zones.md. */
    public static final double USUAL_ROUND_TRIP_MS = 3.4;

    public static final int USUAL_READ_RATE = 1000;

    private static final int MOST_MS = 60_000;

    @Option(
            names = "--round-trip-ms",
            paramLabel = "MS",
            description = "Put the nodes in three zones, this far apart. Default where zones are needed: "
                    + USUAL_ROUND_TRIP_MS + ".")
    public @Nullable Double roundTripMs;

    @Option(
            names = "--between",
            paramLabel = "A-B=MS",
            description = "Another round trip for one pair of zones, such as 1-3=8. Zone 4 has only clients.")
    Map<String, Double> pairs = new LinkedHashMap<>();

    @Option(
            names = "--inside-ms",
            paramLabel = "MS",
            description = "The round trip inside a zone. Default: ${DEFAULT-VALUE}.")
    double insideMs = 0.1;

    @Option(names = "--brokers-apart", description = "Put the brokers in zone 4, and not among the nodes.")
    public boolean brokersApart;

    @Option(names = "--loss-percent", paramLabel = "N", description = "Of the packets between zones.")
    double lossPercent;

    @Option(
            names = "--resend-ms",
            paramLabel = "MS",
            description = "How long a lost packet holds up its connection. Default: ${DEFAULT-VALUE}.")
    double resendMs = 200;

    @Option(names = "--stall-ms", paramLabel = "MS", description = "Of a zone that falters. Default: ${DEFAULT-VALUE}.")
    double stallMs = 300;

    @Option(names = "--stall-every-ms", paramLabel = "MS", description = "Default: ${DEFAULT-VALUE}.")
    double stallEveryMs = 500;

    @Option(
            names = "--stall-direction",
            paramLabel = "WAY",
            description = "in, out or both (the default), as the zone that falters sees it.")
    Stalls.Direction stallDirection = Stalls.Direction.BOTH;

    @Option(
            names = "--stall-seed",
            paramLabel = "N",
            description = "Make the stalls irregular. Default: 0, for regular ones.")
    long stallSeed;

    @Option(
            names = "--stall-apart",
            description = "Each connection stalls by itself, at random times and for random lengths.")
    boolean stallApart;

    @Option(names = "--spells", paramLabel = "N", description = "Of stalls. Default: ${DEFAULT-VALUE}.")
    int spells = 2;

    @Option(
            names = "--spell-seconds",
            paramLabel = "N",
            description = "Of each, and of the calm after it. Default: ${DEFAULT-VALUE}.")
    int spellSeconds = 10;

    public boolean isOn() {
        return roundTripMs != null;
    }

    /** Throws an {@link IllegalArgumentException} that names the first option out of its range. */
    public void validate() {
        if (!isOn() && (!pairs.isEmpty() || lossPercent != 0 || brokersApart)) {
            throw new IllegalArgumentException("--between, --loss-percent and --brokers-apart need --round-trip-ms");
        }
        require("--round-trip-ms", Objects.requireNonNullElse(roundTripMs, 0.0), 0, MOST_MS);
        pairs.forEach((pair, millis) -> {
            if (!pair.matches("[1-4]-[1-4]")) {
                throw new IllegalArgumentException("--between takes two zones from 1 to 4, as in 1-3=8");
            }
            require("--between", millis, 0, MOST_MS);
        });
        require("--inside-ms", insideMs, 0, MOST_MS);
        require("--loss-percent", lossPercent, 0, 99);
        require("--resend-ms", resendMs, 0, MOST_MS);
        require("--stall-every-ms", stallEveryMs, 2, MOST_MS);
        require("--stall-ms", stallMs, 1, (long) stallEveryMs - 1);
        require("--spells", spells, 1, 100);
        require("--spell-seconds", spellSeconds, 3, 600);
    }

    Zones zones() {
        Zones zones = new Zones(ZoneNetwork.APART + 1, nanos(Objects.requireNonNull(roundTripMs)), nanos(insideMs));
        pairs.forEach((pair, millis) -> zones.setRoundTrip(pair.charAt(0) - '1', pair.charAt(2) - '1', nanos(millis)));
        zones.setLoss(lossPercent / 100, nanos(resendMs));
        return zones;
    }

    Stalls stalls() {
        return new Stalls(nanos(stallMs), nanos(stallEveryMs), stallDirection, stallSeed, stallApart);
    }

    private static long nanos(double millis) {
        return Math.round(millis * 1e6);
    }
}
