package io.twinlog.node.watches;

import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.admission.ClientConnection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One client's stream of one table's changes. */
final class WatchStream {
    static final int BY_KEY = -1;
    /** Its prefix ends within a column. */
    static final int BY_START = -2;

    private static final long HEAP_BYTES = 512;

    final ClientConnection connection;
    final long sequence;
    final Table table;
    /** The column by which it watches replaced rows, or {@link #BY_KEY} or {@link #BY_START}. */
    final int column;
    /** Whether it watches the deletes of those rows instead. */
    final boolean ofDeletes;
    /** The start of its keys, or its value of that column. */
    final byte[] prefix;

    /** Its client has been told that no change up to this position is still to come. */
    long sentThrough;
    /** It needs no change up to this position. Its cursor, if it has one, may be further on. */
    long position;

    /** Null while it waits to catch up. */
    @Nullable
    WatchCursor cursor;

    /** The disk index whose settlement it last waited for. */
    long awaitedIndex;

    /** What its client was last told to name the columns by. */
    @Nullable
    Table told;

    WatchStream(
            ClientConnection connection,
            long sequence,
            Table table,
            int column,
            boolean ofDeletes,
            byte[] prefix,
            long after) {
        this.connection = connection;
        this.sequence = sequence;
        this.table = table;
        this.column = column;
        this.ofDeletes = ofDeletes;
        this.prefix = prefix;
        this.position = after;
        this.sentThrough = after;
    }

    /** What it takes to keep it, with its entry among those of its prefix. */
    long heapBytes() {
        return HEAP_BYTES + prefix.length;
    }

    void noteSent(long through) {
        position = through;
        sentThrough = through;
    }

    /** Says that there are no more changes up to here, if the client is listening. */
    void reportProgress(Version through) {
        if (through.position() > sentThrough && !connection.congested()) {
            noteSent(through.position());
            connection.send(new Reply.Changes(sequence, table.id(), List.of(), through));
        }
    }
}
