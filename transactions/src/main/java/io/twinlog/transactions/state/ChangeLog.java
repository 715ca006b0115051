package io.twinlog.transactions.state;

import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The recent disk commits under their final versions, for watches that resume and for continuous backups. It lies in the table
 * store, and is written as commits are settled, so it is the same on every node and travels with a copy of the tables. It is
 * cut in whole segments. See journal/change-log.md.
 */
public final class ChangeLog {
    /** Stands in a key in place of a table's id, for a {@link LoggedCommit}. */
    public static final int COMMITS = 0;

    private static final byte[] HEAD_KEY = DiskKeys.state(DiskKeys.CHANGE_LOG).toByteArray();
    private static final byte[] OUTLINE_KEY =
            DiskKeys.state(DiskKeys.CHANGE_LOG).writeByte(0).toByteArray();

    /**
     * The commits after a version. The other values are those of the moment when it was opened, too.
     *
     * @param bytesBefore the size of all that the log had taken
     * @param nextId no earlier segment has a table of this id or a higher one
     */
    public record Segment(int number, Version after, long diskIndex, long openedMillis, long bytesBefore, int nextId) {
        public byte[] key(int tableId, Version version) {
            return prefix(tableId).toByteArrayWith(version.toBytes());
        }

        private ByteSink prefix(int tableId) {
            return new ByteSink(9).writeByte(StoreKeys.CHANGES).writeInt(number).writeInt(tableId);
        }

        private byte[] start(int tableId) {
            return prefix(tableId).toByteArray();
        }

        private void write(ByteSink out) {
            after.write(out.writeVarLong(number));
            out.writeVarLong(diskIndex)
                    .writeVarLong(openedMillis)
                    .writeVarLong(bytesBefore)
                    .writeVarLong(nextId);
        }

        private static Segment read(ByteSource in) {
            return new Segment(
                    in.readVarInt(),
                    Version.read(in),
                    in.readVarLong(),
                    in.readVarLong(),
                    in.readVarLong(),
                    in.readVarInt());
        }
    }

    /** A table or index that is gone, and whose changes a continuous backup has yet to take. */
    private record Drop(int tableId, Version version) {}

    /** The oldest first. The last is open, and there is none until the log has first begun. */
    private final List<Segment> segments = new ArrayList<>();

    /** The segments with lower numbers are from before the log began again in an era. Only a replay reads those. */
    private int firstOfEra;

    private boolean isKeptThroughEras;

    private final List<Drop> drops = new ArrayList<>();
    private ChangePosition head = new ChangePosition(Version.ZERO, 0, 0, 0);
    private final LoggedEpochs epochs = new LoggedEpochs();
    private boolean headMoved;
    private long totalBytes;
    private long tendedMillis;
    private Version trustedAfter = Version.ZERO;
    private BackupProgress backups = BackupProgress.NONE;

    public boolean hasBegun() {
        return !segments.isEmpty() && segments.getLast().number >= firstOfEra;
    }

    public boolean isKeptThroughEras() {
        return isKeptThroughEras;
    }

    /** The version after which it begins for watches and backups, or zero. */
    public Version start() {
        return hasBegun() ? first().after : Version.ZERO;
    }

    private Segment first() {
        return segments.get(Math.max(0, firstOfEra - segments.getFirst().number));
    }

    /** With those of earlier eras. */
    public List<Segment> segments() {
        return Collections.unmodifiableList(segments);
    }

    public ChangePosition head() {
        return head;
    }

    /** The time by which segments are dated, as of the last order. From feature level 6 it runs on steady clocks alone. */
    public long tendedMillis() {
        return tendedMillis != 0 ? tendedMillis : segments.getLast().openedMillis;
    }

    public LoggedEpochs epochs() {
        return epochs;
    }

    /** Whether it has every settled commit after this version, and has not begun again since. */
    public boolean reaches(Version version) {
        return hasBegun() && version.compareTo(start()) >= 0;
    }

    /** Whether it has every settled commit after this version, apart from any that the disks have lost. */
    public boolean canReplayFrom(Version version) {
        return hasBegun()
                && version.compareTo(segments.getFirst().after) >= 0
                && epochs.includes(version.epoch(), HistoryPosition.UNKNOWN);
    }

    /** Whether it began before the cluster's first disk commit, and still has that. */
    public boolean hasEveryCommit() {
        return startIndex() == 0 && start().epoch() == 1;
    }

    /** A watcher that is further back may have been served wrong rows. */
    public Version trustedAfter() {
        return trustedAfter;
    }

    /** The size of this segment and the later ones. */
    public long bytesFrom(Segment segment) {
        return totalBytes - segment.bytesBefore;
    }

    public BackupProgress backups() {
        return backups;
    }

    /** The dropped tables and indexes whose changes it keeps, but not for any of these followers. */
    public Set<Integer> dropsNotAwaitedBy(BackupProgress followers) {
        return drops.stream()
                .filter(drop -> !followers.awaits(drop.version))
                .map(Drop::tableId)
                .collect(Collectors.toSet());
    }

    /** It holds no commit up to this index of the disk log. */
    long startIndex() {
        return hasBegun() ? first().diskIndex : Long.MAX_VALUE;
    }

    /** @param key what follows its kind */
    void load(ByteSource key, ByteSource value) {
        if (key.hasRemaining()) {
            trustedAfter = Version.read(value);
            backups = BackupProgress.read(value);
            segments.addAll(value.readList(Segment::read));
            drops.addAll(value.readList(in -> new Drop(in.readVarInt(), Version.read(in))));
            epochs.load(value);
            isKeptThroughEras = value.hasRemaining();
            firstOfEra = isKeptThroughEras ? value.readVarInt() : 0;
        } else {
            head = ChangePosition.read(value);
            totalBytes = value.readVarLong();
            tendedMillis = value.hasRemaining() ? value.readVarLong() : 0;
        }
    }

    /** {@link #writeHead} must follow in the same batch. The stored time stands in for a commit that has none of its own. */
    void append(DiskCommand.Commit commit, Version version, long storedMillis, WriteBatch effects) {
        if (segments.isEmpty()) {
            return;
        }
        Map<Integer, TableWrites> tables = TableWrites.of(commit.writes());
        boolean isExpiry = new Writes(new ByteSource(commit.writes())).touches(TableRef.NOTES);
        List<LoggedCommit.Part> parts = new ArrayList<>(tables.size());
        tables.forEach((tableId, writes) -> {
            parts.add(writes.asPart(tableId));
            put(tableId, version, writes.encode(), effects);
        });
        CommitTime time = commit.time();
        long timeMillis = time.wallMillis() != 0 ? time.wallMillis() : head.timeMillis();
        long expiryMillis = time.expiryMillis() != 0 ? time.expiryMillis() : storedMillis;
        LoggedCommit logged = new LoggedCommit(
                        new ChangePosition(version, timeMillis, expiryMillis, 0),
                        isExpiry,
                        commit.schemaChange(),
                        parts)
                .linkedTo(head);
        ByteSink row = logged.write(new ByteSink());
        String credential = commit.author().credential();
        put(COMMITS, version, (credential.isEmpty() ? row : row.writeString(credential)).toByteArray(), effects);
        head = logged.position();
        headMoved = true;
    }

    /** Reads what follows a {@link LoggedCommit} in its row. It lies outside the chain, which release 0.7's backups also check. */
    public static String credentialAfter(ByteSource commit) {
        return commit.hasRemaining() ? commit.readString() : "";
    }

    private void put(int tableId, Version version, byte[] value, WriteBatch effects) {
        byte[] key = segments.getLast().key(tableId, version);
        totalBytes += key.length + value.length;
        effects.put(key, value);
    }

    void writeHead(WriteBatch effects) {
        if (headMoved) {
            headMoved = false;
            effects.put(
                    HEAD_KEY,
                    head.write(new ByteSink())
                            .writeVarLong(totalBytes)
                            .writeVarLong(tendedMillis)
                            .toByteArray());
        }
    }

    /** The last commit has dropped this disk table or index. */
    void onDropped(int tableId, WriteBatch effects) {
        if (!segments.isEmpty()) {
            drops.add(new Drop(tableId, head.version()));
            purgeAndWriteOutline(effects);
        }
    }

    /** @param sureThrough as in {@link LoggedEpochs#sureThrough} */
    void onReset(long settledThrough, long sureThrough, long newEpoch, WriteBatch effects) {
        if (!segments.isEmpty()) {
            epochs.close(settledThrough, sureThrough);
            epochs.open(new HistoryId(newEpoch, 0));
            purgeAndWriteOutline(effects);
        }
    }

    /**
     * Goes on through an era, whose own changes are this commit. A watcher may hold a version of the history that was given up, so
     * none resumes from before it. Nor does the log {@linkplain #hasEveryCommit have every commit} that one may have seen.
     */
    void beginEra(DiskCommand.Commit changes, Version start, long storedMillis, WriteBatch effects) {
        append(changes, start, storedMillis, effects);
        Segment first = segments.getFirst();
        segments.set(
                0,
                new Segment(
                        first.number,
                        first.after,
                        Math.max(1, first.diskIndex),
                        first.openedMillis,
                        first.bytesBefore,
                        first.nextId));
        distrustBefore(start, effects);
    }

    /**
     * For an era that no watch or backup may pass. The log must begin again, and goes on taking commits meanwhile, so that a replay
     * misses none. Returns the log that takes its place.
     */
    ChangeLog breakOff(WriteBatch effects) {
        if (!isKeptThroughEras) {
            return erase(effects);
        }
        firstOfEra = nextNumber();
        purgeAndWriteOutline(effects);
        return this;
    }

    private int nextNumber() {
        return segments.isEmpty() ? 0 : segments.getLast().number + 1;
    }

    void distrustBefore(Version version, WriteBatch effects) {
        if (hasBegun()) {
            trustedAfter = version;
            purgeAndWriteOutline(effects);
        }
    }

    void tend(DiskCommand.TendChangeLog order, DiskState disk, WriteBatch effects) {
        if (!hasBegun()) {
            head = new ChangePosition(order.trustedAfter(), order.nowMillis(), disk.expiryMillis(), order.nowMillis());
        }
        tendedMillis = order.nowMillis();
        headMoved = true;
        writeHead(effects);
        if (!hasBegun() || order.opensSegment()) {
            segments.add(new Segment(
                    nextNumber(),
                    head.version(),
                    disk.settledThrough(),
                    order.nowMillis(),
                    totalBytes,
                    disk.schema().nextId()));
        }
        Segment oldest = segments.getFirst();
        if (segments.subList(0, segments.size() - 1).removeIf(segment -> segment.number < order.firstSegment())) {
            effects.deleteRange(oldest.start(COMMITS), segments.getFirst().start(COMMITS));
        }
        epochs.open(new HistoryId(disk.epoch(), order.history()));
        epochs.forgetBefore(segments.getFirst().after.epoch());
        trustedAfter = order.trustedAfter();
        backups = order.backups();
        isKeptThroughEras |= order.throughEras();
        purgeAndWriteOutline(effects);
    }

    private void purgeAndWriteOutline(WriteBatch effects) {
        backups = backups.withFollowersAt(this::reaches);
        while (!drops.isEmpty() && !backups.awaits(drops.getFirst().version)) {
            int tableId = drops.removeFirst().tableId;
            for (Segment segment : segments.reversed()) {
                effects.deleteRange(segment.start(tableId), segment.start(tableId + 1));
                if (segment.nextId <= tableId) {
                    break;
                }
            }
        }
        ByteSink out = new ByteSink();
        trustedAfter.write(out);
        backups.write(out)
                .writeList(segments, Segment::write)
                .writeList(drops, (drop, to) -> drop.version.write(to.writeVarLong(drop.tableId)));
        epochs.write(out);
        effects.put(OUTLINE_KEY, (isKeptThroughEras ? out.writeVarLong(firstOfEra) : out).toByteArray());
    }

    /** Deletes all that is stored but the times of backups, whose alerts must go on. Returns the log that takes its place. */
    ChangeLog erase(WriteBatch effects) {
        ChangeLog empty = new ChangeLog();
        empty.backups = new BackupProgress(Version.ZERO, backups.fullMillis(), backups.continuousMillis());
        if (!segments.isEmpty()) {
            effects.delete(HEAD_KEY)
                    .delete(OUTLINE_KEY)
                    .deleteRange(new byte[] {StoreKeys.CHANGES}, new byte[] {StoreKeys.CHANGES + 1});
        }
        if (!empty.backups.equals(BackupProgress.NONE)) {
            empty.purgeAndWriteOutline(effects);
        }
        return empty;
    }
}
