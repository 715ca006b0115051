package io.twinlog.cluster.disklog;

import io.twinlog.cluster.DiskMachine;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.NodeLog;
import io.twinlog.ports.WriteBatch;
import org.slf4j.Logger;

/** Turns a folder with a {@link RestoreMark} into a blank one that keeps its tables. A crash half way only repeats it. */
final class Restoration {
    private static final Logger LOG = NodeLog.of(Restoration.class);

    private final ClusterContext context;
    private final FlushCounter flushCounter;
    private final DiskMachine machine;
    private final Generation life;

    Restoration(ClusterContext context, FlushCounter flushCounter, DiskMachine machine, Generation life) {
        this.flushCounter = flushCounter;
        this.context = context;
        this.machine = machine;
        this.life = life;
    }

    void prepare(DiskImage image, Runnable reopen) {
        boolean hasLog = image.identity() != null && image.identity().bootstrapConfig() != null;
        // A backup's tables come prepared. A survivor's mark names no level, and it may have lost its log.
        if (!hasLog && image.restoredLevel() > FeatureLevel.LOWEST) {
            makeBlank(image, reopen);
            return;
        }
        WriteBatch effects = new WriteBatch();
        machine.survive(image.engineState(), image.applied().index(), effects);
        context.ports.tableStore().write(effects, true, life.during(() -> makeBlank(image, reopen)));
    }

    private void makeBlank(DiskImage image, Runnable reopen) {
        LOG.info(
                "This folder starts a new cluster from its tables, as of entry {}",
                image.applied().index());
        DiskIdentity identity =
                DiskIdentity.blank(context.newId(), image.fingerprint()).atLeastAt(context.levels.current());
        flushCounter.vouchFor(identity, 0);
        WriteBatch blank = new WriteBatch()
                .deleteRange(new byte[] {0}, LogKeys.ENTRIES_END)
                .put(LogKeys.IDENTITY, identity.encode());
        context.ports.logStore().write(RestoreMark.withEpochAbove(blank, image.epochAbove()), true, reopen);
    }
}
