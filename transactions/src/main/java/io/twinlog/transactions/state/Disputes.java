package io.twinlog.transactions.state;

import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Value;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The tables in which nodes were found to differ, until all seats have been found the same again. The disk log holds this
 * record. The lock manager repeats it in a row of {@link TableRef#NOTES}, which reaches replicas and goes with every copy.
 * Release 0.5 carries the row along unread, and passes over the record. So a disk that it has used may have none, or an old one.
 */
public record Disputes(List<Dispute> all) {
    public static final Disputes NONE = new Disputes(List.of());

    /** Its key in the table store. */
    public static final byte[] KEY = StoreKeys.disputes();

    private static final byte[] NOTE = Keys.encode(List.of(Value.of(-10), Value.of(0)));

    /** @param nodes on a tie, those that were compared. Otherwise those that are right */
    public record Dispute(TableRef table, boolean tied, List<String> nodes) {
        public boolean withholdsOn(String node) {
            return tied || !nodes.contains(node);
        }

        private void write(ByteSink out) {
            table.write(out);
            out.writeBoolean(tied).writeList(nodes, (node, to) -> to.writeString(node));
        }

        private static Dispute read(ByteSource in) {
            return new Dispute(TableRef.read(in), in.readBoolean(), in.readList(ByteSource::readString));
        }
    }

    public Optional<Dispute> about(TableRef table) {
        return all.stream().filter(dispute -> dispute.table().equals(table)).findFirst();
    }

    /** Adds those that are about other tables. */
    public Disputes plus(Disputes others) {
        return new Disputes(Stream.concat(
                        all.stream(),
                        others.all.stream().filter(other -> about(other.table()).isEmpty()))
                .toList());
    }

    /** What is left after a reset. */
    public Disputes onDisk() {
        return new Disputes(
                all.stream().filter(dispute -> dispute.table().onDisk()).toList());
    }

    public ByteSink write(ByteSink out) {
        return out.writeList(all, Dispute::write);
    }

    public static Disputes read(ByteSource in) {
        return new Disputes(in.readList(Dispute::read));
    }

    /** The write that puts it among the notes. */
    public byte[] asNote() {
        ByteSink writes = new ByteSink();
        byte[] row = all.isEmpty() ? null : write(new ByteSink().writeByte(0)).toByteArray();
        Writes.append(writes, TableRef.NOTES, NOTE, row, null);
        return writes.toByteArray();
    }

    /** Stops the workers. */
    public static Disputes notedIn(MemoryState memory) {
        ByteSink row = new ByteSink();
        return memory.tables().owned(TableRef.NOTES.id()).get(new RowKey(NOTE), row) == MemoryTable.ABSENT
                ? NONE
                : read(new ByteSource(row.array(), 1, row.size() - 1));
    }
}
