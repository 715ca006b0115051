package io.twinlog.node.integrity;

import io.twinlog.cluster.DiskMachine;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.StoredRow;
import io.twinlog.transactions.state.Disputes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Stands between the disk log and the engine's state, and chains a hash over every change to the rows of the table store.
 * The chain is stored with the rows. It begins at the disk log's first mark, so nodes that were upgraded at different times
 * agree on it. It also keeps the {@link Disputes}.
 */
public final class DiskChecksum implements DiskMachine {
    /** Where the chain is in the table store. */
    private static final byte[] KEY = {StoreKeys.ENGINE, 'c'};

    /** The first byte of a mark. The engine's own commands begin with a small number. */
    private static final byte MARK = (byte) 0xFF;

    /** The same for that of a routine comparison. It belongs to feature level 7. */
    private static final byte ROUTINE_MARK = (byte) 0xFE;

    private static final int REMEMBERED_CHANGES = 4096;
    private static final long ODD = 0x9E3779B97F4A7C15L;

    /** Told of the things that a full comparison must know of. */
    interface Listener {
        /** The table store has been given the writes of every earlier entry, and of no later one. */
        void onDiskMark(long verification, boolean routine);

        void onDiskUnloaded();

        void onDiskLoaded();

        void onDisputesChanged();

        boolean mayDiskBeCopied();
    }

    private final DiskMachine engine;

    /** The chain after each recent entry that changed it. Empty until it has begun. */
    private final NavigableMap<Long, Long> history = new TreeMap<>();

    private @Nullable Listener listener;
    private long applied;
    private Disputes disputes = Disputes.NONE;

    public DiskChecksum(DiskMachine engine) {
        this.engine = engine;
    }

    /** @param verification zero for a mark that only begins the chain */
    static byte[] mark(long verification) {
        return new ByteSink().writeByte(MARK).writeLong(verification).toByteArray();
    }

    static byte[] routineMark(long verification) {
        return new ByteSink().writeByte(ROUTINE_MARK).writeLong(verification).toByteArray();
    }

    private static boolean isMark(byte firstByte) {
        return firstByte == MARK || firstByte == ROUTINE_MARK;
    }

    /** Replaces the disputes. */
    static byte[] command(Disputes next) {
        return next.write(new ByteSink().writeRaw(mark(0))).toByteArray();
    }

    Disputes disputes() {
        return disputes;
    }

    @Override
    public boolean mayBeCopied() {
        return listener == null || listener.mayDiskBeCopied();
    }

    @Override
    public List<byte[]> rowsWrittenBy(byte[] command) {
        return isMark(command[0]) ? List.of() : engine.rowsWrittenBy(command);
    }

    @Override
    public long firstHeldBack(List<StoredRow> state) {
        return engine.firstHeldBack(state);
    }

    @Override
    public boolean mayHaveDropped() {
        return engine.mayHaveDropped();
    }

    private void replaceDisputes(Disputes next, WriteBatch effects) {
        if (!next.equals(disputes)) {
            disputes = next;
            if (next.all().isEmpty()) {
                effects.delete(Disputes.KEY);
            } else {
                effects.put(Disputes.KEY, next.write(new ByteSink()).toByteArray());
            }
            if (listener != null) {
                listener.onDisputesChanged();
            }
        }
    }

    void listen(Listener newListener) {
        listener = newListener;
    }

    @Nullable
    ChecksumSample latest() {
        return history.isEmpty() ? null : at(history.lastKey());
    }

    boolean hasApplied(long index) {
        return index <= applied;
    }

    /** Null if this node has not come so far, or does not remember so far back. */
    @Nullable
    ChecksumSample at(long index) {
        Map.Entry<Long, Long> change = history.floorEntry(index);
        return change == null || !hasApplied(index) ? null : new ChecksumSample(Storage.DISK, index, change.getValue());
    }

    @Override
    public void unload() {
        history.clear();
        applied = 0;
        engine.unload();
        if (listener != null) {
            listener.onDiskUnloaded();
        }
    }

    @Override
    public void check(List<StoredRow> state) {
        engine.check(
                state.stream().filter(row -> row.key()[0] == StoreKeys.ENGINE).toList());
    }

    @Override
    public void load(List<StoredRow> state) {
        history.clear();
        applied = 0;
        disputes = Disputes.NONE;
        List<StoredRow> others = new ArrayList<>();
        for (StoredRow row : state) {
            if (Arrays.equals(row.key(), KEY)) {
                ByteSource in = new ByteSource(row.value());
                history.put(in.readVarLong(), in.readLong());
            } else if (Arrays.equals(row.key(), Disputes.KEY)) {
                disputes = Disputes.read(new ByteSource(row.value()));
            } else {
                others.add(row);
            }
        }
        engine.load(others);
        if (listener != null) {
            listener.onDiskLoaded();
        }
    }

    @Override
    public boolean beginsBatch(byte firstByte) {
        return isMark(firstByte);
    }

    @Override
    public void apply(long index, byte[] command, WriteBatch effects) {
        int before = effects.changes().size();
        if (isMark(command[0])) {
            applyMark(index, new ByteSource(command), effects);
        } else {
            engine.apply(index, command, effects);
        }
        extend(index, effects, before);
    }

    @Override
    public void reset(long index, long epoch, WriteBatch effects) {
        int before = effects.changes().size();
        engine.reset(index, epoch, effects);
        replaceDisputes(disputes.onDisk(), effects);
        extend(index, effects, before);
    }

    @Override
    public void beginEra(long index, long number, WriteBatch effects) {
        engine.beginEra(index, number, effects);
    }

    @Override
    public long lowestEpoch(long clusterId) {
        return engine.lowestEpoch(clusterId);
    }

    @Override
    public boolean hasUnsettledCommits() {
        return engine.hasUnsettledCommits();
    }

    @Override
    public long sharedId(long clusterId) {
        return engine.sharedId(clusterId);
    }

    @Override
    public void survive(List<StoredRow> state, long index, WriteBatch effects) {
        engine.survive(state, index, effects);
    }

    @Override
    public void written(long index) {
        applied = Math.max(applied, index);
        engine.written(index);
    }

    private void applyMark(long index, ByteSource mark, WriteBatch effects) {
        boolean routine = (byte) mark.readByte() == ROUTINE_MARK;
        long verification = mark.readLong();
        if (mark.hasRemaining()) {
            replaceDisputes(Disputes.read(mark), effects);
        }
        if (history.isEmpty()) {
            store(index, 0, effects);
        }
        if (verification != 0 && listener != null) {
            listener.onDiskMark(verification, routine);
        }
    }

    private void extend(long index, WriteBatch effects, int firstChange) {
        applied = index;
        if (history.isEmpty()) {
            return;
        }
        long before = history.lastEntry().getValue();
        long chain = before;
        for (WriteBatch.Change change :
                effects.changes().subList(firstChange, effects.changes().size())) {
            chain = switch (change) {
                case WriteBatch.Put put -> link(chain, 1, put.key(), put.value());
                case WriteBatch.Delete delete -> link(chain, 2, delete.key(), delete.key());
                case WriteBatch.DeleteRange range -> link(chain, 3, range.from(), range.to());
            };
        }
        if (chain != before) {
            store(index, chain, effects);
        }
    }

    private static long link(long chain, int kind, byte[] key, byte[] rest) {
        return key[0] == StoreKeys.ROWS ? chain * ODD + kind + RowDigest.hash(key, rest) : chain;
    }

    private void store(long index, long chain, WriteBatch effects) {
        history.put(index, chain);
        if (history.size() > REMEMBERED_CHANGES) {
            history.pollFirstEntry();
        }
        effects.put(KEY, new ByteSink().writeVarLong(index).writeLong(chain).toByteArray());
    }
}
