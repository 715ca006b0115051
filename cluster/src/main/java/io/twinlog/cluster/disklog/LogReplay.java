package io.twinlog.cluster.disklog;

import io.twinlog.cluster.DiskMachine;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.messages.BootstrapConfig;
import io.twinlog.raft.RaftLog;

/** Applies the whole tail of a {@link DiskImage} to the tables, a batch at a time, while the disk has no member. */
final class LogReplay {
    private final DiskTables tables;
    private final RaftLog log;
    private final int batchBytes;

    LogReplay(ClusterContext context, DiskMachine machine, DiskImage image, BootstrapConfig bootstrapConfig) {
        this.tables = new DiskTables(context, machine, image, image.headerFor(bootstrapConfig));
        this.log = image.log(bootstrapConfig);
        this.batchBytes = context.settings.sizes().appendBytes();
    }

    /** Calls back once the tables have flushed it all, unless this is closed first. */
    void run(Runnable done) {
        var batch = log.entriesAfter(tables.applied().index(), log.lastIndex(), batchBytes);
        tables.apply(batch, batch.getLast().index() == log.lastIndex(), written -> {
            if (written.index() < log.lastIndex()) {
                run(done);
            } else {
                close();
                done.run();
            }
        });
    }

    void close() {
        tables.close();
    }
}
