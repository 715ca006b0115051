package io.twinlog.bench.wave;

import io.twinlog.bench.load.Call;
import io.twinlog.bench.load.Flow;
import io.twinlog.bench.load.Traffic;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** The disk and mixed transactions, which keep their own rate whatever the wave's. */
record DiskTraffic(WaveOptions options, UserChanges changes, QueueDeclarations queues, SplittableRandom random)
        implements Traffic {
    @Override
    public double arrivalsPerSecond(double rate) {
        return options.diskRate;
    }

    @Override
    public Call arrive() {
        Call declaration = random.nextDouble() < options.mixedShare ? queues.next() : null;
        return declaration != null ? declaration : changes.next();
    }

    @Override
    public @Nullable Call backlog() {
        return changes.takeFollowUp();
    }

    @Override
    public boolean hasBacklog() {
        return changes.hasFollowUp();
    }

    @Override
    public Flow flow() {
        return Flow.DISK;
    }
}
