package io.twinlog.transactions.state;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What {@link PastTables} is to the memory log, for the settled changes in the table store. The outcome of a disk commit
 * outlasts a reset, and so must the names of its columns. A definition goes with the last outcome before its change, and the
 * last such commit in the {@link ChangeLog}, or sooner if room is short.
 */
final class FormerTables {
    private static final long MOST_BYTES = 512 << 10;
    private static final int ENTRY_BYTES = 192;

    /** More than any one definition takes, with the most columns, defaults and indexes, and the longest names. */
    private static final long LARGEST_BYTES = 384 << 10;

    /**
     * @param diskIndex of the commit that changed or dropped the table
     * @param until that commit's version
     * @param surelyThrough a reset moves a change to the end of its epoch. Its first place is known only to be after this one
     */
    private record Former(long diskIndex, int tableId, Version until, long surelyThrough, byte[] definition) {
        byte[] key() {
            return DiskKeys.state(DiskKeys.FORMER)
                    .writeLong(diskIndex)
                    .writeInt(tableId)
                    .toByteArray();
        }

        long bytes() {
            return (long) ENTRY_BYTES + definition.length;
        }

        boolean mayPrecede(Version at) {
            return at.epoch() == until.epoch() && at.position() > surelyThrough && at.position() < Version.END_OF_EPOCH;
        }
    }

    private final Deque<Former> formers = new ArrayDeque<>();
    private long bytes;

    /** Every settled change after this is known. Null while none are kept, and zero until the first commit since is settled. */
    private @Nullable Version knownFrom;

    private Version lastChange = Version.ZERO;

    private boolean throughEras;

    /** Each table's columns are known from here on, or from a later entry in {@link #forgottenChanges}. No era began since. */
    private Version columnsKnownFrom = Version.ZERO;

    /** By a table's id, the last change of its columns whose definition has gone. */
    private final Map<Integer, Version> forgottenChanges = new TreeMap<>();

    boolean areKeptThroughEras() {
        return throughEras;
    }

    /** A history that an era gave up may have given out such a version. */
    boolean mayBeOfAnotherHistory(Version version) {
        return version.compareTo(columnsKnownFrom) < 0;
    }

    /** Whether none can have gone for lack of room, unless others have gone since because they were not needed. */
    boolean hasAlwaysHadRoom() {
        return bytes + LARGEST_BYTES <= MOST_BYTES;
    }

    /** For a cluster that has had no era, and whose first commit is known here. Before that there were no tables. */
    Version notBeforeFirstCommit(Version version) {
        return mayBeOfAnotherHistory(version) ? columnsKnownFrom : version;
    }

    /** @param key what follows its kind */
    void load(ByteSource key, ByteSource value) {
        if (key.hasRemaining()) {
            add(new Former(key.readLong(), key.readInt(), Version.read(value), value.readVarLong(), value.readBytes()));
        } else {
            knownFrom = Version.read(value);
            lastChange = Version.read(value);
            columnsKnownFrom = value.hasRemaining() ? Version.read(value) : knownFrom;
            while (value.remaining() > 1) {
                forgottenChanges.put(value.readVarInt(), Version.read(value));
            }
            throughEras = value.hasRemaining();
        }
    }

    void beginKeeping(boolean alsoThroughEras, WriteBatch effects) {
        if (knownFrom == null || alsoThroughEras) {
            throughEras = alsoThroughEras;
            writeHead(Objects.requireNonNullElse(knownFrom, Version.ZERO), effects);
        }
    }

    /** Returns what takes this object's place. */
    FormerTables inEra(long number, WriteBatch effects) {
        if (throughEras) {
            columnsKnownFrom = new Version(number, 0);
            writeHead(Objects.requireNonNull(knownFrom), effects);
            return this;
        } else if (knownFrom != null) {
            formers.forEach(former -> effects.delete(former.key()));
            effects.delete(DiskKeys.state(DiskKeys.FORMER).toByteArray());
        }
        return new FormerTables();
    }

    void onSettled(Version version, WriteBatch effects) {
        if (Version.ZERO.equals(knownFrom)) {
            columnsKnownFrom = version;
            writeHead(version, effects);
        }
    }

    void onChange(
            long diskIndex,
            Version version,
            long surelyThrough,
            List<Table> changed,
            Schema settled,
            WriteBatch effects) {
        if (knownFrom == null) {
            return;
        }
        for (Table table : Schema.ofOnly(changed).withoutRowData().tables()) {
            ByteSink definition = new ByteSink(table.encodedBytes());
            table.write(definition);
            Former former = new Former(diskIndex, table.id(), version, surelyThrough, definition.toByteArray());
            add(former);
            ByteSink value = new ByteSink();
            version.write(value);
            effects.put(
                    former.key(),
                    value.writeVarLong(surelyThrough)
                            .writeBytes(former.definition)
                            .toByteArray());
        }
        lastChange = version;
        forgetWhile(_ -> bytes > MOST_BYTES, settled, effects);
    }

    /** @param firstOutcome gives the lowest disk index among the outcomes that are left */
    void forgetUnneeded(LongSupplier firstOutcome, Schema settled, WriteBatch effects) {
        long first = formers.isEmpty() ? 0 : firstOutcome.getAsLong();
        if (!formers.isEmpty() && formers.getFirst().diskIndex <= first) {
            forgetWhile(oldest -> oldest.diskIndex <= first, settled, effects);
        }
    }

    private void forgetWhile(Predicate<Former> goes, Schema settled, WriteBatch effects) {
        Version from = Objects.requireNonNull(knownFrom);
        while (!formers.isEmpty() && goes.test(formers.getFirst())) {
            Former oldest = formers.removeFirst();
            bytes -= oldest.bytes();
            from = oldest.until;
            effects.delete(oldest.key());
            Table next =
                    settled.withId(oldest.tableId) == null ? null : firstAfter(oldest.until, oldest.tableId, settled);
            if (next != null && !PastTables.hasSameColumns(Table.read(new ByteSource(oldest.definition)), next)) {
                forgottenChanges.put(oldest.tableId, oldest.until);
            }
        }
        forgottenChanges.keySet().removeIf(id -> settled.withId(id) == null);
        writeHead(from, effects);
    }

    /** The table with its columns as of a settled commit's final version, or null if those are forgotten. */
    @Nullable
    Table ofCommit(Version version, int tableId, Schema settled) {
        if (settled.identities().isUnchangedSince(tableId, version)) {
            return settled.withId(tableId);
        } else if (knownFrom == null
                || mayBeOfAnotherHistory(version)
                || version.compareTo(forgottenChanges.getOrDefault(tableId, columnsKnownFrom)) < 0) {
            return null;
        }
        return firstAfter(version, tableId, settled);
    }

    private @Nullable Table firstAfter(Version version, int tableId, Schema settled) {
        for (Former former : formers) {
            if (former.tableId == tableId && former.until.compareTo(version) > 0) {
                return Table.read(new ByteSource(former.definition));
            }
        }
        return settled.withId(tableId);
    }

    private void add(Former former) {
        formers.add(former);
        bytes += former.bytes();
    }

    private void writeHead(Version from, WriteBatch effects) {
        knownFrom = from;
        ByteSink head = new ByteSink();
        from.write(head);
        lastChange.write(head);
        columnsKnownFrom.write(head);
        forgottenChanges.forEach((id, version) -> version.write(head.writeVarLong(id)));
        if (throughEras) {
            head.writeBoolean(true);
        }
        effects.put(DiskKeys.state(DiskKeys.FORMER).toByteArray(), head.toByteArray());
    }

    /**
     * The tables with the names that they had at this version, or nothing if those are not known for certain.
     *
     * @param epoch all commits of earlier ones are settled
     */
    Optional<List<Table>> at(Version at, List<Integer> tableIds, long epoch, Schema settled) {
        boolean isSettled = at.epoch() < epoch || at.compareTo(lastChange) <= 0;
        if (knownFrom == null || knownFrom.equals(Version.ZERO) || at.compareTo(knownFrom) < 0 || !isSettled) {
            return Optional.empty();
        }
        Set<Integer> wanted = new HashSet<>(tableIds);
        Map<Integer, Table> found = new HashMap<>();
        for (Former former : formers) {
            if (former.until.compareTo(at) > 0 && wanted.remove(former.tableId)) {
                if (former.mayPrecede(at)) {
                    return Optional.empty();
                }
                found.put(former.tableId, Table.read(new ByteSource(former.definition)));
            }
        }
        return Optional.of(tableIds.stream()
                .flatMap(id -> Stream.ofNullable(found.containsKey(id) ? found.get(id) : settled.withId(id)))
                .toList());
    }
}
