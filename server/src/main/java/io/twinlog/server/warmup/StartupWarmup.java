package io.twinlog.server.warmup;

import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Version;
import io.twinlog.server.transport.BackgroundShare;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node that takes over has never run a leader's code, and loading and linking it took longer than the election. So each
 * process plays a failover, a rejoin and a reset once, on a {@link WarmupCluster} that shares nothing with its real node.
 */
public final class StartupWarmup {
    private static final Logger LOG = LoggerFactory.getLogger(StartupWarmup.class);
    private static final AtomicBoolean PLAYED = new AtomicBoolean();
    /** Enough for the JVM's first compiler to take the paths that every transaction runs. */
    private static final int CALLS = 100;

    private StartupWarmup() {}

    /** Takes about a second of CPU, once in a JVM. Nothing depends on it but speed, so a failure is only logged. */
    public static void warmUp(BackgroundShare share, BooleanSupplier isWanted) {
        try {
            if (!PLAYED.getAndSet(true)) {
                play(share, isWanted);
            }
        } catch (CancellationException unwanted) {
            PLAYED.set(false);
        } catch (RuntimeException failure) {
            LOG.warn("The rehearsal of a failover failed, so the first real one may be slower", failure);
        }
    }

    /** The same on a thread of its own. Closing the result breaks it off, and waits for that thread. */
    public static AutoCloseable beside(BackgroundShare share) {
        AtomicBoolean isWanted = new AtomicBoolean(true);
        Thread thread =
                Thread.ofPlatform().name("twinlog-rehearsal").daemon().start(() -> warmUp(share, isWanted::get));
        return () -> {
            isWanted.set(false);
            thread.join();
        };
    }

    /** Returns the epoch that it ends in, or throws a {@link CancellationException} once it is not wanted. */
    static long play(BackgroundShare share, BooleanSupplier isWanted) {
        return NodeLog.muted(() -> {
            try (WarmupCluster stage = new WarmupCluster(share, isWanted)) {
                return perform(stage);
            }
        });
    }

    private static long perform(WarmupCluster stage) {
        stage.actors().forEach(WarmupCluster.Actor::start);
        WarmupCluster.Actor first = stage.awaitLockManager();
        ToyClient caller = new ToyClient(stage, null);
        for (TableDefinition table : WarmupTraffic.tables()) {
            caller.call(new Command.CreateTable(table));
        }
        Reply.Done granted = caller.call(new Command.GrantLease((int) WarmupTraffic.LEASE_TTL.toMillis()));
        LeaseId lease = new LeaseId(new Version(granted.epoch(), granted.position()));
        work(caller, lease, null);

        Request.FirstSent beforeFailover = caller.sentNow();
        first.kill();
        caller = new ToyClient(stage, caller);
        work(caller, lease, beforeFailover);

        first.start();
        for (WarmupCluster.Actor actor : List.of(first, stage.awaitLockManager())) {
            actor.kill();
            actor.start();
        }
        return new ToyClient(stage, caller).call(new Command.ReadSchema()).epoch();
    }

    private static void work(ToyClient caller, LeaseId lease, Request.@Nullable FirstSent firstSent) {
        WarmupTraffic traffic = new WarmupTraffic(lease);
        caller.run(traffic.enrolments(CALLS / 4), firstSent);
        caller.run(traffic.next(CALLS), firstSent);
        caller.call(new Command.RenewLease(lease));
    }
}
