package io.twinlog.protocol;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * A live table. Ids are never reused.
 *
 * <p>A stored row is a key ({@link Keys}) and a value: the number of its lease, or zero, then the other columns in
 * the order of the definition ({@link Values}). A column's <i>slot</i> is its place in that stored order. A row that is
 * older than a column ends before it, and a column that was dropped keeps its slot.
 */
public final class Table {
    /**
     * A step gives a row a time to live by setting this hidden column to a number of milliseconds. What is stored there is the
     * moment of its expiry, and a hidden index of the same name holds the rows that have one.
     */
    public static final String TTL = Layout.HIDDEN + "ttlMs";

    /** A table arrives in both logs, in copies and on every connection. The process keeps it once, while it is in use. */
    private static final Map<Label, WeakReference<Table>> IN_USE = new WeakHashMap<>();

    private static final byte[] ENCODED_NULL = {Values.NULL};

    /** The stamps' column has this type although it holds numbers. No caller's column can have a default of another type. */
    private static final ColumnType STAMP_MARK = ColumnType.BOOL;

    private static final int HEAP_BYTES = 1024;
    private static final int COLUMN_HEAP_BYTES = 160;

    private record Label(int id, String name) {}

    private final int id;
    private final Label label;
    private final byte[] encoded;
    private final TableDefinition created;
    private final Layout layout;
    private final TableDefinition definition;
    private final List<Index> indexes;
    private final List<Column> slots = new ArrayList<>();
    private final Map<String, Integer> slotsByName;
    private final BitSet dropped = new BitSet(0);
    private final int stampSlot;

    /** The default of each added column, which all programs and indexes share. */
    private final byte[][] encodedDefaults;

    public Table(int id, TableDefinition definition, List<Index> indexes) {
        this(id, definition, Layout.of(definition), indexes);
    }

    private Table(int id, TableDefinition created, Layout layout, List<Index> indexes) {
        this.id = id;
        this.label = new Label(id, created.name());
        this.created = created;
        this.layout = layout;
        this.definition = layout.visible();
        this.indexes = List.copyOf(indexes);
        TableDefinition stored = layout.stored();
        stored.key().forEach(name -> slots.add(stored.column(name)));
        stored.columns().stream()
                .filter(column -> !stored.key().contains(column.name()))
                .forEach(slots::add);
        Map<String, Integer> byName = new HashMap<>();
        slots.forEach(column -> byName.put(column.name(), byName.size()));
        // An immutable map takes a fifth of the room, and a schema can have a quarter of a million columns.
        slotsByName = Map.copyOf(byName);
        int ofStamps = -1;
        for (int slot = 0; slot < slots.size(); slot++) {
            Column column = slots.get(slot);
            if (column.type() == STAMP_MARK && defaultAt(slot) instanceof Value.Int64) {
                ofStamps = slot;
            } else if (column.name().startsWith(Layout.HIDDEN)) {
                dropped.set(slot, column.name().equals(Layout.HIDDEN + slot));
            }
        }
        stampSlot = ofStamps;
        encodedDefaults = layout.defaults().stream()
                .map(value -> value.equals(Value.NULL) ? ENCODED_NULL : Values.encode(List.of(value)))
                .toArray(byte[][]::new);
        List<Index> carried = new ArrayList<>(indexes);
        if (!layout.equals(Layout.of(created))) {
            carried.add(layout.toCarrier());
        }
        ByteSink out = new ByteSink().writeVarLong(id);
        created.write(out);
        encoded = out.writeList(carried, Index::write).toByteArray();
    }

    public Table withIndexes(List<Index> others) {
        return new Table(id, created, layout, others);
    }

    public Table named(String name) {
        Layout renamed = new Layout(layout.stored().named(name), layout.defaults(), layout.clockLeadMillis());
        return new Table(id, created.named(name), renamed, indexes);
    }

    /** With the columns that it was made with, and no index. */
    public Table asCreated() {
        return new Table(id, created, List.of());
    }

    /** Whether its rows can have a time to live. A table is made ready for that by the first write that asks. */
    public boolean expires() {
        return slotsByName.containsKey(TTL);
    }

    /** No row has an entry in the new index, so it needs no build. */
    public Table withExpiry(int indexId) {
        List<Index> more = new ArrayList<>(indexes);
        more.add(new Index(indexId, new IndexDefinition(TTL, List.of(TTL), false), Index.State.READY, ""));
        return withColumn(new Column(TTL, ColumnType.INT64), Value.NULL).withIndexes(more);
    }

    /**
     * With a hidden column in which each change of a row leaves a new number, its <i>stamp</i>. The column is named like a dropped
     * one, so a site of release 0.8 empties it at each write, and never keeps a stamp through a change.
     *
     * @param first that of the rows which exist
     */
    public Table withStamps(long first) {
        if (definition.storage() != Storage.DISK) {
            throw ErrorCode.BAD_REQUEST.failure("only the rows of a disk table can have stamps");
        }
        checkRoomForColumn();
        return withColumn(new Column(Layout.HIDDEN + slotCount(), STAMP_MARK), Value.of(first));
    }

    void checkRoomForColumn() {
        Failure.checkLimit(
                slotCount() + (expires() ? 0L : 1L),
                Limits.COLUMNS,
                "columns in a table, with those that were dropped");
    }

    public boolean hasStamps() {
        return stampSlot >= 0;
    }

    /** Only if it {@linkplain #withStamps has stamps}. */
    public int stampSlot() {
        return stampSlot;
    }

    /** Zero if the row has none. Otherwise a row that has the same at two times was not changed in between. */
    public long stampOf(StoredRow row) {
        Value stamp = hasStamps()
                ? Objects.requireNonNullElse(row.column(stampSlot, keyColumns()), defaultAt(stampSlot))
                : Value.NULL;
        return stamp instanceof Value.Int64 number ? number.value() : 0;
    }

    /** How far the clock by which its rows expire was last known to be ahead of the wall clock. */
    public long clockLeadMillis() {
        return layout.clockLeadMillis();
    }

    public Table withClockLead(long millis) {
        return new Table(id, created, new Layout(layout.stored(), layout.defaults(), millis), indexes);
    }

    Table withStored(TableDefinition stored, List<Index> others) {
        return new Table(id, created, new Layout(stored, layout.defaults(), layout.clockLeadMillis()), others);
    }

    Table withColumn(Column column, Value initial) {
        TableDefinition stored = layout.stored();
        List<Column> columns = new ArrayList<>(stored.columns());
        columns.add(column);
        List<Value> defaults = new ArrayList<>(layout.defaults());
        defaults.add(initial);
        Layout wider =
                new Layout(Layout.withColumns(stored, columns, stored.key()), defaults, layout.clockLeadMillis());
        return new Table(id, created, wider, indexes);
    }

    Layout layout() {
        return layout;
    }

    public int id() {
        return id;
    }

    public String name() {
        return definition.name();
    }

    /** Whether this is its definition, or was until some columns were added. */
    public boolean isOrWas(TableDefinition given) {
        List<Column> columns = definition.columns();
        int count = Math.min(given.columns().size(), columns.size());
        return given.equals(Layout.withColumns(definition, columns.subList(0, count), definition.key()))
                && (count == columns.size() || isAdded(slotOf(columns.get(count).name())));
    }

    /** The table's definition with the columns that it has now. */
    public TableDefinition definition() {
        return definition;
    }

    public List<Index> indexes() {
        return indexes;
    }

    public Optional<Index> index(String name) {
        return indexes.stream()
                .filter(index ->
                        !index.isForExpiry() && index.definition().name().equals(name))
                .findFirst();
    }

    /** The columns that a scan goes by: those of its index, if it has one, and then the key. Some may come twice. */
    public List<String> orderOf(@Nullable String index) {
        List<String> order = new ArrayList<>(definition.key());
        if (index != null) {
            Index found = index(index)
                    .orElseThrow(() -> ErrorCode.NO_SUCH_INDEX.failure(
                            "table " + name() + " has no index " + Failure.quote(index)));
            order.addAll(0, found.definition().columns());
        }
        return order;
    }

    /** Gives names to the columns that a count's page ended at. If its index is gone, only those of the key are left. */
    public Map<String, Value> positionOf(@Nullable String index, byte[] last) {
        List<Value> all = Keys.decode(last);
        boolean hasIndex =
                index != null && index(index).isPresent() && orderOf(index).size() == all.size();
        List<String> order = orderOf(hasIndex ? index : null);
        List<Value> values = all.subList(all.size() - order.size(), all.size());
        Map<String, Value> position = new LinkedHashMap<>();
        for (int column = 0; column < order.size(); column++) {
            position.put(order.get(column), values.get(column));
        }
        return position;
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

    /** Whether a row may end before this slot. */
    public boolean isAdded(int slot) {
        return slot >= created.columns().size();
    }

    public boolean isDropped(int slot) {
        return dropped.get(slot);
    }

    /** The set is shared, and must not be changed. */
    BitSet droppedSlots() {
        return dropped;
    }

    public Value defaultAt(int slot) {
        return isAdded(slot) ? layout.defaults().get(slot - created.columns().size()) : Value.NULL;
    }

    /** The array is shared, and must not be changed. */
    public byte[] encodedDefaultAt(int slot) {
        return isAdded(slot) ? encodedDefaults[slot - created.columns().size()] : ENCODED_NULL;
    }

    /** One of a row's {@linkplain StoredRow#columns columns}. */
    public Value valueAt(List<Value> row, int slot) {
        return slot < row.size() ? row.get(slot) : defaultAt(slot);
    }

    /** Throws a {@link Failure} if there is no such column. */
    public int slotOf(String column) {
        Integer slot = slotsByName.get(column);
        if (slot == null || (column.startsWith(Layout.HIDDEN) && !column.equals(TTL))) {
            throw definition.noSuchColumn(column);
        }
        return slot;
    }

    public Failure wrongType(int slot, int givenTag) {
        return ErrorCode.WRONG_TYPE.failure("column " + columnAt(slot).name() + " of table " + name() + " takes "
                + columnAt(slot).type().label() + ", not " + Values.typeName(givenTag));
    }

    /** About what a copy of it takes of the heap. */
    public long heapBytes() {
        return 3L * encoded.length + (long) COLUMN_HEAP_BYTES * (slots.size() + indexes.size()) + HEAP_BYTES;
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
        int id = in.readVarInt();
        TableDefinition created = TableDefinition.read(in);
        List<Index> indexes = in.readList(Index::read);
        int last = indexes.size() - 1;
        return last >= 0 && Layout.isCarrier(indexes.get(last))
                ? new Table(id, created, Layout.fromCarrier(indexes.get(last)), indexes.subList(0, last)).shared()
                : new Table(id, created, indexes).shared();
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
