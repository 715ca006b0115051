package io.twinlog.simulation.world;

import io.twinlog.ports.WriteBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The files of one store, which outlive the process, and the state of the device under them. */
public final class Disk {
    /** What was durable at one moment. */
    public static final class Image {
        private final NavigableMap<byte[], byte[]> rows;
        private final String contentId;

        private Image(NavigableMap<byte[], byte[]> rows, String contentId) {
            this.contentId = contentId;
            this.rows = new TreeMap<>(rows);
        }
    }

    private final World world;
    final Dice writeDice;
    private final Dice readDice;
    private final List<WriteBatch> unsynced = new ArrayList<>();
    private final List<Image> setAside = new ArrayList<>();
    private final List<Image> kept = new ArrayList<>();
    private boolean keepsSetAside;
    private String contentId = "";
    private NavigableMap<byte[], byte[]> durable = noRows();
    private NavigableMap<byte[], byte[]> visible = noRows();
    private long longestFlush = 2 * Time.MILLISECOND;
    private long slowness;
    private long writesHungUntil;
    private long readsHungUntil;
    private long scanNanos;
    private boolean full;
    private int reserve;
    private long room = 1L << 40;
    private boolean corrupt;
    private boolean corruptAgain;
    private boolean rotten;
    private Predicate<byte[]> spoiled = _ -> false;
    private int checkpointPartBytes = 1 << 20;

    public Disk(World world, String name) {
        this.world = world;
        this.writeDice = world.diceFor(name + " writes");
        this.readDice = world.diceFor(name + " reads");
    }

    static NavigableMap<byte[], byte[]> noRows() {
        return new TreeMap<>(Arrays::compareUnsigned);
    }

    public void setLongestFlush(long nanos) {
        longestFlush = nanos;
    }

    /** Adds up to this much to each flush. */
    public void setSlowness(long nanos) {
        slowness = nanos;
    }

    /** How much longer a scan that is not brief takes, as it does where many rows were deleted. */
    public void setScanTime(long nanos) {
        scanNanos = nanos;
    }

    long scanTime() {
        return scanNanos;
    }

    public void setCheckpointPartBytes(int bytes) {
        checkpointPartBytes = bytes;
    }

    /** No write finishes, and perhaps no read, for this long. It replaces any earlier hang. */
    public void hang(long duration, boolean readsToo) {
        writesHungUntil = world.now() + duration;
        readsHungUntil = readsToo ? writesHungUntil : 0;
    }

    public void hangReads(long duration) {
        readsHungUntil = world.now() + duration;
    }

    public void setFull(boolean isFull) {
        full = isFull;
    }

    /** So many writes still finish once it is full, as they may on a real log store. */
    public void setReserve(int writes) {
        reserve = writes;
    }

    boolean takeFromReserve() {
        boolean has = reserve > 0;
        reserve -= has ? 1 : 0;
        return has;
    }

    /** What a probe finds free. Writes do not change it. */
    public void setRoom(long bytes) {
        room = bytes;
    }

    /** The store finds out at its next read or write, or when it is next opened. */
    public void corrupt() {
        corrupt = true;
    }

    /** Corrupts it, and the files that next replace these too. */
    public void corruptAgainOnceEmptied() {
        corrupt = true;
        corruptAgain = true;
    }

    /** Damages a block that is never read here. Only a node that takes a checkpoint of it finds out. */
    public void rot() {
        rotten = true;
    }

    /** Damages the blocks of these rows. The store finds out when a scan comes to one. */
    public void spoil(Predicate<byte[]> keys) {
        spoiled = keys;
    }

    boolean isSpoiled(byte[] key) {
        return spoiled.test(key);
    }

    public boolean isRotten() {
        return rotten;
    }

    public Image image() {
        return new Image(durable, contentId);
    }

    /** Only while no process has the store open. */
    public void restore(Image image) {
        replace(new TreeMap<>(image.rows), image.contentId);
    }

    /** Only while no process has the store open. */
    public void wipe() {
        replace(noRows(), "");
    }

    /** The files that were set aside for good. */
    public List<Image> kept() {
        return List.copyOf(kept);
    }

    void keepCopy() {
        kept.add(new Image(visible, contentId));
    }

    void setAside() {
        setAside.add(new Image(visible, contentId));
        wipe();
    }

    void keepSetAside() {
        keepsSetAside = true;
    }

    void discardSetAside() {
        if (keepsSetAside) {
            kept.addAll(setAside);
        }
        keepsSetAside = false;
        setAside.clear();
    }

    /** Changes a row, or deletes it if the value is null, in a way that no checksum of the store notices. */
    public void tamper(byte[] key, byte @Nullable [] value) {
        write(value == null ? new WriteBatch().delete(key) : new WriteBatch().put(key, value));
        sync();
    }

    /** What a read would see now. */
    public NavigableMap<byte[], byte[]> rows() {
        return visible;
    }

    void write(WriteBatch batch) {
        apply(batch, visible);
        unsynced.add(batch);
    }

    void sync() {
        unsynced.forEach(batch -> apply(batch, durable));
        unsynced.clear();
    }

    /** Content that began empty is named when it is first asked for. */
    String contentId(Host host) {
        if (contentId.isEmpty()) {
            contentId = host.name() + "@" + world.now();
        }
        return contentId;
    }

    void replace(NavigableMap<byte[], byte[]> rows, String id) {
        contentId = id;
        unsynced.clear();
        durable = rows;
        visible = new TreeMap<>(rows);
        corrupt = corruptAgain;
        corruptAgain = false;
        rotten = false;
        spoiled = _ -> false;
    }

    /** Keeps a prefix of the unsynced batches: often none, often all. */
    void loseUnsynced() {
        int kept = writeDice.pick(0, unsynced.size(), writeDice.nextInt(unsynced.size() + 1));
        if (kept < unsynced.size()) {
            world.trace().note("a crash loses {} unsynced batches", unsynced.size() - kept);
        }
        unsynced.subList(kept, unsynced.size()).clear();
        sync();
        visible = new TreeMap<>(durable);
    }

    static void apply(WriteBatch batch, NavigableMap<byte[], byte[]> rows) {
        for (WriteBatch.Change change : batch.changes()) {
            switch (change) {
                case WriteBatch.Put put -> rows.put(put.key(), put.value());
                case WriteBatch.Delete delete -> rows.remove(delete.key());
                case WriteBatch.DeleteRange range ->
                    rows.subMap(range.from(), range.to()).clear();
            }
        }
    }

    long flushTime() {
        return flushTime(writeDice);
    }

    long unsyncedWriteTime() {
        return accessTime(writeDice);
    }

    long readTime() {
        return accessTime(readDice);
    }

    private long flushTime(Dice dice) {
        return dice.between(longestFlush / 10, longestFlush + slowness);
    }

    /** Most reads and unsynced writes touch only a cache; a few take as long as a flush. */
    private long accessTime(Dice dice) {
        return dice.chance(0.1) ? flushTime(dice) : dice.between(1, 100) * Time.MICROSECOND;
    }

    boolean writesHung() {
        return world.now() < writesHungUntil;
    }

    boolean readsHung() {
        return world.now() < readsHungUntil;
    }

    long room() {
        return full ? 0 : room;
    }

    boolean isFull() {
        return full;
    }

    public boolean isCorrupt() {
        return corrupt;
    }

    int checkpointPartBytes() {
        return checkpointPartBytes;
    }
}
