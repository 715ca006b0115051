package io.twinlog.server.warmup;

import io.twinlog.node.Node;
import io.twinlog.node.replica.EngineStatus;
import io.twinlog.ports.Clock;
import io.twinlog.ports.NodeLog;
import io.twinlog.transactions.state.MemoryState;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the {@link WarmupLoad} once this node is next in line to be the lock manager of a cluster that is in earnest use. A
 * follower never runs a lock manager's code, and until that is compiled it carries a tenth of the load.
 */
public final class SuccessorWarmup implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SuccessorWarmup.class);

    /** Compiled code belongs to the JVM, so nodes that share one need one warm-up. */
    private static final AtomicBoolean DRILLED = new AtomicBoolean();

    private static final int CALLS = 600_000;
    private static final long LOOK_MILLIS = 250;
    private static final long LEAD_LOOK_MILLIS = 10;

    /** A node becomes an heir in a failover, which needs the processors more. */
    private static final int LOOKS_BEFORE_DRILL = 8;

    // A warm-up costs some seconds of two or three cores, which a cluster with less than either of these would not
    // miss.
    private static final long EARNEST_TABLE_BYTES = 32 << 20;
    private static final long EARNEST_TRANSACTIONS = 100_000;

    /** A larger heap is an application's, which must not be stopped for this. */
    private static final long QUICKLY_COLLECTED_BYTES = 384 << 20;

    private final Node node;
    private final Executor loop;
    private final Supplier<Clock> clocks;
    private final ScheduledExecutorService threads = Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().name("understudy").daemon().factory());

    private final SurgeDetector surge = new SurgeDetector();

    private int looksAsHeir;
    private volatile boolean leads;

    public SuccessorWarmup(Node node, Executor loop, Supplier<Clock> clocks) {
        this.node = node;
        this.loop = loop;
        this.clocks = clocks;
        var _ = threads.scheduleWithFixedDelay(
                () -> loop.execute(this::look), LOOK_MILLIS, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }

    /** Call this on the node's loop. */
    private void look() {
        looksAsHeir = node.isHeir() ? looksAsHeir + 1 : 0;
        MemoryState memory = node.engine().memory();
        surge.add(memory.epoch(), memory.registration(), memory.committed().position());
        if (looksAsHeir >= LOOKS_BEFORE_DRILL
                && !surge.isSurging()
                && !DRILLED.get()
                // On a small machine the warm-up slows this node, and with it every commit that needs its vote.
                && node.cluster().status().mayLoseOne()
                && isInEarnestUse(node.engine().status())
                && !DRILLED.getAndSet(true)) {
            threads.execute(this::drill);
        }
    }

    private void noteLead() {
        leads = node.cluster().leadership() != 0;
    }

    private static boolean isInEarnestUse(EngineStatus status) {
        return status.memoryUsedBytes() >= EARNEST_TABLE_BYTES
                || status.applied().position() >= EARNEST_TRANSACTIONS;
    }

    /** Nothing depends on it but speed, so a failure is only logged. A node that takes over warms up on real calls. */
    private void drill() {
        LOG.info("This node is next in line to be the lock manager, so it warms up for a few seconds");
        var watching = threads.scheduleWithFixedDelay(
                () -> loop.execute(this::noteLead), 0, LEAD_LOOK_MILLIS, TimeUnit.MILLISECONDS);
        try {
            int made = NodeLog.muted(() -> {
                try (WarmupLoad drill = new WarmupLoad(clocks, () -> !leads && !threads.isShutdown())) {
                    return drill.run(CALLS);
                }
            });
            // Its garbage would otherwise bring on a full collection just after this node has taken over.
            if (!leads && Runtime.getRuntime().maxMemory() <= QUICKLY_COLLECTED_BYTES) {
                System.gc();
            }
            LOG.info("The warm-up has ended, after {} calls to a toy cluster", made);
        } catch (RuntimeException failure) {
            LOG.warn("The warm-up failed, so a failover to this node may be slower", failure);
        } finally {
            watching.cancel(false);
        }
    }

    @Override
    public void close() {
        threads.close();
    }
}
