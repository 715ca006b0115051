package io.twinlog.transactions.state;

import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Schema;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.SlicedScan;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.state.CopyRun.Range;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a streamed copy of the memory state. Each shows some rows as of one log entry, and the joiner applies
 * the entries between two parts in between. Row images overwrite, so a write to a row that has not come yet is harmless.
 */
public final class MemoryCopy {
    // The bits of a part's first byte.
    private static final int FIRST = 1;

    /** Each row is followed by the ids of the indexes whose builds have yet to give it an entry. */
    private static final int LISTS_LACKED_ENTRIES = 2;

    /** The first part tells how many rows each table has, so that the joiner's indexes can grow ahead of them. */
    private static final int TELLS_SIZES = 4;

    private record Size(int tableId, long rows) {}

    private final MemoryState state;
    private final boolean first;
    private final List<Size> sizes;

    private final boolean listsLackedEntries;
    private final List<CopyRun> runs = new ArrayList<>();

    /**
     * Plans a part, whose runs must be read before anybody writes. Indexes are left out, because the joiner derives them from
     * the rows. It must not derive more than the builds have made so far, for which there may be no room.
     */
    MemoryCopy(MemoryState state, byte[] cursor, int runBytes, int mostRuns) {
        this.state = state;
        this.listsLackedEntries = buildsMemoryIndex(state.schema());
        this.first = cursor.length == 0;
        this.sizes = first && state.hasReached(FeatureLevel.RELEASE_0_8)
                ? copiedTables(state).stream()
                        .map(id -> new Size(id, state.tables().table(id).rowCount()))
                        .toList()
                : List.of();
        ByteSource in = new ByteSource(cursor);
        long place = first ? 0 : in.readVarLong();
        byte[] after = first ? null : in.readBytes();
        int stripe = in.hasRemaining() ? in.readByte() : 0;
        int stripes = in.hasRemaining() ? in.readByte() : 1;
        List<Range> left = rangesFrom((int) place, (int) (place >>> Integer.SIZE) - 1, after);
        // The last run goes on until it is full. The others take as many steps as will probably nearly fill them.
        while (runs.size() < mostRuns - 1 && !left.isEmpty()) {
            Range range = left.getFirst();
            long steps = stripes * (runBytes / Math.max(1, range.table().usedBytes() / range.endStep()));
            if (!range.table().isHashed() || steps == 0 || steps >= range.endStep() - range.firstStep()) {
                break;
            }
            int end = range.firstStep() + (int) steps;
            runs.add(new CopyRun(List.of(range.between(range.firstStep(), end)), stripe, stripes, 3 * runBytes / 2));
            left.set(0, range.between(end, range.endStep()));
        }
        runs.add(new CopyRun(left, stripe, stripes, runBytes));
    }

    private List<Range> rangesFrom(int fromTable, int sliceBits, byte @Nullable [] after) {
        List<Range> ranges = new ArrayList<>();
        for (int id : copiedTables(state)) {
            MemoryTable table = state.tables().table(id);
            if (id == fromTable && after != null) {
                SlicedScan scan = new SlicedScan(sliceBits);
                ranges.add(new Range(id, table, scan, scan.stepOf(table, after), scan.steps(), after));
            } else if (id >= fromTable) {
                SlicedScan scan = SlicedScan.fitting(table);
                ranges.add(new Range(id, table, scan, 0, scan.steps(), null));
            }
        }
        return ranges;
    }

    private static List<Integer> copiedTables(MemoryState state) {
        Set<TableRef> live = new HashSet<>(TableRef.allOf(state.schema()));
        return state.tables().ids().stream()
                .filter(id -> id < Schema.FIRST_TABLE_ID || live.contains(new TableRef(id, false)))
                .filter(id -> !state.tables().table(id).isIndex())
                .toList();
    }

    private static boolean buildsMemoryIndex(Schema schema) {
        return schema.tables().stream()
                .filter(table -> !TableRef.of(table).onDisk())
                .flatMap(table -> table.indexes().stream())
                .anyMatch(index -> index.state() == Index.State.BUILDING);
    }

    List<CopyRun> runs() {
        return runs;
    }

    /** Whether it tells more than its runs read, and so must be ended before the loop goes on. */
    boolean needsSafepoint() {
        return first || listsLackedEntries;
    }

    /** Call this at the same safepoint as the runs were read at. */
    void listLackedEntries() {
        for (CopyRun run : listsLackedEntries ? usableRuns() : List.<CopyRun>of()) {
            ByteSink rows = run.rows();
            Writes row = new Writes(new ByteSource(rows.toByteArray()));
            rows.truncate(0);
            while (row.next()) {
                rows.writeVarLong(row.tableId())
                        .writeBytes(row.array(), row.keyOffset(), row.keyLength())
                        .writeBytes(row.array(), row.valueOffset(), row.valueLength())
                        .writeList(state.tables().lackedEntries(row), (id, out) -> out.writeVarLong(id));
            }
        }
    }

    /** A run that was full before its end leaves a gap, so the part ends there. */
    private List<CopyRun> usableRuns() {
        int last = 0;
        while (last < runs.size() - 1 && runs.get(last).next() == null) {
            last++;
        }
        return runs.subList(0, last + 1);
    }

    /** The cursor of the next part, or null after the last. */
    public byte @Nullable [] next() {
        return usableRuns().getLast().next();
    }

    /** Call this once what was read is committed. For the first part, nothing else may be. */
    public byte[] content() {
        ByteSink out = new ByteSink()
                .writeByte((first ? FIRST : 0)
                        | (listsLackedEntries ? LISTS_LACKED_ENTRIES : 0)
                        | (sizes.isEmpty() ? 0 : TELLS_SIZES));
        if (first) {
            state.committed().write(out.writeVarLong(state.registration()).writeString(state.registeredNode()));
            state.outcomes().write(out);
        }
        if (!sizes.isEmpty()) {
            out.writeList(sizes, (size, to) -> to.writeVarLong(size.tableId).writeVarLong(size.rows));
        }
        List<ByteSink> pieces = usableRuns().stream().map(CopyRun::rows).toList();
        ByteBuffer content = ByteBuffer.allocate(
                out.size() + pieces.stream().mapToInt(ByteSink::size).sum());
        content.put(out.array(), 0, out.size());
        pieces.forEach(rows -> content.put(rows.array(), 0, rows.size()));
        return content.array();
    }

    /** Call this after the last part. A table that shrinks later must not grow back to its size of now. */
    public static void end(MemoryState state, ApplyBacklog backlog) {
        backlog.finishAll();
        copiedTables(state).forEach(id -> state.tables().table(id).expect(0));
    }

    public static void install(Safepoint safepoint, MemoryState state, ApplyBacklog backlog, byte[] content) {
        ByteSource in = new ByteSource(content);
        int bits = in.readByte();
        if ((bits & FIRST) != 0) {
            state.register(in.readVarLong(), in.readString());
            state.startAt(safepoint.stopWorkers(), LogWatermark.read(in));
            state.outcomes().read(in);
        }
        if ((bits & TELLS_SIZES) != 0) {
            for (Size size : in.readList(from -> new Size(from.readVarInt(), from.readVarLong()))) {
                Optional.ofNullable(state.tables().find(size.tableId)).ifPresent(table -> table.expect(size.rows));
            }
        }
        if ((bits & LISTS_LACKED_ENTRIES) == 0) {
            backlog.addRows(new Writes(in));
            return;
        }
        // Appliers keep no order between a row and an entry that a build makes for it, so these rows go in between
        // rounds.
        backlog.finishAll();
        while (in.hasRemaining()) {
            state.tables()
                    .putLacking(
                            safepoint.stopWorkers(),
                            in.readVarInt(),
                            in.readBytes(),
                            in.readBytes(),
                            in.readList(ByteSource::readVarInt));
        }
    }
}
