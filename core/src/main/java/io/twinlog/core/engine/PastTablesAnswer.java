package io.twinlog.core.engine;

import io.twinlog.core.state.MemoryState;
import io.twinlog.core.state.PastTables;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import java.util.List;
import java.util.stream.Stream;

/** Tells a client how its tables were when a lost answer was made. */
final class PastTablesAnswer {
    private PastTablesAnswer() {}

    /** @param congested whether the client has yet to read earlier answers, which a small request could make pile up */
    static Reply to(long sequence, Command.ReadPastTables read, Applier applier, boolean congested) {
        MemoryState memory = applier.memory();
        PastTables past = memory.pastTables();
        long position = read.at().position();
        if (congested) {
            return new Reply.Failed(sequence, memory.epoch(), ErrorCode.OVERLOADED, "earlier answers are still unread");
        } else if (!applier.isWhole()
                || read.at().epoch() != memory.epoch()
                || position > memory.committed().position()
                || !past.reaches(position)) {
            return new Reply.Failed(
                    sequence,
                    memory.epoch(),
                    ErrorCode.UNAVAILABLE,
                    "this node does not know the tables of version " + read.at());
        }
        List<Table> tables = read.tableIds().stream()
                .limit(Limits.TABLES)
                .distinct()
                .flatMap(id -> Stream.concat(
                                Stream.ofNullable(past.at(position, id)),
                                Stream.ofNullable(memory.committed().schema().withId(id)))
                        .limit(1))
                .toList();
        return new Reply.Done(
                sequence,
                memory.epoch(),
                position,
                Schema.ofOnly(tables).withoutRowData().encode());
    }
}
