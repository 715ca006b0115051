package io.twinlog.core.watches;

import io.twinlog.core.callers.ClientConnection;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One client's stream of one table's changes. */
final class Watch {
    private static final long HEAP_BYTES = 512;

    final ClientConnection connection;
    final long sequence;
    final Table table;
    final byte[] prefix;
    private final long epoch;

    private long sentThrough;
    /** Every change up to this position has been taken. */
    long position;
    /** The next record of the history, while the watch is catching up. */
    long nextRecord;

    /** What its client was last told to name the columns by. */
    @Nullable
    Table told;

    Watch(ClientConnection connection, long sequence, Table table, byte[] prefix, Version after) {
        this.connection = connection;
        this.sequence = sequence;
        this.table = table;
        this.prefix = prefix;
        this.epoch = after.epoch();
        this.position = after.position();
        this.sentThrough = position;
    }

    /** What it takes to keep it, with its entry among those of its prefix. */
    long heapBytes() {
        return HEAP_BYTES + prefix.length;
    }

    /** Sends the changes of the next entry that has any. A watch that resumed inside it has some of them already. */
    void send(List<Reply.Change> changes, long through) {
        List<Reply.Change> fresh = changes.getFirst().position() > position
                ? changes
                : changes.stream()
                        .filter(change -> change.position() > position)
                        .toList();
        position = through;
        sentThrough = through;
        connection.send(new Reply.Changes(sequence, table.id(), fresh, new Version(epoch, through)));
    }

    /** Notes that there are no more changes up to here, and says so if the client is listening. */
    void advance(long through) {
        position = through;
        if (through > sentThrough && !connection.congested()) {
            sentThrough = through;
            connection.send(new Reply.Changes(sequence, table.id(), List.of(), new Version(epoch, through)));
        }
    }
}
