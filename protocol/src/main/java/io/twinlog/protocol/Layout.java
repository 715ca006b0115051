package io.twinlog.protocol;

import java.util.Base64;
import java.util.List;

/**
 * A table's columns as they are stored. A change never rewrites a row, so a column keeps its slot for good: a dropped one stays
 * under a hidden name, and a row from before an add simply ends early.
 *
 * @param stored with the hidden columns. Those that were added come last
 * @param defaults one for each column that was added
 * @param clockLeadMillis how far the clock by which its rows expire was last known to be ahead of the wall clock
 */
record Layout(TableDefinition stored, List<Value> defaults, long clockLeadMillis) {
    /** No caller's name can start with this. */
    static final String HIDDEN = "-";

    private static final int CARRIER_ID = 0;
    private static final IndexDefinition CARRIER = new IndexDefinition(HIDDEN + "changed-columns", List.of(), false);

    Layout {
        defaults = List.copyOf(defaults);
    }

    static Layout of(TableDefinition created) {
        return new Layout(created, List.of(), 0);
    }

    TableDefinition visible() {
        List<Column> columns = stored.columns().stream()
                .filter(column -> !column.name().startsWith(HIDDEN))
                .toList();
        return columns.size() == stored.columns().size() ? stored : withColumns(stored, columns, stored.key());
    }

    static TableDefinition withColumns(TableDefinition table, List<Column> columns, List<String> key) {
        return new TableDefinition(table.name(), table.storage(), columns, key, table.ordered());
    }

    /** It is stored and sent in the form of a failed index, beside the table as it was created. */
    Index toCarrier() {
        ByteSink out = new ByteSink();
        stored.write(out);
        out.writeList(defaults, Values::write).writeLong(clockLeadMillis);
        return new Index(
                CARRIER_ID, CARRIER, Index.State.FAILED, Base64.getEncoder().encodeToString(out.toByteArray()));
    }

    static boolean isCarrier(Index index) {
        return index.id() == CARRIER_ID && index.definition().equals(CARRIER);
    }

    static Layout fromCarrier(Index carrier) {
        try {
            ByteSource in = new ByteSource(Base64.getDecoder().decode(carrier.problem()));
            return new Layout(TableDefinition.read(in), in.readList(Values::read), in.readLong());
        } catch (IllegalArgumentException notBase64) {
            throw new MalformedException("a table's changed columns cannot be read");
        }
    }
}
