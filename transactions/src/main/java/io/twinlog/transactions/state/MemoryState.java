package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.commit.Safepoint;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * All that one epoch's memory log has built. On the lock manager the tables run ahead, to the <i>tail</i>: they hold
 * entries that are not yet committed, which {@link #rollBack} takes out again. Elsewhere the tail is what is committed.
 */
public final class MemoryState {
    private static final Failure NOT_PRIMARY = Generations.refusal();

    private final Safepoint safepoint;
    private final HistoryId history;
    private final boolean isStandby;
    private final MemoryTables tables;
    private final RowImages images;
    private final ImageWriter writer;
    private final PublishedRows diskRows;
    private final Outcomes outcomes = new Outcomes();
    private final PastTables pastTables = new PastTables();
    private final ExpiryClock expiryClock = new ExpiryClock(this);
    private final Set<Integer> awaitingExpiry = new ConcurrentSkipListSet<>();
    private final CredentialChanges credentialChanges = new CredentialChanges();
    private final AtomicLong stampsTaken = new AtomicLong();
    private volatile int featureLevel;
    private volatile long clusterId;
    private volatile boolean schemaConfirmed;
    private volatile String waitForOtherSite = "";
    private volatile boolean schemaSeconded;
    private boolean differsFromOwnDisk;
    private long registration;
    private String registeredNode = "";
    private LogWatermark committed = LogWatermark.START;
    private long position;
    private long publishedDiskIndex;
    private Schema schema = Schema.EMPTY;

    public MemoryState(Safepoint safepoint, HistoryId history, long hashSeed, PublishedRows diskRows) {
        this.safepoint = safepoint;
        this.history = history;
        this.isStandby = Generations.isStandby(history.epoch());
        this.tables = new MemoryTables(safepoint, hashSeed);
        this.images = new RowImages(tables);
        this.writer =
                new ImageWriter(tables, tables.store(safepoint.stopWorkers()).access());
        this.diskRows = diskRows;
        diskRows.restartAt(safepoint.stopWorkers(), 0);
    }

    /** The loop keeps the workers told. */
    public void setFeatureLevel(int level) {
        if (featureLevel != level) {
            featureLevel = level;
        }
    }

    public void setClusterId(long id) {
        if (clusterId != id) {
            clusterId = id;
        }
    }

    public long clusterId() {
        return clusterId;
    }

    /** Whether this epoch is a standby's, or a fenced site's. */
    public boolean isStandby() {
        return isStandby;
    }

    /** See {@link SiteRecord#waitIn}. */
    public void setWaitForOtherSite(String why) {
        if (!waitForOtherSite.equals(why)) {
            waitForOtherSite = why;
        }
    }

    /** Otherwise it serves only stale reads, the link and backups. */
    public boolean actsAsPrimary() {
        return !isStandby && waitForOtherSite.isEmpty();
    }

    /** Why it does not. */
    public Failure notPrimary() {
        return isStandby ? NOT_PRIMARY : ErrorCode.UNAVAILABLE.failure(waitForOtherSite);
    }

    public int featureLevel() {
        return featureLevel;
    }

    /** False while some node may be too old to read what this feature level stores. */
    public boolean hasReached(int level) {
        return featureLevel >= level;
    }

    /** Whether the schema in use is known not to have come from one wrong disk. Only the lock manager finds out. */
    public boolean isSchemaConfirmed() {
        return schemaConfirmed;
    }

    /** Whether a majority of the seats is known to store the schema in use. */
    public boolean isSchemaSeconded() {
        return schemaSeconded || schemaConfirmed;
    }

    public void secondSchema() {
        schemaSeconded = true;
    }

    /** Whether this node's disk stores another schema under the revision in use. */
    public boolean differsFromOwnDisk() {
        return differsFromOwnDisk;
    }

    public void noteOwnDisk(boolean differs) {
        differsFromOwnDisk = differs;
    }

    public void confirmSchema() {
        schemaConfirmed = true;
    }

    public ExpiryClock expiryClock() {
        return expiryClock;
    }

    /** The ids of the tables that workers have asked the lock manager to make ready for rows that expire. */
    public Set<Integer> awaitingExpiry() {
        return awaitingExpiry;
    }

    /** Counts the rows' stamps that this process has made. Any worker may call it. */
    public long countStamp() {
        return stampsTaken.incrementAndGet();
    }

    public CredentialChanges credentialChanges() {
        return credentialChanges;
    }

    public long epoch() {
        return history.epoch();
    }

    /** The disk commits whose publishes are committed. */
    public HistoryPosition published() {
        return new HistoryPosition(history, committed.publishedDiskIndex());
    }

    /** Zero until the epoch's first lock manager has registered; until then there is not even a schema. */
    public long registration() {
        return registration;
    }

    /** The node that holds, or last held, the {@link #registration}. */
    public String registeredNode() {
        return registeredNode;
    }

    public MemoryTables tables() {
        return tables;
    }

    public PastTables pastTables() {
        return pastTables;
    }

    public Outcomes outcomes() {
        return outcomes;
    }

    public LogWatermark committed() {
        return committed;
    }

    public LogWatermark tail() {
        return new LogWatermark(position, publishedDiskIndex, schema);
    }

    /** The position at the tail of the log. */
    public long position() {
        return position;
    }

    /** The last disk commit that is published, at the tail of the log. */
    public long publishedDiskIndex() {
        return publishedDiskIndex;
    }

    /** The schema at the tail of the log. */
    public Schema schema() {
        return schema;
    }

    /** On a follower: the tables hold every row up to this position, and every publish before it has been made. */
    void commitAt(long applied) {
        position = applied;
        commitThrough(tail());
    }

    /** Takes the first record of a later registration's entry. */
    void register(Safepoint.Stopped stopped, MemoryEntry record) {
        SchemaChange start = record.schemaChange();
        if (record.kind() != MemoryEntry.Kind.REGISTER || start == null) {
            return;
        }
        if (registration == 0) {
            startAt(stopped, new LogWatermark(0, record.diskIndex(), start.applyTo(Schema.EMPTY)));
        }
        register(record.registration(), new String(record.payload(), StandardCharsets.UTF_8));
    }

    void register(long number, String node) {
        registration = number;
        registeredNode = node;
    }

    void startAt(Safepoint.Stopped stopped, LogWatermark start) {
        // Nothing says what became of the credentials before this cut.
        credentialChanges.onGap();
        committed = new LogWatermark(
                start.position(), start.publishedDiskIndex(), start.schema().in(history));
        pastTables.startAt(start.position());
        moveTailToCommitted();
        tables.createMissing(stopped, schema);
        diskRows.restartAt(stopped, publishedDiskIndex);
    }

    /** Gives the next position to a record that the lock manager has just put at the tail. */
    public long takePosition() {
        return ++position;
    }

    /** The lock manager has put the workers' records up to this position at the tail. */
    public void advanceTo(long gathered) {
        position = gathered;
    }

    /** The part of a publish that is not memory rows. The lock manager gives it the next position. */
    public void publish(Safepoint.Stopped stopped, long diskIndex, @Nullable SchemaChange change, Writes writes) {
        publishAt(stopped, position + 1, diskIndex, change, writes);
    }

    void publishAt(Safepoint.Stopped stopped, long at, long diskIndex, @Nullable SchemaChange change, Writes writes) {
        if (diskIndex <= publishedDiskIndex) {
            throw new IllegalStateException("disk entry " + diskIndex + " is published after " + publishedDiskIndex);
        }
        publishedDiskIndex = diskIndex;
        if (change != null) {
            Schema before = schema;
            schema = change.applyAt(new Version(epoch(), at), before);
            pastTables.onChange(at, before, schema);
            tables.createMissing(stopped, schema);
        }
        credentialChanges.onSchema(schema);
        credentialChanges.onWrites(writes.rest(), epoch(), at);
        diskRows.followSchema(stopped, schema);
        diskRows.publish(stopped, diskIndex, writes);
    }

    /** Writes the memory rows among these. */
    public void write(Safepoint.Stopped stopped, Writes writes, ByteSink undo) {
        int source = images.addSource(writes.array());
        writes.addTo(images);
        writer.begin(images, 0, 1);
        writer.write(Integer.MAX_VALUE);
        ByteSource oldRows = writer.takeOldRows(source);
        undo.writeRaw(oldRows.array(), oldRows.position(), oldRows.remaining());
        writer.end();
        images.clear();
    }

    /** An entry whose rows the lock manager has already written is now committed. */
    public void commitOwn(ByteBuffer entry, LogWatermark after) {
        for (MemoryEntry record = new MemoryEntry(entry); record.next(); ) {
            outcomes.apply(record);
        }
        commitThrough(after);
    }

    /** A dropped table keeps its rows until the drop is committed, because nothing could bring them back. */
    private void commitThrough(LogWatermark watermark) {
        if (watermark.schema().revision() != committed.schema().revision()) {
            tables.dropOthers(
                    safepoint.stopWorkers(),
                    watermark.schema(),
                    watermark.schema().nextId());
        }
        committed = watermark;
        outcomes.endEntry();
    }

    /** Takes out the rows of an entry that was never committed here. The last such entry goes first. */
    public void undo(Safepoint.Stopped stopped, ByteBuffer entry, byte[] undo) {
        List<Writes> transactions = new ArrayList<>();
        for (MemoryEntry record = new MemoryEntry(entry); record.next(); ) {
            transactions.add(record.writes());
        }
        tables.undo(tables.store(stopped).access(), transactions, new ByteSource(undo));
    }

    /** Moves the tail back to what is committed, once every later entry has been {@link #undo undone}. */
    public void rollBack(Safepoint.Stopped stopped) {
        if (publishedDiskIndex != committed.publishedDiskIndex()) {
            diskRows.restartAt(stopped, committed.publishedDiskIndex());
        }
        moveTailToCommitted();
        tables.dropOthers(stopped, schema, Integer.MAX_VALUE);
    }

    private void moveTailToCommitted() {
        position = committed.position();
        publishedDiskIndex = committed.publishedDiskIndex();
        schema = committed.schema();
        pastTables.rollBackTo(position);
        credentialChanges.onSchema(schema);
    }
}
