package io.twinlog.node.watches;

import io.twinlog.ports.Coverage;
import io.twinlog.protocol.Reply;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.state.MemoryEntry;
import io.twinlog.transactions.state.OldRows;
import io.twinlog.transactions.state.Outcomes;
import io.twinlog.transactions.state.PastTables;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Brings lagging watches up to date. However many there are, only two scans read the history, and each takes along every
 * watch whose place it passes. One goes round the places in order, so that none waits for ever. The other always starts from
 * the newest, so that a watch which is a moment behind does not wait for one that is far behind.
 */
final class CatchUp {
    private static final long CONGESTED_RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    private static final int BYTES_PER_PASS = 512 << 10;
    /** What finding a record costs, beside reading it. */
    private static final long RECORD_BYTES = 256;
    /** What giving a change to one group of watches costs. */
    private static final long SHARE_BYTES = 16;
    /** A pass also reads this many times what was applied since the last, so that each scan gains on the busiest log. */
    private static final int GAIN = 4;

    private final ChangeHistory history;
    private final Supplier<PastTables> past;
    private final Supplier<Outcomes> outcomes;
    private final WatchCursor.Output output;
    private final Consumer<WatchStream> onCurrent;
    private final NavigableMap<Long, Set<WatchStream>> waiting = new TreeMap<>();
    private final Map<ClientConnection, Set<WatchStream>> congested = new LinkedHashMap<>();
    private final List<Scan> scans;

    private int turn;
    private long appliedBytes;
    private long bytesLeft;
    private long retryNanos = Long.MIN_VALUE;

    CatchUp(
            ChangeHistory history,
            Supplier<PastTables> past,
            Supplier<Outcomes> outcomes,
            WatchCursor.Output output,
            Consumer<WatchStream> onCurrent) {
        this.history = history;
        this.past = past;
        this.outcomes = outcomes;
        this.output = output;
        this.onCurrent = onCurrent;
        scans = List.of(
                new Scan(last -> Objects.requireNonNullElse(waiting.ceilingKey(last), waiting.firstKey())),
                new Scan(_ -> waiting.lastKey()));
    }

    /** The watch has no cursor, and this node has applied more than its position. */
    void add(WatchStream watch) {
        if (watch.connection.congested()) {
            put(congested, watch.connection, watch);
        } else {
            put(waiting, watch.position, watch);
        }
    }

    /** For a watch that has no cursor. */
    void remove(WatchStream watch) {
        remove(congested, watch.connection, watch);
        remove(waiting, watch.position, watch);
    }

    private static <K> void remove(Map<K, Set<WatchStream>> sets, K key, WatchStream watch) {
        sets.computeIfPresent(key, (_, set) -> set.remove(watch) && set.isEmpty() ? null : set);
    }

    private static <K> void put(Map<K, Set<WatchStream>> sets, K key, WatchStream watch) {
        sets.computeIfAbsent(key, _ -> LinkedHashSet.newLinkedHashSet(1)).add(watch);
    }

    void onApplied(ByteBuffer entry, OldRows oldRows) {
        if (hasWork()) {
            appliedBytes += RECORD_BYTES + entry.remaining() + oldRows.bytes();
        }
    }

    void poll(long nowNanos) {
        if (nowNanos >= retryNanos) {
            retryNanos = nowNanos + CONGESTED_RETRY_NANOS;
            for (ClientConnection connection : List.copyOf(congested.keySet())) {
                if (!connection.congested()) {
                    Objects.requireNonNull(congested.remove(connection)).forEach(this::add);
                }
            }
        }
        if (hasWork()) {
            bytesLeft = BYTES_PER_PASS + GAIN * appliedBytes;
            do {
                turn = (turn + 1) % scans.size();
            } while (!scans.get(turn).hasWork());
            scans.get(turn).run();
        }
        appliedBytes = 0;
    }

    /** The nanoseconds until {@link #poll} has more to do. */
    long waitNanos(long nowNanos) {
        if (hasWork()) {
            return 0;
        }
        return congested.isEmpty() ? Long.MAX_VALUE : Math.max(retryNanos, nowNanos) - nowNanos;
    }

    private boolean hasWork() {
        return scans.getFirst().hasWork() || scans.getLast().hasWork();
    }

    private final class Scan {
        private final WatchCursor cursor = new WatchCursor(output, outcomes, 1);
        /** From where it last stopped, gives the position of a waiting watch. */
        private final LongUnaryOperator nextStart;

        private long position;
        private long nextRecord;

        Scan(LongUnaryOperator nextStart) {
            this.nextStart = nextStart;
        }

        boolean hasWork() {
            return !cursor.isEmpty() || !waiting.isEmpty();
        }

        void run() {
            if (!past.get().reaches(position)) {
                cursor.watches().forEach(this::endIfNamesAreForgotten);
            }
            while (bytesLeft > 0 && hasWork()) {
                if (cursor.isEmpty()) {
                    position = nextStart.applyAsLong(position);
                    nextRecord = history.firstAfter(position);
                }
                readRecord(nextRecord++);
                if (nextRecord == history.next()) {
                    cursor.flush();
                    for (WatchStream watch : cursor.watches()) {
                        cursor.remove(watch);
                        onCurrent.accept(watch);
                    }
                    return;
                }
            }
            cursor.flush();
        }

        private void readRecord(long number) {
            Coverage.WATCH_HISTORY_READ.mark();
            ChangeHistory.Applied record = history.get(number);
            bytesLeft -= RECORD_BYTES + (record == null ? 0 : record.entry().length);
            long before = record == null ? Long.MAX_VALUE : new MemoryEntry(record.entry()).position();
            if (record == null || before > position) {
                cursor.flush();
                takeAlong(position, position + 1);
                cursor.watches().forEach(watch -> output.end(watch, Reply.WatchEnd.GAP));
                return;
            }
            position = before;
            takeAlong(before, record.end().position());
            int shares = cursor.read(ByteBuffer.wrap(record.entry()), () -> oldRows(number), record.end());
            bytesLeft -= SHARE_BYTES * shares;
            position = record.end().position();
        }

        private OldRows oldRows(long number) {
            OldRows rows = history.oldRows(number);
            bytesLeft -= rows.bytes();
            return rows;
        }

        private void takeAlong(long from, long until) {
            Map<Long, Set<WatchStream>> passed = waiting.subMap(from, until);
            List<WatchStream> joining = new ArrayList<>();
            passed.values().forEach(joining::addAll);
            passed.clear();
            joining.forEach(cursor::add);
            joining.forEach(this::endIfNamesAreForgotten);
        }

        private void endIfNamesAreForgotten(WatchStream watch) {
            if (!past.get().reaches(Math.max(position, watch.position), watch.table.name())) {
                output.end(watch, Reply.WatchEnd.GAP);
            }
        }
    }
}
