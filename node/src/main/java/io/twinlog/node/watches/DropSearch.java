package io.twinlog.node.watches;

import io.twinlog.ports.Store;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.ChangeLog;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.LoggedCommit;
import io.twinlog.transactions.state.SchemaChange;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Looks in the {@link ChangeLog} for the last drop of a table's name, where the schema has forgotten too many drops to tell. Each
 * table is searched for once.
 */
final class DropSearch {
    private static final int PAGE_BYTES = 1 << 20;

    /** No table of the name was dropped after {@code freedAt} and up to {@code through}. */
    private record Progress(Version freedAt, Version through) {}

    private final Store store;
    private final DiskState disk;
    private final Map<Integer, Progress> byTable = new HashMap<>();
    private ChangeLog log;

    DropSearch(Store store, DiskState disk) {
        this.store = store;
        this.disk = disk;
        this.log = disk.changeLog();
    }

    /** No earlier table of this one's name was dropped after this version. */
    Version nameFreedAt(Table table, Schema schema) {
        Version atLatest = schema.identities().of(table.id()).nameFreedAt();
        Progress known = log.equals(disk.changeLog()) ? byTable.get(table.id()) : null;
        return known != null && known.through.compareTo(atLatest) >= 0 ? known.freedAt : atLatest;
    }

    /** Whether more of the search could show that the name has not been dropped after this version. */
    boolean isNeeded(Table table, Schema schema, Version after) {
        Version atLatest = schema.identities().of(table.id()).nameFreedAt();
        return atLatest.compareTo(after) > 0
                && schema.identities().isDropInDoubt(table.id())
                && disk.changeLog().reaches(after)
                && progressOf(table).through.compareTo(atLatest) < 0;
    }

    private Progress progressOf(Table table) {
        if (!log.equals(disk.changeLog())) {
            log = disk.changeLog();
            byTable.clear();
        }
        Progress known = byTable.get(table.id());
        Version start = log.segments().getFirst().after();
        return known != null && log.reaches(known.through) ? known : new Progress(start, start);
    }

    /** Reads one more page. */
    void goOn(Table table, Schema schema, Runnable done) {
        Version atLatest = schema.identities().of(table.id()).nameFreedAt();
        Progress before = progressOf(table);
        Version written =
                disk.writtenThrough() >= disk.settledThrough() ? log.head().version() : disk.changesWrittenThrough();
        if (written.compareTo(before.through) <= 0) {
            throw ErrorCode.UNAVAILABLE.failure("this node's change log is behind");
        }
        ChangeLog read = log;
        ChangeLogSlice.read(
                store,
                read,
                before.through,
                Collections.min(List.of(written, atLatest)),
                _ -> false,
                PAGE_BYTES,
                slice -> {
                    if (read.equals(log) && read.reaches(before.through)) {
                        Version freedAt = slice.commits().stream()
                                .filter(commit -> drops(commit, table.name()))
                                .map(LoggedCommit::version)
                                .reduce(before.freedAt, (_, later) -> later);
                        byTable.keySet().removeIf(id -> schema.withId(id) == null);
                        byTable.put(table.id(), new Progress(freedAt, slice.through()));
                    }
                    done.run();
                });
    }

    private static boolean drops(LoggedCommit commit, String name) {
        SchemaChange change = commit.schemaChange();
        return change != null && change.droppedTable().equals(name);
    }
}
