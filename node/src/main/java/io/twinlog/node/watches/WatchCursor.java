package io.twinlog.node.watches;

import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.MemoryEntry;
import io.twinlog.transactions.state.OldRows;
import io.twinlog.transactions.state.Outcomes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Watches that are at the same place in the log, so that each entry is read once for them all. It gathers each group's
 * changes into batches until it is flushed. Batches that go together wake a listener only once.
 */
final class WatchCursor {
    private static final long MOST_HELD_BYTES = 1 << 20;

    /** Either call may take watches from the cursor. */
    interface Output {
        /** @param through the end of the last entry that the changes come from */
        void send(List<WatchStream> watches, List<Reply.Change> changes, Version through);

        void end(WatchStream watch, Reply.WatchEnd why);

        void endAsDropped(WatchStream watch, long position);

        /** The watch has left its cursor, and may go on once the commit with this disk index is settled. */
        void holdUntilSettled(WatchStream watch, long diskIndex);

        /** The watch has left its cursor, and must read the last entry again. */
        void defer(WatchStream watch);
    }

    private static final class Batch {
        final List<Reply.Change> changes = new ArrayList<>();
        long bytes;
        Version through = Version.ZERO;
    }

    private final Output output;
    private final Supplier<Outcomes> outcomes;
    private final int fewestToHoldFor;
    private final WatchIndex audience = new WatchIndex();
    private final Map<WatchGroup, List<Batch>> held = new LinkedHashMap<>();
    private long heldBytes;

    /** @param fewestToHoldFor a smaller group of watches is sent its changes at once */
    WatchCursor(Output output, Supplier<Outcomes> outcomes, int fewestToHoldFor) {
        this.outcomes = outcomes;
        this.output = output;
        this.fewestToHoldFor = fewestToHoldFor;
    }

    boolean isEmpty() {
        return audience.isEmpty();
    }

    boolean holdsChanges() {
        return !held.isEmpty();
    }

    /** A copy. */
    List<WatchStream> watches() {
        return audience.all();
    }

    /** The watch must need nothing from before the next entry. */
    void add(WatchStream watch) {
        audience.add(watch);
        watch.cursor = this;
    }

    void remove(WatchStream watch) {
        audience.remove(watch);
        watch.cursor = null;
    }

    /** Returns how often it gave a change to a group, which is a measure of its work. */
    int read(ByteBuffer entry, Supplier<OldRows> oldRows, Version end) {
        WatchIndex.News news = audience.read(entry, oldRows);
        if (!news.deferred.isEmpty()) {
            long before = new MemoryEntry(entry).position();
            news.deferred.forEach(group -> leave(group, before, end.position(), output::defer));
        }
        if (!news.changes.isEmpty() && outcomes.get().hasUnsettledChain()) {
            holdWatchesOfChains(new MemoryEntry(entry), news.changes);
        }
        news.invalidated.forEach(this::endInvalidated);
        // A batch has one set of column names, so it does not span a change of the schema.
        boolean alters = !news.alterations.isEmpty();
        if (alters) {
            flush();
            news.alterations.forEach(this::endOnceDraft);
        }
        news.changes.forEach((group, changes) -> gather(group, changes, end));
        if (alters || heldBytes > MOST_HELD_BYTES) {
            flush();
        }
        news.alterations.forEach(this::endDropped);
        return news.shares;
    }

    /** Takes out the watches that the entry has a change for which a reset could still move. They stay before the entry. */
    private void holdWatchesOfChains(MemoryEntry record, Map<WatchGroup, List<Reply.Change>> changes) {
        long before = record.position();
        Map<Long, Long> unsettled = new HashMap<>();
        while (record.next()) {
            if (record.isChained() && record.diskIndex() > outcomes.get().settledThrough()) {
                unsettled.put(record.position(), record.diskIndex());
            }
        }
        if (!unsettled.isEmpty()) {
            changes.forEach((group, all) -> all.reversed().stream()
                    .map(Reply.Change::position)
                    .filter(unsettled::containsKey)
                    .findFirst()
                    .ifPresent(last -> leave(
                            group,
                            before,
                            last,
                            watch -> output.holdUntilSettled(watch, Objects.requireNonNull(unsettled.get(last))))));
        }
    }

    /** Takes out the watches that are before this position, and leaves them before the entry. */
    private void leave(WatchGroup group, long before, long position, Consumer<WatchStream> then) {
        if (held.containsKey(group)) {
            send(group);
        }
        for (WatchStream watch : List.copyOf(group.watches)) {
            if (watch.position < position) {
                remove(watch);
                watch.position = Math.max(watch.position, before);
                then.accept(watch);
            }
        }
    }

    private void gather(WatchGroup group, List<Reply.Change> changes, Version through) {
        long bytes = Reply.Changes.heapBytes(changes);
        List<Batch> batches = held.computeIfAbsent(group, _ -> new ArrayList<>(1));
        if (batches.isEmpty() || batches.getLast().bytes + bytes > Reply.Changes.SMALL_BYTES) {
            batches.add(new Batch());
        }
        Batch batch = batches.getLast();
        batch.changes.addAll(changes);
        batch.bytes += bytes;
        batch.through = through;
        heldBytes += bytes;
        if (group.watches.size() < fewestToHoldFor) {
            send(group);
        }
    }

    /** Sends every batch, and returns how many watches they were for. */
    int flush() {
        int watches = 0;
        for (WatchGroup group : List.copyOf(held.keySet())) {
            watches += group.watches.size();
            send(group);
        }
        return watches;
    }

    private void send(WatchGroup group) {
        for (Batch batch : Objects.requireNonNull(held.remove(group))) {
            heldBytes -= batch.bytes;
            if (!group.watches.isEmpty()) {
                output.send(List.copyOf(group.watches), batch.changes, batch.through);
            }
        }
    }

    /** It comes before the entry's changes, which would let a client resume beyond it on another node. */
    private void endInvalidated(Storage storage, long position) {
        flush();
        for (WatchStream watch : watches()) {
            if (watch.table.definition().storage() == storage && position > watch.position) {
                output.end(watch, Reply.WatchEnd.GAP);
            }
        }
    }

    /** A table that was a draft appears with rows, and the watch may have begun after some were written. */
    private void endOnceDraft(WatchIndex.Alteration alteration) {
        if (alteration.finishedDraft() == 0) {
            return;
        }
        for (WatchStream watch : watches()) {
            if (watch.table.id() == alteration.finishedDraft()
                    && !watch.table.name().equals(alteration.droppedTable())
                    && alteration.position() > watch.position) {
                output.end(watch, Reply.WatchEnd.GAP);
            }
        }
    }

    private void endDropped(WatchIndex.Alteration alteration) {
        if (alteration.droppedTable().isEmpty()) {
            return;
        }
        for (WatchStream watch : watches()) {
            if (watch.table.name().equals(alteration.droppedTable()) && alteration.position() > watch.position) {
                output.endAsDropped(watch, alteration.position());
            }
        }
    }
}
