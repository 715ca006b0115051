package io.twinlog.server.warmup;

import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.Seat;
import io.twinlog.ports.Clock;
import io.twinlog.ports.HeapGauge;
import io.twinlog.server.security.Tokens;
import io.twinlog.server.transport.BackgroundShare;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Three {@link ToyServer}s. They have real threads, sockets and clocks, because code that was compiled without them is thrown away
 * when it first meets a race or another class.
 */
final class DrillCluster implements WarmupStage, AutoCloseable {
    /** Each leads for a while, and sends its entries in the way that it is named after. */
    private static final List<String> DELIVERIES = List.of("auto", "direct", "rotating");

    private static final Duration PAUSE = Duration.ofMillis(60);

    private final String token = Tokens.generate();
    private final List<ToyServer> servers = new ArrayList<>();
    private final List<Seat> seats = new ArrayList<>();
    private volatile @Nullable Throwable bug;

    private DrillCluster() {
        DELIVERIES.forEach(name -> servers.add(new ToyServer(name, token, thrown -> bug = thrown)));
    }

    /** Runs a {@link WarmupLoad} on a new one. Returns how many calls it made. */
    static int drill(
            int calls, Supplier<Clock> clocks, HeapGauge heap, BackgroundShare.Job job, BooleanSupplier isWanted) {
        try (DrillCluster toys = new DrillCluster();
                WarmupLoad load = new WarmupLoad(toys, job, isWanted)) {
            toys.servers.forEach(server -> toys.seats.add(server.listen()));
            toys.servers.forEach(server -> server.start(toys.seats, clocks.get(), heap));
            int made = load.run(calls);
            if (toys.bug != null) {
                throw new IllegalStateException("a toy node has stopped", toys.bug);
            }
            return made;
        }
    }

    @Override
    public Options options() {
        return Twinlog.options(seats.stream().map(Seat::address).toList()).token(token);
    }

    @Override
    public void pause() {
        servers.forEach(server -> server.pauseIfFollowing(PAUSE));
    }

    @Override
    public void handOver() {
        servers.forEach(ToyServer::handOverIfLeading);
    }

    @Override
    public void close() {
        // Or the others would dial a server again while its loop ends.
        servers.forEach(ToyServer::stopListening);
        servers.forEach(ToyServer::close);
    }
}
