package io.twinlog.node.watches;

import io.twinlog.protocol.KeptResults;
import io.twinlog.protocol.Redaction;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.ReplyCodec;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.PastTables;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Turns a batch of changes into replies. It is redacted and encoded once, and each connection gets one copy. */
final class Delivery {
    private static final int MOST_SHOWN_TABLES = 32;

    private record Shown(Table latest, Table table) {}

    /**
     * What the watches that share a reply have in common.
     *
     * @param skipped how many of the changes came before their start
     * @param only the watch, if the batch is for no other
     */
    private record Address(
            ClientConnection connection,
            int skipped,
            @Nullable WatchStream only) {}

    private final Map<Table, Shown> shownTables = new HashMap<>();
    private final Supplier<MemoryState> memory;
    private final Consumer<WatchStream> onCongested;

    /** @param onCongested gets each watch that was not sent its changes, with its position just before them */
    Delivery(Supplier<MemoryState> memory, Consumer<WatchStream> onCongested) {
        this.memory = memory;
        this.onCongested = onCongested;
    }

    /** The watches are of one table, and neither list is empty. */
    void send(List<WatchStream> watches, List<Reply.Change> batch, Version through) {
        Table watched = watches.getFirst().table;
        long last = batch.getLast().position();
        Table latest = Objects.requireNonNullElseGet(
                schema().withId(watched.id()),
                () -> Objects.requireNonNullElse(past().droppedAfter(last, watched.name()), watched));
        Table shown = shown(Objects.requireNonNullElse(past().at(last, latest.id()), latest), latest);
        // Redaction copies the rows, so it is left until a connection has room for them.
        List<Reply.Change> changes = new ArrayList<>(0);
        Map<Integer, byte[]> encodings = new HashMap<>();
        address(watches, batch).forEach((to, sharers) -> {
            List<Long> sequences = new ArrayList<>();
            for (WatchStream watch : sharers) {
                if (to.connection.congested()) {
                    watch.position = batch.get(to.skipped).position() - 1;
                    onCongested.accept(watch);
                } else {
                    name(watch, shown);
                    watch.noteSent(through.position());
                    sequences.add(watch.sequence);
                }
            }
            if (sequences.isEmpty()) {
                return;
            } else if (changes.isEmpty()) {
                changes.addAll(redacted(batch, latest, schema()));
            }
            List<Reply.Change> fresh = changes.subList(to.skipped, changes.size());
            if (to.only != null) {
                to.connection.send(new Reply.Changes(to.only.sequence, watched.id(), fresh, through));
            } else {
                byte[] encoded = encodings.computeIfAbsent(to.skipped, _ -> ReplyCodec.encodeChanges(fresh));
                to.connection.send(new Reply.SharedChanges(sequences, watched.id(), encoded, through));
            }
        });
    }

    /** A batch for one watch is left for its worker to encode, which spares the loop. */
    private static Map<Address, List<WatchStream>> address(List<WatchStream> watches, List<Reply.Change> changes) {
        Map<Address, List<WatchStream>> addresses = new LinkedHashMap<>();
        for (WatchStream watch : watches) {
            int skipped = countThrough(changes, watch.position);
            if (skipped < changes.size()) {
                Address address = new Address(watch.connection, skipped, watches.size() > 1 ? null : watch);
                addresses.computeIfAbsent(address, _ -> new ArrayList<>()).add(watch);
            }
        }
        return addresses;
    }

    /** How many of the changes are at this position or before it. */
    private static int countThrough(List<Reply.Change> changes, long position) {
        int low = 0;
        for (int high = changes.getFirst().position() > position ? 0 : changes.size(); low < high; ) {
            int middle = (low + high) >>> 1;
            if (changes.get(middle).position() <= position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    private static void name(WatchStream watch, Table shown) {
        if (!shown.equals(watch.told)) {
            watch.told = shown;
            watch.connection.send(new Reply.WatchedTable(watch.sequence, shown));
        }
    }

    private Schema schema() {
        return memory.get().committed().schema();
    }

    private PastTables past() {
        return memory.get().pastTables();
    }

    /** The table with the names of the changes' time, and without the columns that are blank in them. Its watches share it. */
    private Table shown(Table then, Table latest) {
        Shown known = shownTables.get(then);
        if (known == null || !known.latest.equals(latest)) {
            known = new Shown(latest, asShown(then, latest));
            if (shownTables.size() == MOST_SHOWN_TABLES) {
                shownTables.clear();
            }
            shownTables.put(then, known);
        }
        return known.table;
    }

    static Table asShown(Table then, Table latest) {
        return Schema.ofOnly(List.of(KeptResults.lessDropped(then, latest)))
                .withoutRowData()
                .tables()
                .getFirst();
    }

    /** A watch has no use for kept results, so it gets none. */
    static List<Reply.Change> redacted(List<Reply.Change> changes, Table table, Schema schema) {
        if (!Redaction.isNeededFor(table)) {
            return changes;
        }
        return changes.stream()
                .map(change -> new Reply.Change(
                        change.position(),
                        change.key(),
                        redacted(change.oldValue(), table, schema),
                        redacted(change.newValue(), table, schema),
                        change.cause(),
                        change.timeMillis(),
                        change.diskIndex()))
                .toList();
    }

    private static byte @Nullable [] redacted(byte @Nullable [] value, Table table, Schema schema) {
        return value == null ? null : Redaction.apply(table, value, schema, _ -> false);
    }
}
