package io.twinlog.protocol;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Every table at one moment, in the order of their ids.
 *
 * @param revision grows with each change. It says nothing beside that of another {@linkplain HistoryId history}
 * @param nextId the id of the next table or index
 */
public record Schema(long revision, int nextId, List<Table> tables, Identities identities) {
    /** Lower ids are kept for the store's own tables. */
    public static final int FIRST_TABLE_ID = 8;

    public static final Schema EMPTY = new Schema(0, FIRST_TABLE_ID, List.of());

    public Schema {
        tables = TableList.of(tables);
    }

    public Schema(long revision, int nextId, List<Table> tables) {
        this(revision, nextId, tables, Identities.NONE);
    }

    /** Some tables that belong to no one revision, to name the columns of rows by. */
    public static Schema ofOnly(List<Table> tables) {
        return new Schema(
                0,
                FIRST_TABLE_ID,
                tables.stream().sorted(Comparator.comparingInt(Table::id)).toList());
    }

    public Schema with(Identities others) {
        return new Schema(revision, nextId, tables, others);
    }

    public HistoryId history() {
        return identities.history();
    }

    public Schema in(HistoryId history) {
        return with(identities.in(history));
    }

    public Optional<Table> find(String name) {
        return Optional.ofNullable(TableList.of(tables).named(name));
    }

    public @Nullable Table withId(int id) {
        for (int low = 0, high = tables.size() - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            Table table = tables.get(middle);
            if (table.id() == id) {
                return table;
            } else if (table.id() < id) {
                low = middle + 1;
            } else {
                high = middle - 1;
            }
        }
        return null;
    }

    /** Throws a {@link Failure} if there is no such table. */
    public Table table(String name) {
        return find(name)
                .orElseThrow(() -> ErrorCode.NO_SUCH_TABLE.failure("there is no table " + Failure.quote(name)));
    }

    /** The schema as clients get it. Every credential may see it, whatever tables that credential may read. */
    public Schema withoutRowData() {
        return new Schema(
                revision,
                nextId,
                tables.stream().map(Schema::withoutRowData).toList(),
                identities.since(Identities.NONE));
    }

    private static Table withoutRowData(Table table) {
        List<Index> indexes = table.indexes().stream()
                .filter(index -> !index.isForExpiry())
                .map(Index::withoutRowData)
                .toList();
        return indexes.equals(table.indexes()) ? table : table.withIndexes(indexes);
    }

    public void write(ByteSink out) {
        identities.write(out.writeVarLong(revision)).writeVarLong(nextId).writeList(tables, Table::write);
    }

    /** The size of the tables' definitions together. */
    public long definitionBytes() {
        return tables.stream().mapToLong(Table::encodedBytes).sum();
    }

    public byte[] encode() {
        ByteSink out = new ByteSink();
        write(out);
        return out.toByteArray();
    }

    public static Schema read(ByteSource in) {
        long revision = in.readVarLong();
        Identities identities = Identities.read(in);
        return new Schema(revision, in.readVarInt(), in.readList(Table::read), identities);
    }
}
