package io.twinlog.core.engine;

import io.twinlog.core.state.MemoryState;
import io.twinlog.core.state.PastTables;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Tells a client how its tables were when a lost answer was made, or where a watch resumes. */
final class PastTablesAnswer {
    private PastTablesAnswer() {}

    /** @param congested whether the client has yet to read earlier answers, which a small request could make pile up */
    static Reply to(long sequence, Command.ReadPastTables read, Applier applier, boolean congested) {
        MemoryState memory = applier.memory();
        PastTables past = memory.pastTables();
        long position = read.at().position();
        boolean sameEpoch = read.at().epoch() == memory.epoch();
        if (congested) {
            return new Reply.Failed(sequence, memory.epoch(), ErrorCode.OVERLOADED, "earlier answers are still unread");
        } else if (!applier.isWhole()
                || read.at()
                                .compareTo(new Version(
                                        memory.epoch(), memory.committed().position()))
                        > 0
                || !(read.tableIds().isEmpty() || (sameEpoch && past.reaches(position)))) {
            return new Reply.Failed(
                    sequence,
                    memory.epoch(),
                    ErrorCode.UNAVAILABLE,
                    "this node does not know the tables of version " + read.at());
        }
        Schema now = memory.committed().schema();
        long since = sameEpoch ? position : Long.MAX_VALUE;
        Stream<Integer> named = read.names().stream()
                .limit(Limits.TABLES)
                .flatMap(name -> Optional.ofNullable(past.droppedAfter(since, name)).or(() -> now.find(name)).stream())
                .map(Table::id);
        List<Table> tables = Stream.concat(read.tableIds().stream(), named)
                .limit(Limits.TABLES)
                .distinct()
                .flatMap(id -> Stream.concat(Stream.ofNullable(past.at(since, id)), Stream.ofNullable(now.withId(id)))
                        .limit(1))
                .toList();
        return new Reply.Done(
                sequence,
                memory.epoch(),
                position,
                Schema.ofOnly(tables).withoutRowData().encode());
    }
}
