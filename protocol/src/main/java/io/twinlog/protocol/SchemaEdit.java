package io.twinlog.protocol;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The difference between two schemas. Its size is that of the tables that differ.
 *
 * @param fromRevision it applies to no schema but this one
 * @param tables those that are new or have changed, whole
 */
public record SchemaEdit(
        long fromRevision,
        long revision,
        int nextId,
        List<Integer> droppedIds,
        List<Table> tables,
        Identities identities) {
    public SchemaEdit {
        droppedIds = List.copyOf(droppedIds);
        tables = List.copyOf(tables);
    }

    public SchemaEdit(long fromRevision, long revision, int nextId, List<Integer> droppedIds, List<Table> tables) {
        this(fromRevision, revision, nextId, droppedIds, tables, Identities.NONE);
    }

    public SchemaEdit with(Identities others) {
        return new SchemaEdit(fromRevision, revision, nextId, droppedIds, tables, others);
    }

    public static SchemaEdit between(Schema earlier, Schema later) {
        Map<Integer, Table> left = byId(earlier);
        List<Table> changed = later.tables().stream()
                .filter(table -> !table.equals(left.remove(table.id())))
                .toList();
        return new SchemaEdit(
                earlier.revision(),
                later.revision(),
                later.nextId(),
                List.copyOf(left.keySet()),
                changed,
                later.identities().since(earlier.identities()));
    }

    /** The result shares every table that has not changed. Throws a {@link MalformedException} for the wrong schema. */
    public Schema applyTo(Schema earlier) {
        if (earlier.revision() != fromRevision) {
            throw new MalformedException(
                    "an edit of schema revision " + fromRevision + " follows revision " + earlier.revision());
        }
        Map<Integer, Table> all = byId(earlier);
        droppedIds.forEach(all::remove);
        tables.forEach(table -> all.put(table.id(), table));
        return new Schema(
                revision,
                nextId,
                List.copyOf(all.values()),
                earlier.identities().after(this));
    }

    private static Map<Integer, Table> byId(Schema schema) {
        Map<Integer, Table> tables = new TreeMap<>();
        schema.tables().forEach(table -> tables.put(table.id(), table));
        return tables;
    }

    public void write(ByteSink out) {
        identities.write(out.writeVarLong(fromRevision).writeVarLong(revision)).writeVarLong(nextId);
        out.writeList(droppedIds, (id, to) -> to.writeVarLong(id)).writeList(tables, Table::write);
    }

    public static SchemaEdit read(ByteSource in) {
        long fromRevision = in.readVarLong();
        long revision = in.readVarLong();
        Identities identities = Identities.read(in);
        return new SchemaEdit(
                fromRevision,
                revision,
                in.readVarInt(),
                in.readList(ByteSource::readVarInt),
                in.readList(Table::read),
                identities);
    }
}
