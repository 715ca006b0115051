package io.twinlog.transactions.site;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Stored rows or deletes of one table or index, in the form in which a {@link RedoRecord} has them. */
public record TableRows(int tableId, byte[] rows) {
    public static List<TableRows> allOf(RedoRecord record) {
        return IntStream.range(0, record.newRows().size())
                .mapToObj(i -> new TableRows(
                        record.commit().parts().get(i).tableId(),
                        record.newRows().get(i)))
                .toList();
    }

    /** Gives each key with its value, which is null for a delete. */
    public void forEach(BiConsumer<byte[], byte @Nullable []> visitor) {
        for (ByteSource in = new ByteSource(rows); in.hasRemaining(); ) {
            visitor.accept(in.readBytes(), in.readOptionalBytes());
        }
    }

    void write(ByteSink out) {
        out.writeVarLong(tableId).writeBytes(rows);
    }

    static TableRows read(ByteSource in) {
        return new TableRows(in.readVarInt(), in.readBytes());
    }

    /** For a table in which a commit puts one row at most. */
    public static Optional<byte[]> rowOf(TableRef table, RedoRecord record) {
        List<byte[]> rows = new ArrayList<>();
        allOf(record).stream()
                .filter(part -> part.tableId() == table.id())
                .forEach(part ->
                        part.forEach((_, row) -> Optional.ofNullable(row).ifPresent(rows::add)));
        return rows.stream().findFirst();
    }
}
