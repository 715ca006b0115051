package io.twinlog.cli.crowd;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.wire.Wire;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Every kind of caller at once, against nodes whose tables and schema are nearly full. See docs/testing.md. */
class CrowdTest {
    private static final long SEED = Long.getLong("crowd.seed", 1);
    private static final int SECONDS = Integer.getInteger("crowd.seconds", 20);
    private static final int CALLERS = Integer.getInteger("crowd.callers", 31);
    private static final int IDLE_CONNECTIONS = Integer.getInteger("crowd.idle", 50);
    private static final int WIDE_TABLES = Integer.getInteger("crowd.tables", 100);
    private static final String MEMORY = System.getProperty("crowd.memory", "1g");
    private static final int FREED_BATCHES = 20;
    private static final int REPORT_SECONDS = 30;

    @Test
    void noCrowdEndsANodeOrStopsABystander(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws IOException, InterruptedException {
        System.out.println("Seed " + SEED + ", in " + folder);
        try (Venue venue = new Venue(folder, MEMORY, MEMORY, MEMORY);
                Bystander bystander = new Bystander(venue)) {
            List<String> tokens = venue.addCredentials(300, "write:*,admin:*");
            String manager = venue.lockManagerAddress();
            try (Visit idle = new Visit(venue, tokens, -1, SEED)) {
                Stock.create(venue.root);
                Stock.createWide(venue.root, WIDE_TABLES);
                Stock.fill(venue.root, "base");
                Stock.unfill(venue.root, "base", FREED_BATCHES);
                IntStream.range(0, IDLE_CONNECTIONS)
                        .parallel()
                        .forEach(i -> stayIdle(idle, manager, tokens.get(i % tokens.size())));
                standBy(venue, bystander, new Crowd(venue, tokens, CALLERS, SEED));
            }
            venue.assertUnharmed();
            assertThat(Waiting.until(() -> heldByCallers(venue) < 1 << 20, Venue.PATIENCE))
                    .as("the nodes get back what the crowd held")
                    .isTrue();
        }
    }

    private static void stayIdle(Visit visit, String address, String token) {
        try {
            new RawCaller(visit.dial(address), token, Wire.HIGHEST_VERSION).keepReading();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void standBy(Venue venue, Bystander bystander, Crowd crowd) throws InterruptedException {
        try (crowd) {
            for (int left = SECONDS; left > 0 && venue.allRun(); left -= REPORT_SECONDS) {
                Instant end = Instant.now().plusSeconds(Math.min(left, REPORT_SECONDS));
                while (Instant.now().isBefore(end) && venue.allRun()) {
                    bystander.takeTurn();
                    Thread.sleep(20);
                }
                System.out.println("Most resident " + venue.peakResident() + "; " + venue.mostConnections()
                        + " connections; " + bystander.report());
            }
        } finally {
            crowd.outcomes().forEach((act, outcomes) -> System.out.println(act + ": " + outcomes));
        }
        assertThat(crowd.outcomes().values()).anyMatch(outcomes -> outcomes.containsKey(Crowd.DONE));
        assertThat(crowd.outcomes().values()).noneMatch(outcomes -> outcomes.containsKey(ErrorCode.INTERNAL.label()));
    }

    private static long heldByCallers(Venue venue) {
        return IntStream.range(0, 3)
                .mapToObj(node ->
                        Objects.requireNonNull(venue.status(node).memory().callers()))
                .flatMap(pools -> pools.values().stream())
                .mapToLong(use -> use.usedBytes())
                .sum();
    }
}
