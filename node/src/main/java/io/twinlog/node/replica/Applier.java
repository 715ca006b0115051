package io.twinlog.node.replica;

import io.twinlog.cluster.MemoryMachine.CopyPart;
import io.twinlog.node.leader.EngineContext;
import io.twinlog.node.watches.WatchService;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import io.twinlog.storage.memory.MemoryStore;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.state.ApplyBacklog;
import io.twinlog.transactions.state.CopyReaders;
import io.twinlog.transactions.state.MemoryCopy;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.MemoryTables;
import io.twinlog.transactions.state.OldRows;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/** Builds the memory state from committed entries and copies, and tells watches and clients what has changed. */
final class Applier implements ApplyBacklog.Listener, AutoCloseable {

    private final Consumer<Schema> onSchema;
    private final WatchService watches;
    private final BulkDeleteDetector bulkDeletes;
    private final Consumer<byte[]> onMark;
    /** The tables of earlier epochs, which are given back a little in each pass. */
    private final Deque<MemoryTables> retired = new ArrayDeque<>();

    private EngineContext context;
    private ApplyBacklog backlog;
    private CopyReaders copyReaders;
    private long appliedIndex;
    private boolean copying;

    Applier(EngineContext context, Consumer<Schema> onSchema, Consumer<byte[]> onMark, WatchService watches) {
        this.context = context;
        this.onSchema = onSchema;
        this.onMark = onMark;
        this.watches = watches;
        this.bulkDeletes = new BulkDeleteDetector(context.clock().nowNanos());
        this.backlog = newBacklog();
        this.copyReaders = newCopyReaders();
    }

    private CopyReaders newCopyReaders() {
        return new CopyReaders(
                memory(),
                context.safepoint(),
                context.threads(),
                context.settings().copyPartBytes());
    }

    private ApplyBacklog newBacklog() {
        return new ApplyBacklog(
                memory(),
                context.safepoint(),
                context.threads(),
                context.clock(),
                context.settings().batchBytes(),
                this);
    }

    /** There is a new backlog after each {@link #clear}. */
    ApplyBacklog backlog() {
        return backlog;
    }

    /** There is a new backlog after each {@link #clear}. */
    EngineContext context() {
        return context;
    }

    MemoryState memory() {
        return context.memory();
    }

    /**
     * The index of the last entry that was taken. That entry may still be in the {@link #backlog}, unless it registered
     * a lock manager.
     */
    long appliedIndex() {
        return appliedIndex;
    }

    boolean isCopying() {
        return copying;
    }

    /** What the tables have taken from the system, with those of earlier epochs. */
    long reservedBytes() {
        long bytes = memory().tables().store().reservedBytes();
        return retired.isEmpty()
                ? bytes
                : bytes
                        + retired.stream()
                                .mapToLong(tables -> tables.store().reservedBytes())
                                .sum();
    }

    /** Whether the tables are no half-made copy, and a lock manager has registered in them. */
    boolean isWhole() {
        return !copying && memory().registration() != 0;
    }

    void apply(long index, ByteBuffer entry, Role role) {
        appliedIndex = index;
        if (role instanceof Role.Leading leading) {
            // This node made the entry, so its tables hold the rows already.
            leading.manager().onCommitted(index, this::onCommitted);
            return;
        }
        backlog.add(index, entry);
        if (!copying) {
            announceSchema();
        }
    }

    private void onCommitted(long index, ByteBuffer entry, byte[] oldRows, int oldRowsLength) {
        onApplied(
                index,
                entry,
                OldRows.of(new ByteSource(oldRows, 0, oldRowsLength)),
                memory().committed().position(),
                memory().committed().publishedDiskIndex());
    }

    @Override
    public void onApplied(long index, ByteBuffer entry, OldRows oldRows, long lastPosition, long publishedDiskIndex) {
        if (!copying) {
            announceSchema();
            watches.onApplied(index, entry, oldRows, lastPosition, publishedDiskIndex);
        }
    }

    @Override
    public void onMark(byte[] mark) {
        if (!copying) {
            onMark.accept(mark);
        }
    }

    private void announceSchema() {
        onSchema.accept(memory().committed().schema());
    }

    void clear(HistoryId history, long hashSeed) {
        retired.add(memory().tables());
        MemoryState empty = new MemoryState(context.safepoint(), history, hashSeed, context.diskRows());
        memory().credentialChanges().passListenerTo(empty.credentialChanges());
        context = context.with(empty);
        backlog = newBacklog();
        copyReaders = newCopyReaders();
        appliedIndex = 0;
        copying = false;

        watches.restartAt(new Version(history.epoch(), 0));
    }

    /** A part that is read from a lock manager's tail goes only once that is committed. */
    void readCopy(byte[] cursor, Consumer<CopyPart> done, Role role) {
        if (role instanceof Role.Leading leading) {
            leading.manager().atTail(() -> {
                MemoryCopy copy = copyReaders.readNow(cursor);
                return () -> done.accept(new CopyPart(appliedIndex, copy.content(), copy.next()));
            });
        } else {
            backlog.finishAll();
            long index = appliedIndex;
            copyReaders.readBesideWorkers(
                    cursor, copy -> done.accept(new CopyPart(index, copy.content(), copy.next())));
        }
    }

    void installCopy(CopyPart part) {
        copying = true;
        MemoryCopy.install(context.safepoint(), memory(), backlog, part.content());
        appliedIndex = part.index();
        if (part.next() == null) {
            MemoryCopy.end(memory(), backlog);
            copying = false;
            watches.restartAt(new Version(
                    memory().epoch(), memory().position(), memory().tail().publishedDiskIndex()));
            announceSchema();
        }
    }

    void packTables() {
        backlog.finishAll();
        storeOf(memory().tables()).pack();
    }

    /** Does a little of the tables' upkeep. Returns whether there is more that can be done at once. */
    boolean maintain() {
        if (context.safepoint().isLent()) {
            return false;
        }
        if (!retired.isEmpty() && !storeOf(retired.getFirst()).releaseSome()) {
            storeOf(retired.removeFirst()).close();
        }
        MemoryTables tables = memory().tables();
        return (tables.store().needsMaintenance() && maintain(tables)) || !retired.isEmpty();
    }

    private boolean maintain(MemoryTables tables) {
        if (bulkDeletes.isFast(tables.store(), context.clock().nowNanos())) {
            return false;
        }
        MemoryStore store = storeOf(tables);
        long usedBefore = store.usedBytes();
        boolean more = store.maintain();
        bulkDeletes.disregard(usedBefore - store.usedBytes());
        return more;
    }

    private MemoryStore storeOf(MemoryTables tables) {
        return tables.store(context.safepoint().stopWorkers());
    }

    /** The workers' threads must have ended. */
    @Override
    public void close() {
        Safepoint.Stopped stopped = context.safepoint().stopForGood();
        retired.forEach(tables -> tables.store(stopped).close());
        memory().tables().store(stopped).close();
    }
}
