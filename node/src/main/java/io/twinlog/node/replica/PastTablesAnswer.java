package io.twinlog.node.replica;

import io.twinlog.node.watches.Takeover;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.PastTables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Tells a client how its tables were when a lost answer was made, or where a watch resumes. */
final class PastTablesAnswer {
    private PastTablesAnswer() {}

    /** @param congested whether the client has yet to read earlier answers, which a small request could make pile up */
    static Reply to(long sequence, Command.ReadPastTables read, Applier applier, DiskState disk, boolean congested) {
        long epoch = applier.memory().epoch();
        if (congested) {
            return new Reply.Failed(sequence, epoch, ErrorCode.OVERLOADED, "earlier answers are still unread");
        }
        Optional<List<Table>> tables =
                read.tableIds().isEmpty() ? byName(read, applier, disk) : byId(read, applier, disk);
        if (tables.isEmpty()) {
            return new Reply.Failed(
                    sequence,
                    epoch,
                    ErrorCode.UNAVAILABLE,
                    "this node does not know the tables of version " + read.at());
        }
        return new Reply.Done(
                sequence,
                epoch,
                read.at().position(),
                Schema.ofOnly(tables.get()).withoutRowData().encode());
    }

    private static boolean hasApplied(Version at, Applier applier) {
        MemoryState memory = applier.memory();
        return applier.isWhole()
                && at.compareTo(new Version(memory.epoch(), memory.committed().position())) <= 0;
    }

    private static Optional<List<Table>> byId(Command.ReadPastTables read, Applier applier, DiskState disk) {
        MemoryState memory = applier.memory();
        Version at = read.at();
        List<Integer> ids =
                read.tableIds().stream().limit(Limits.TABLES).distinct().toList();
        return hasApplied(at, applier)
                        && at.epoch() == memory.epoch()
                        && memory.pastTables().reaches(at.position())
                ? Optional.of(memory.pastTables()
                        .at(at.position(), ids, memory.committed().schema()))
                : disk.tablesAt(at, ids);
    }

    /** Leaves out a table whose columns of that time are forgotten for good. Gives nothing if this node may yet learn them, or has no disk. */
    private static Optional<List<Table>> byName(Command.ReadPastTables read, Applier applier, DiskState disk) {
        Version at = read.at();
        if (!hasApplied(at, applier)) {
            return Optional.empty();
        }
        MemoryState memory = applier.memory();
        PastTables past = memory.pastTables();
        Schema now = memory.committed().schema();
        boolean sameEpoch = at.epoch() == memory.epoch();
        List<Table> tables = new ArrayList<>();
        for (String name : read.names().stream().limit(Limits.TABLES).distinct().toList()) {
            Table dropped = sameEpoch ? past.droppedAfter(at.position(), name) : null;
            Table table = dropped != null ? dropped : now.find(name).orElse(null);
            if (table == null) {
                continue;
            }
            if (now.identities().isUnchangedSince(table.id(), at)) {
                tables.add(table);
            } else if (sameEpoch && past.reaches(at.position(), name)) {
                tables.addAll(past.at(at.position(), List.of(table.id()), now));
            } else if (disk.schema().revision() >= now.revision()
                    && Generations.of(disk.epoch()) == Generations.of(memory.epoch())) {
                asOwn(at, table, disk, memory.clusterId())
                        .map(own -> disk.tableOfCommit(own, table.id()))
                        .ifPresent(tables::add);
            } else {
                return Optional.empty();
            }
        }
        return Optional.of(tables);
    }

    /** The other site's version has a place in this history only if the table stayed as it was until the switch. */
    private static Optional<Version> asOwn(Version at, Table table, DiskState disk, long clusterId) {
        return Takeover.isOfOtherSite(at, disk.epoch(), disk.changeLog())
                ? Takeover.of(at, List.of(table), disk.site(clusterId), disk.changeLog())
                        .map(Takeover::start)
                : Optional.of(at);
    }
}
