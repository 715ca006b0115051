package io.twinlog.server.watches;

import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.server.port.ClientConnection;
import java.util.ArrayList;
import java.util.List;

/** One client's stream of one table's changes. */
final class Watch {
    final ClientConnection connection;
    final long sequence;
    final Table table;
    final byte[] prefix;
    private final long epoch;
    private List<Reply.Change> unsent = new ArrayList<>();
    private long sentThrough;
    /** Every change up to this position has been taken. */
    long position;
    /** While it is catching up, the next record of the history. */
    long nextRecord;

    boolean tableDropped;

    Watch(ClientConnection connection, long sequence, Table table, byte[] prefix, Version after) {
        this.connection = connection;
        this.sequence = sequence;
        this.table = table;
        this.prefix = prefix;
        this.epoch = after.epoch();
        this.position = after.position();
        this.sentThrough = position;
    }

    void offer(Reply.Change change) {
        if (change.position() > position && !tableDropped) {
            unsent.add(change);
        }
    }

    /** Sends what it has taken, and with {@code evenIfEmpty} the mere news of how far it has looked. */
    void sendThrough(long through, boolean evenIfEmpty) {
        position = Math.max(position, through);
        if (!unsent.isEmpty() || (evenIfEmpty && position > sentThrough)) {
            connection.send(new Reply.Changes(sequence, table.id(), unsent, new Version(epoch, position)));
            unsent = new ArrayList<>();
            sentThrough = position;
        }
    }
}
