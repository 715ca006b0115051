package io.twinlog.server.warmup;

import io.twinlog.client.Options;
import io.twinlog.server.transport.BackgroundShare;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The load whose profiles go into a node's start cache. With them, a node compiles its busy code without first timing it. */
public final class ProfileTraining {
    private static final Logger LOG = LoggerFactory.getLogger(ProfileTraining.class);
    private static final int CALLS = 1_000_000;

    /** A slow machine makes fewer calls, which leaves more for its nodes to find out. */
    private static final Duration LONGEST = Duration.ofSeconds(20);

    private ProfileTraining() {}

    /**
     * Returns whether its calls succeeded. A failure is only logged, since the cache is still worth having.
     *
     * @param cluster one of real nodes, in this process
     */
    public static boolean run(Options cluster) {
        return run(cluster, CALLS);
    }

    static boolean run(Options cluster, int calls) {
        long deadline = System.nanoTime() + LONGEST.toNanos();
        BooleanSupplier hasTime = () -> System.nanoTime() - deadline < 0;
        BackgroundShare.Job job = new BackgroundShare(System::nanoTime).newJob(BackgroundShare.Work.WARM_UP);
        try (WarmupLoad load = new WarmupLoad(() -> cluster, job, hasTime)) {
            var _ = load.run(calls);
            return true;
        } catch (RuntimeException failure) {
            LOG.warn("The training load failed, so the cache has fewer profiles", failure);
            return false;
        }
    }
}
