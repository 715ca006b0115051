package io.twinlog.core.cluster.disk;

import io.twinlog.core.cluster.DiskMachine;
import io.twinlog.core.cluster.membership.Context;
import io.twinlog.core.cluster.messages.Charter;
import io.twinlog.core.port.NodeLog;
import io.twinlog.core.port.WriteBatch;
import org.slf4j.Logger;

/** Turns a folder with a {@link RestoreMark} into a blank one that keeps its tables. A crash half way only repeats it. */
final class Restoration {
    private static final Logger LOG = NodeLog.of(Restoration.class);

    private final Context context;
    private final DiskMachine machine;

    private final Tally tally;

    Restoration(Context context, DiskMachine machine, Tally tally) {
        this.tally = tally;
        this.context = context;
        this.machine = machine;
    }

    void prepare(DiskImage image, Runnable reopen) {
        Charter old = image.identity() == null ? null : image.identity().charter();
        if (old != null && !image.entries().isEmpty()) {
            // A lone survivor cannot know which of its last entries were acknowledged to clients, so it applies them
            // all.
            DiskTables tables = new DiskTables(context, machine, image, image.headerFor(old));
            tables.apply(image.entries(), true, _ -> {
                tables.close();
                reopen.run();
            });
            return;
        }
        LOG.info(
                "This folder starts a new cluster from its tables, as of entry {}",
                image.applied().index());
        Identity identity = Identity.blank(context.newId(), image.fingerprint()).atLeastAt(context.levels.current());
        tally.vouchFor(identity, 0);
        WriteBatch blank = new WriteBatch()
                .deleteRange(new byte[] {0}, LogKeys.ENTRIES_END)
                .put(LogKeys.IDENTITY, identity.encode());
        context.ports.logStore().write(blank, true, reopen);
    }
}
