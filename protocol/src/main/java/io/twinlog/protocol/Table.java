package io.twinlog.protocol;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A live table. Ids are never reused.
 *
 * <p>A stored row is a key ({@link Keys}) and a value: the number of its lease, or zero, then the other columns in
 * the order of the definition ({@link Values}). A column's <i>slot</i> is its place in that stored order.
 */
public final class Table {
    /** A table arrives in both logs, in copies and on every connection. The process keeps it once, while it is in use. */
    private static final Map<Label, WeakReference<Table>> IN_USE = new WeakHashMap<>();

    private record Label(int id, String name) {}

    private final int id;
    private final Label label;
    private final byte[] encoded;
    private final TableDefinition definition;
    private final List<Index> indexes;
    private final List<Column> slots = new ArrayList<>();
    private final Map<String, Integer> slotsByName;

    public Table(int id, TableDefinition definition, List<Index> indexes) {
        this.id = id;
        this.label = new Label(id, definition.name());
        this.definition = definition;
        this.indexes = List.copyOf(indexes);
        definition.key().forEach(name -> slots.add(definition.column(name)));
        definition.columns().stream()
                .filter(column -> !definition.key().contains(column.name()))
                .forEach(slots::add);
        Map<String, Integer> byName = new HashMap<>();
        slots.forEach(column -> byName.put(column.name(), byName.size()));
        // The copy takes a fifth of the room, and a schema can have a quarter of a million columns.
        slotsByName = Map.copyOf(byName);
        ByteSink out = new ByteSink().writeVarLong(id);
        definition.write(out);
        encoded = out.writeList(indexes, Index::write).toByteArray();
    }

    public int id() {
        return id;
    }

    public String name() {
        return definition.name();
    }

    public TableDefinition definition() {
        return definition;
    }

    public List<Index> indexes() {
        return indexes;
    }

    public Optional<Index> index(String name) {
        return indexes.stream()
                .filter(index -> index.definition().name().equals(name))
                .findFirst();
    }

    public int keyColumns() {
        return definition.key().size();
    }

    public int slotCount() {
        return slots.size();
    }

    public Column columnAt(int slot) {
        return slots.get(slot);
    }

    /** Throws a {@link Failure} if there is no such column. */
    public int slotOf(String column) {
        Integer slot = slotsByName.get(column);
        if (slot == null) {
            throw definition.noSuchColumn(column);
        }
        return slot;
    }

    public Failure wrongType(int slot, int givenTag) {
        return ErrorCode.WRONG_TYPE.failure("column " + columnAt(slot).name() + " of table " + name() + " takes "
                + columnAt(slot).type().label() + ", not " + Values.typeName(givenTag));
    }

    public int encodedBytes() {
        return encoded.length;
    }

    public void write(ByteSink out) {
        out.writeRaw(encoded);
    }

    /** If the table is in use already, this builds nothing and returns that one. */
    public static Table read(ByteSource in) {
        ByteSource ahead = new ByteSource(in.array(), in.position(), in.remaining());
        Table known = inUse(new Label(ahead.readVarInt(), ahead.readString()));
        if (known != null && known.comesNext(in)) {
            in.skip(known.encoded.length);
            return known;
        }
        return new Table(in.readVarInt(), TableDefinition.read(in), in.readList(Index::read)).shared();
    }

    private boolean comesNext(ByteSource in) {
        int end = in.position() + Math.min(in.remaining(), encoded.length);
        return Arrays.equals(encoded, 0, encoded.length, in.array(), in.position(), end);
    }

    private static @Nullable Table inUse(Label label) {
        synchronized (IN_USE) {
            WeakReference<Table> known = IN_USE.get(label);
            return known == null ? null : known.get();
        }
    }

    /** The equal table that is in use already, or else this one, which later readers then get. */
    public Table shared() {
        synchronized (IN_USE) {
            Table known = inUse(label);
            if (known != null && known.equals(this)) {
                return known;
            }
            // A put alone would keep the other table's label as the key, and the entry would go with that table.
            IN_USE.remove(label);
            IN_USE.put(label, new WeakReference<>(this));
            return this;
        }
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Table table && Arrays.equals(encoded, table.encoded);
    }

    @Override
    public int hashCode() {
        return label.hashCode();
    }
}
