package io.twinlog.core.engine;

import io.twinlog.core.cluster.MemoryMachine.CopyPart;
import io.twinlog.core.manager.EngineContext;
import io.twinlog.core.manager.LockManager;
import io.twinlog.core.memory.MemoryStore;
import io.twinlog.core.state.MemoryCopy;
import io.twinlog.core.state.MemoryState;
import io.twinlog.core.watches.Watches;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Builds the memory state from committed entries and copies, and tells watches and clients what has changed. */
final class Applier implements AutoCloseable {
    private final Links links;
    private final Watches watches;
    private final ByteSink undo = new ByteSink();
    /** The tables of earlier epochs, which are given back a little in each pass. */
    private final Deque<MemoryStore> retired = new ArrayDeque<>();

    private EngineContext context;
    private long appliedIndex;
    private boolean copying;
    private long schemaRevisionSent;

    Applier(EngineContext context, Links links, Watches watches) {
        this.context = context;
        this.links = links;
        this.watches = watches;
    }

    /** It is a new one after each {@link #clear}. */
    EngineContext context() {
        return context;
    }

    MemoryState memory() {
        return context.memory();
    }

    long appliedIndex() {
        return appliedIndex;
    }

    /** Whether the tables are no half-made copy, and a lock manager has registered in them. */
    boolean isWhole() {
        return !copying && memory().registration() != 0;
    }

    /** @param manager this node's, if it has one: it made the entry, and its tables hold the rows already */
    void apply(long index, byte[] entry, @Nullable LockManager manager) {
        appliedIndex = index;
        if (manager != null) {
            manager.onCommitted(index, this::onCommitted);
            return;
        }
        undo.clear();
        if (memory().apply(entry, undo) && !copying) {
            onCommitted(index, entry, undo.array(), undo.size());
        }
    }

    private void onCommitted(long index, byte[] entry, byte[] oldRows, int oldRowsLength) {
        announceSchema();
        watches.onApplied(
                index, entry, oldRows, oldRowsLength, memory().committed().position());
    }

    private void announceSchema() {
        Schema schema = memory().committed().schema();
        if (schema.revision() != schemaRevisionSent) {
            schemaRevisionSent = schema.revision();
            links.sendAll(schema);
        }
    }

    void clear(long epoch, long hashSeed) {
        retired.add(memory().tables().store());
        context = context.with(new MemoryState(epoch, hashSeed, context.diskRows()));
        appliedIndex = 0;
        copying = false;
        // A client that connects before the tables are back is given no schema, so it must be announced again.
        schemaRevisionSent = 0;
        watches.restartAt(new Version(epoch, 0));
    }

    /** @param manager this node's, if it has one: a part read from its tail goes only once that is committed */
    void readCopy(byte[] cursor, Consumer<CopyPart> done, @Nullable LockManager manager) {
        Supplier<Runnable> reader = () -> {
            MemoryCopy copy =
                    new MemoryCopy(memory(), cursor, context.settings().copyPartBytes());
            return () -> done.accept(new CopyPart(appliedIndex, copy.content(), copy.next()));
        };
        if (manager == null) {
            reader.get().run();
        } else {
            manager.atTail(reader);
        }
    }

    void installCopy(CopyPart part) {
        MemoryCopy.install(memory(), part.content());
        appliedIndex = part.index();
        copying = part.next() != null;
        if (!copying) {
            watches.restartAt(new Version(memory().epoch(), memory().position()));
            announceSchema();
        }
    }

    /** Does a little of the tables' upkeep. Returns whether there is more. */
    boolean maintain() {
        if (!retired.isEmpty() && !retired.getFirst().releaseSome()) {
            retired.removeFirst().close();
        }
        return memory().tables().store().maintain() || !retired.isEmpty();
    }

    @Override
    public void close() {
        retired.forEach(MemoryStore::close);
        memory().tables().store().close();
    }
}
