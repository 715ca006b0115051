package io.twinlog.cluster.memorylog;

import io.twinlog.cluster.MemoryMachine;
import io.twinlog.cluster.MemoryMachine.CopyPart;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.messages.Epoch;
import io.twinlog.cluster.messages.PeerMessage;
import io.twinlog.cluster.messages.PeerMessage.Stripe;
import io.twinlog.cluster.messages.UnreadableEntryException;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.MalformedException;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Entry;
import io.twinlog.raft.Position;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The memory machine of one epoch, and the window of entries that it has applied. */
public final class EpochTables {
    private final ClusterContext context;
    private final MemoryMachine machine;
    /** Payloads only. Terms and configurations rarely change, and are kept by the index at which they begin. */
    private final EntryWindow window;

    private final TreeMap<Long, Long> terms = new TreeMap<>();
    private final TreeMap<Long, Configuration> configurations = new TreeMap<>();
    private HistoryId history = HistoryId.UNKNOWN;
    private long firstApplied;
    private long applied;
    private long appliedTerm;
    private boolean whole;
    private int generation;
    private long limitBytes;

    /** A copy is taken to go on for this long after a part was read. That also covers its asker's joining the log. */
    private long givesCopyUntil;

    public EpochTables(ClusterContext context, MemoryMachine machine) {
        this.context = context;
        this.machine = machine;
        this.window = new EntryWindow(context.settings.sizes().windowBytes());
    }

    public long epoch() {
        return history.epoch();
    }

    public long applied() {
        return applied;
    }

    /** False before the first epoch, and while a copy is under way. */
    public boolean whole() {
        return whole;
    }

    boolean mayBeCopied() {
        return machine.mayBeCopied();
    }

    long copyRestNanos() {
        return machine.copyRestNanos();
    }

    /** Changes whenever the tables are dropped. */
    int generation() {
        return generation;
    }

    public long windowBytes() {
        return window.sizeInBytes();
    }

    public void resizeWindow(long bytes) {
        window.resize(bytes);
    }

    /** How large the tables may grow on this node. */
    public long limitBytes() {
        return limitBytes;
    }

    public void setLimitBytes(long bytes) {
        limitBytes = bytes;
    }

    public void beginEpoch(Epoch next) {
        history = new HistoryId(next.number(), next.fingerprint());
        clear(Position.START, next.voters(), true);
    }

    /** Drops tables that are wrong, so that nothing more is read from them. Only a copy can follow. */
    public void distrust() {
        whole = false;
        generation++;
        machine.clear(history, Objects.requireNonNull(context.bootstrapConfig()).hashSeed());
    }

    /** @param last whether no stripe has more parts to come */
    void install(PeerMessage.Part part, boolean first, boolean last) {
        if (first) {
            clear(part.position(), part.configuration(), false);
        } else if (part.position().index() != applied) {
            throw new IllegalStateException("a part at " + part.position() + " does not follow entry " + applied);
        }
        machine.installCopy(new CopyPart(applied, part.content(), last ? null : new byte[0]));
        whole = last;
    }

    /**
     * The machine is not given Raft's own entries, so the index that it names is raised to cover those that were
     * applied.
     */
    void readCopy(byte[] cursor, Consumer<CopyPart> done) {
        long readAt = applied;
        noteCopy();
        machine.readCopy(
                cursor, part -> done.accept(new CopyPart(Math.max(readAt, part.index()), part.content(), part.next())));
    }

    /** Has the window keep large entries for a while, for a node that is taking a copy. */
    void noteCopy() {
        givesCopyUntil = context.now() + context.intervals.patience();
    }

    boolean isLarge(Entry entry) {
        return entry.payload() != null && window.isLarge(entry.payload());
    }

    boolean isBulky(ByteBuffer payload) {
        return window.isBulky(payload);
    }

    void apply(Entry entry) {
        if (entry.index() != applied + 1) {
            throw new IllegalStateException("entry " + entry.index() + " does not follow " + applied);
        }
        applied = entry.index();
        if (entry.term() != appliedTerm) {
            appliedTerm = entry.term();
            remember(terms, appliedTerm);
        }
        if (entry.configuration() != null) {
            remember(configurations, entry.configuration());
        }
        if (entry.payload() != null) {
            window.append(applied, entry.payload(), context.now() < givesCopyUntil);
            try {
                machine.apply(applied, entry.payload());
            } catch (MalformedException malformed) {
                throw new UnreadableEntryException("memory", applied, malformed);
            }
        }
    }

    long oldestEntryInUse() {
        return machine.oldestEntryInUse();
    }

    public byte @Nullable [] payload(long index) {
        return window.get(index);
    }

    /** The index must lie between {@link #windowStart} and the last one applied. */
    Position positionAt(long index) {
        return new Position(index, inForceAt(terms, index));
    }

    Configuration configurationAt(long index) {
        return inForceAt(configurations, index);
    }

    long bytesAfter(long index) {
        return window.bytesAfter(index);
    }

    /** Ends with the entry that reaches the size. */
    List<Entry> entriesAfter(long afterIndex, long upToIndex, long maxBytes, Stripe stripe) {
        List<Entry> entries = new ArrayList<>();
        long bytes = 0;
        for (long index = stripe.firstEntryAfter(afterIndex);
                index <= upToIndex && bytes < maxBytes;
                index += stripe.count()) {
            byte[] payload = window.get(index);
            Entry entry = new Entry(
                    index,
                    inForceAt(terms, index),
                    payload == null ? null : ByteBuffer.wrap(payload),
                    configurations.get(index));
            entries.add(entry);
            bytes += entry.sizeInBytes();
        }
        return entries;
    }

    /** The window holds every entry after this one. */
    long windowStart() {
        return Math.max(firstApplied, window.start());
    }

    public void close() {
        window.close();
    }

    private void clear(Position position, Configuration configuration, boolean complete) {
        generation++;
        whole = complete;
        firstApplied = position.index();
        applied = position.index();
        appliedTerm = position.term();
        window.clear();
        terms.clear();
        terms.put(applied, appliedTerm);
        configurations.clear();
        configurations.put(applied, configuration);
        machine.clear(history, Objects.requireNonNull(context.bootstrapConfig()).hashSeed());
    }

    private <T> void remember(NavigableMap<Long, T> history, T value) {
        history.put(applied, value);
        history.headMap(Objects.requireNonNull(history.floorKey(windowStart()))).clear();
    }

    private static <T> T inForceAt(NavigableMap<Long, T> history, long index) {
        return Objects.requireNonNull(history.floorEntry(index)).getValue();
    }
}
