package io.twinlog.node.replica;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.PastTables;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells a client how its tables were when a lost answer was made, or where a watch resumes. */
final class PastTablesAnswer {
    private PastTablesAnswer() {}

    /** @param congested whether the client has yet to read earlier answers, which a small request could make pile up */
    static Reply to(long sequence, Command.ReadPastTables read, Applier applier, DiskState disk, boolean congested) {
        long epoch = applier.memory().epoch();
        if (congested) {
            return new Reply.Failed(sequence, epoch, ErrorCode.OVERLOADED, "earlier answers are still unread");
        }
        Optional<List<Table>> tables = fromMemory(read, applier).or(() -> fromDisk(read, disk));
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

    private static Optional<List<Table>> fromMemory(Command.ReadPastTables read, Applier applier) {
        MemoryState memory = applier.memory();
        PastTables past = memory.pastTables();
        long position = read.at().position();
        boolean sameEpoch = read.at().epoch() == memory.epoch();
        Version committed = new Version(memory.epoch(), memory.committed().position());
        if (!applier.isWhole()
                || read.at().compareTo(committed) > 0
                || !(read.tableIds().isEmpty() || (sameEpoch && past.reaches(position)))) {
            return Optional.empty();
        }
        Schema now = memory.committed().schema();
        long since = sameEpoch ? position : Long.MAX_VALUE;
        Stream<Integer> named = read.names().stream()
                .limit(Limits.TABLES)
                .flatMap(name -> Optional.ofNullable(past.droppedAfter(since, name)).or(() -> now.find(name)).stream())
                .map(Table::id);
        List<Integer> ids = Stream.concat(read.tableIds().stream(), named)
                .limit(Limits.TABLES)
                .distinct()
                .toList();
        return Optional.of(past.at(since, ids, now));
    }

    /** Names are asked for by watches, which follow the memory log alone. */
    private static Optional<List<Table>> fromDisk(Command.ReadPastTables read, DiskState disk) {
        List<Integer> ids =
                read.tableIds().stream().limit(Limits.TABLES).distinct().toList();
        return read.names().isEmpty() ? disk.tablesAt(read.at(), ids) : Optional.empty();
    }
}
