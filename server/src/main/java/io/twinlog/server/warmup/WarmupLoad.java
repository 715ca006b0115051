package io.twinlog.server.warmup;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.LeaseId;
import io.twinlog.server.transport.BackgroundShare;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Loads a cluster in this process until the JVM has compiled a lock manager's code. The compiler leaves out whatever it has not
 * seen, so the lead moves, and calls sometimes pile up, as they do after a real failover.
 */
final class WarmupLoad implements AutoCloseable {
    /** More than a toy node has workers, so that some batches hold the calls of several. */
    private static final int CALLERS = 16;

    private static final int ENROLMENTS = 500;
    private static final int LARGEST_BURST = 256;
    private static final int OPEN_BURSTS = 8;
    private static final int PILED_BURSTS = 96;
    private static final int ACTS = 16;
    private static final List<Integer> HAND_OVERS_AFTER_ACTS = List.of(4, 10);
    private static final int INTERACTIVE_ONE_IN = 16;
    private static final Duration RENEWED_LEASE_TTL = Duration.ofSeconds(1);
    private static final Duration PATIENCE = Duration.ofSeconds(20);

    private final WarmupStage stage;
    private final List<Twinlog> clients = new ArrayList<>();
    private final List<Prepared> programs =
            WarmupTraffic.programs().stream().map(Steps::prepare).toList();
    private final SplittableRandom random = new SplittableRandom(1);
    private final Queue<CompletableFuture<Void>> bursts = new ArrayDeque<>();
    private final BooleanSupplier isWanted;
    private final BackgroundShare.Job job;

    /** @param isWanted the warm-up is broken off as soon as this is false */
    WarmupLoad(WarmupStage stage, BackgroundShare.Job job, BooleanSupplier isWanted) {
        this.job = job;
        this.isWanted = isWanted;
        this.stage = stage;
    }

    /** Returns how many calls it made, which is fewer if it was broken off. */
    int run(int calls) {
        Twinlog first = connect();
        WarmupTraffic.tables().forEach(first.tables()::create);
        var _ = first.leases().hold(RENEWED_LEASE_TTL, _ -> {});
        WarmupTraffic traffic = new WarmupTraffic(holdLease(first));
        send(first, traffic.enrolments(ENROLMENTS)).join();

        // Most applications name the epoch that their calls are meant for, and some do not.
        List<Twinlog> callers = new ArrayList<>(List.of(first));
        while (callers.size() < CALLERS) {
            callers.add(connect().inEpoch(first.epoch()));
        }
        int made = 0;
        for (int act = 1; act <= ACTS && isWanted.getAsBoolean(); act++) {
            traffic.use(holdLease(first));
            boolean piles = act % 2 == 0;
            if (piles) {
                stage.pause();
            }
            made += load(callers, traffic, Math.ceilDiv(calls, ACTS), piles ? PILED_BURSTS : OPEN_BURSTS);
            if (HAND_OVERS_AFTER_ACTS.contains(act) && isWanted.getAsBoolean()) {
                stage.handOver();
            }
        }
        bursts.forEach(this::awaitIfWanted);
        return made;
    }

    private int load(List<Twinlog> callers, WarmupTraffic traffic, int calls, int openBursts) {
        int made = 0;
        while (made < calls && isWanted.getAsBoolean()) {
            List<WarmupTraffic.Draw> draws = traffic.next(1 + random.nextInt(1 + random.nextInt(LARGEST_BURST)));
            Twinlog caller = callers.get(random.nextInt(CALLERS));
            boolean interactive = openBursts == OPEN_BURSTS && random.nextInt(INTERACTIVE_ONE_IN) == 0;
            bursts.add(interactive ? transact(caller, draws) : send(caller, draws));
            made += draws.size();
            while (bursts.size() > openBursts) {
                awaitIfWanted(bursts.remove());
            }
            if (job.mustRest()) {
                rest();
            }
        }
        return made;
    }

    /** The open calls are work too, so the rest begins when they have ended. */
    private void rest() {
        bursts.forEach(this::awaitIfWanted);
        bursts.clear();
        var _ = job.mustRest();
        job.rest(isWanted);
    }

    /** A node that has taken over needs its cores for real calls, so the open ones here are abandoned. */
    private void awaitIfWanted(CompletableFuture<Void> burst) {
        if (isWanted.getAsBoolean()) {
            burst.join();
        }
    }

    private static LeaseId holdLease(Twinlog db) {
        return db.leases().hold(WarmupTraffic.LEASE_TTL, _ -> {}).id();
    }

    private Twinlog connect() {
        clients.add(stage.options().timeout(PATIENCE).connect());
        return clients.getLast();
    }

    private CompletableFuture<Void> send(Twinlog db, List<WarmupTraffic.Draw> draws) {
        return allOf(
                draws.stream().map(draw -> db.runAsync(programs.get(draw.program()), Arguments.of(draw.arguments()))));
    }

    private static CompletableFuture<Void> transact(Twinlog db, List<WarmupTraffic.Draw> draws) {
        return allOf(draws.stream()
                .map(draw -> CompletableFuture.runAsync(
                        () -> db.transact(transaction -> WarmupTraffic.claim(transaction, draw)),
                        Thread::startVirtualThread)));
    }

    private static CompletableFuture<Void> allOf(Stream<CompletableFuture<?>> calls) {
        return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
    }

    @Override
    public void close() {
        clients.forEach(Twinlog::close);
    }
}
