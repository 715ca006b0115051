package io.twinlog.protocol;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.zip.CRC32;

/**
 * Which history a schema belongs to, and which tables it has. From feature level 5 they are stored and sent with it. In a
 * {@link SchemaEdit} they are only those that differ. See journal/identities.md.
 *
 * @param lastChange the version of the schema's last change. It is zero until one is made at level 5, and from then on every
 *     table has an identity
 * @param tables by the tables' ids. From feature level 7, id zero has the version of the move to that level as its revision
 * @param tombstones of the tables that were dropped last, the oldest first. Only nodes have them
 */
public record Identities(
        HistoryId history, Version lastChange, Map<Integer, TableIdentity> tables, List<Tombstone> tombstones) {
    public static final Identities NONE = new Identities(HistoryId.UNKNOWN, Version.ZERO, Map.of(), List.of());

    public static final int MOST_TOMBSTONES = 256;

    /** Begins the encoding, which stands before a schema's next id. That id is never zero. */
    private static final int MARKER = 0;

    /** No table has this id. */
    private static final int MIGRATION = 0;

    private static final Version FIRST_VERSION = new Version(1, 0);

    public record Tombstone(int nameChecksum, Version droppedAt) {}

    public Identities {
        tables = Collections.unmodifiableMap(new TreeMap<>(tables));
        tombstones = List.copyOf(tombstones);
    }

    public TableIdentity of(int tableId) {
        return tables.getOrDefault(tableId, TableIdentity.UNKNOWN);
    }

    public boolean hasRevisions() {
        return lastChange.epoch() != 0;
    }

    /** Whether the table is known to have had its present columns ever since this version. False for one that is gone. */
    public boolean isUnchangedSince(int tableId, Version version) {
        TableIdentity table = tables.get(tableId);
        return table != null && table.revision().compareTo(version) <= 0;
    }

    /** Whether every drop after this version is known to have left a tombstone. Revisions and tombstones begin together. */
    public boolean recordsDropsAfter(Version version) {
        return tables.keySet().stream().anyMatch(id -> isUnchangedSince(id, version));
    }

    /** Whether the schema has been changed at feature level 7, which stores the version of its first change. */
    public boolean isMigrated() {
        return tables.containsKey(MIGRATION);
    }

    /** Whether this version may be of a feature level below 7, whose records of drops and of columns may have holes. */
    public boolean precedesMigration(Version version) {
        return !isUnchangedSince(MIGRATION, version);
    }

    /** Whether no table was ever made below feature level 7. */
    public boolean hasNoOlderPast() {
        return !precedesMigration(FIRST_VERSION);
    }

    /** What an edit of this schema carries at feature level 7, in place of these identities. The first gives each older table a history. */
    public Identities migrating(Schema schema) {
        Map<Integer, TableIdentity> marked = new TreeMap<>(tables);
        if (!schema.identities().isMigrated()) {
            Version since = schema.nextId() == Schema.FIRST_TABLE_ID ? FIRST_VERSION : Version.ZERO;
            marked.put(MIGRATION, TableIdentity.UNKNOWN.revisedAt(since));
            for (Table table : schema.tables()) {
                TableIdentity old = schema.identities().of(table.id());
                if (old.madeIn() == 0) {
                    marked.putIfAbsent(
                            table.id(), new TableIdentity(history.random(), old.nameFreedAt(), old.revision()));
                }
            }
        }
        return new Identities(history, lastChange, marked, tombstones);
    }

    /**
     * What an edit carries that creates these tables, which may be none.
     *
     * @param olderDrops by a name's checksum, what is known of the drops before the oldest tombstone
     */
    public Identities ofEditCreating(List<Table> created, IntFunction<Optional<Version>> olderDrops) {
        Map<Integer, TableIdentity> made = new TreeMap<>();
        created.forEach(table -> made.put(
                table.id(), new TableIdentity(history.random(), lastDropOf(table.name(), olderDrops), Version.ZERO)));
        return new Identities(history, lastChange, made, List.of());
    }

    /** What an edit carries that repeats one of another site. Its tables keep their identities, so clients know them after a switch. */
    public Identities ofEditRepeating(SchemaEdit theirs) {
        Map<Integer, TableIdentity> made = new TreeMap<>(theirs.identities().tables);
        made.remove(MIGRATION);
        return new Identities(history, lastChange, made, List.of());
    }

    /** If tombstones may have been forgotten, any name may have been dropped just before the oldest. */
    private Version lastDropOf(String name, IntFunction<Optional<Version>> olderDrops) {
        int checksum = checksumOf(name);
        return tombstones.stream()
                .filter(tombstone -> tombstone.nameChecksum == checksum)
                .map(Tombstone::droppedAt)
                .reduce((earlier, later) -> later)
                .orElseGet(() -> tombstones.size() < MOST_TOMBSTONES
                        ? Version.ZERO
                        : olderDrops.apply(checksum).orElse(tombstones.get(0).droppedAt));
    }

    /** Whether the table's name counts as dropped after this version only because feature level 5 may have lost its tombstone. */
    public boolean isDropInDoubt(int tableId, Version after) {
        Version freedAt = of(tableId).nameFreedAt();
        return freedAt.compareTo(after) > 0
                && precedesMigration(freedAt)
                && tombstones.size() >= MOST_TOMBSTONES
                && freedAt.compareTo(tombstones.get(0).droppedAt) <= 0;
    }

    private static int checksumOf(String name) {
        CRC32 sum = new CRC32();
        sum.update(name.getBytes(StandardCharsets.UTF_8));
        return (int) sum.getValue();
    }

    /**
     * Notes the version of the edit that has just led to this schema, which the edit itself cannot know.
     *
     * @param superseded the definitions that it has changed or dropped
     */
    public static Schema stamp(Schema edited, List<Table> superseded, Version version) {
        Identities known = edited.identities();
        Map<Integer, TableIdentity> tables = new TreeMap<>(known.tables);
        List<Tombstone> tombstones = new ArrayList<>(known.tombstones);
        for (Table table : edited.tables()) {
            if (known.of(table.id()).revision().equals(Version.ZERO)) {
                tables.put(table.id(), known.of(table.id()).revisedAt(version));
            }
        }
        tables.computeIfPresent(
                MIGRATION, (id, mark) -> mark.revision().equals(Version.ZERO) ? mark.revisedAt(version) : mark);
        for (Table table : superseded) {
            if (tables.computeIfPresent(table.id(), (id, identity) -> identity.revisedAt(version)) == null) {
                tombstones.add(new Tombstone(checksumOf(table.name()), version));
            }
        }
        List<Tombstone> kept = tombstones.subList(Math.max(0, tombstones.size() - MOST_TOMBSTONES), tombstones.size());
        return edited.with(new Identities(known.history, version, tables, kept));
    }

    Identities in(HistoryId other) {
        return new Identities(other, lastChange, tables, tombstones);
    }

    /** Those that differ from the earlier ones, and no tombstones. */
    Identities since(Identities earlier) {
        Map<Integer, TableIdentity> changed = new TreeMap<>(tables);
        earlier.tables.forEach(changed::remove);
        return new Identities(history, lastChange, changed, List.of());
    }

    Identities after(SchemaEdit edit) {
        Identities news = edit.identities().equals(NONE) ? this : edit.identities();
        Map<Integer, TableIdentity> all = new TreeMap<>(tables);
        all.putAll(news.tables);
        edit.droppedIds().forEach(all::remove);
        return new Identities(news.history, news.lastChange, all, tombstones);
    }

    /** {@link #NONE} takes no bytes, since a schema of release 0.5 or earlier is stored without any. */
    ByteSink write(ByteSink out) {
        if (!equals(NONE)) {
            history.write(out.writeByte(MARKER));
            lastChange.write(out);
            out.writeVarLong(tables.size());
            tables.forEach((id, table) -> table.write(out.writeVarLong(id)));
            out.writeList(
                    tombstones, (tombstone, to) -> tombstone.droppedAt.write(to.writeInt(tombstone.nameChecksum)));
        }
        return out;
    }

    static Identities read(ByteSource in) {
        if (!in.hasRemaining() || in.array()[in.position()] != MARKER) {
            return NONE;
        }
        in.skip(1);
        HistoryId history = HistoryId.read(in);
        Version lastChange = Version.read(in);
        Map<Integer, TableIdentity> tables = new TreeMap<>();
        for (int left = in.readVarInt(); left > 0; left--) {
            tables.put(in.readVarInt(), TableIdentity.read(in));
        }
        return new Identities(
                history, lastChange, tables, in.readList(from -> new Tombstone(from.readInt(), Version.read(from))));
    }
}
