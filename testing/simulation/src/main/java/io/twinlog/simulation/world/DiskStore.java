package io.twinlog.simulation.world;

import io.twinlog.ports.FlushCountStore;
import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Sieve;
import io.twinlog.protocol.StoredRow;
import io.twinlog.transactions.state.DiskKeys;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A {@link Disk} as one process has it open. It gives the least that {@link Store} promises. */
public final class DiskStore implements Store {
    private static final String NO_SPACE = "no space left on device";
    private static final long HANG_CHECK = 25 * Time.MILLISECOND;
    private static final byte[] ROTTEN_PART = "a block that fails its checksum".getBytes(StandardCharsets.US_ASCII);

    /** The change shows to reads when its turn comes, which is some time before it is durable or reported. */
    private record Job(Runnable change, boolean sync, Runnable done) {}

    private final World world;
    private final Task task;
    private final Disk disk;
    private List<Job> queue = new ArrayList<>();
    private boolean writing;
    private boolean failed;
    /** Rises with each fault, which ends all writes that began before it. */
    private int generation;

    private boolean unreadable;
    private int readGeneration;
    private long readsHungSince = Long.MAX_VALUE;

    private @Nullable Listener listener;
    private @Nullable Installation installing;

    public DiskStore(World world, Task task, Disk disk) {
        this.world = world;
        this.task = task;
        this.disk = disk;
        task.onDeath(disk::loseUnsynced);
    }

    public void listen(Listener newListener) {
        listener = newListener;
        checkForDamage();
    }

    @Override
    public void write(WriteBatch batch, boolean sync, Runnable done) {
        submit(new Job(() -> disk.write(batch), sync, done));
    }

    private void submit(Job job) {
        if (!failed) {
            queue.add(job);
            startWriting();
        }
    }

    private void startWriting() {
        if (!writing && !queue.isEmpty()) {
            writing = true;
            later(disk.unsyncedWriteTime(), disk::writesHung, this::writeGroup);
        }
    }

    private void writeGroup() {
        List<Job> group = queue;
        queue = new ArrayList<>();
        if (disk.isFull() && disk.takeFromReserve()) {
            report(Fault.WRITE_FAILED, NO_SPACE);
        } else if (disk.isFull()) {
            // A write that is reported as failed may have got through.
            group.subList(0, disk.writeDice.nextInt(group.size() + 1)).forEach(job -> job.change.run());
            failAsFull();
            return;
        }
        group.forEach(job -> job.change.run());
        boolean sync = group.stream().anyMatch(Job::sync);
        later(sync ? disk.flushTime() : disk.unsyncedWriteTime(), disk::writesHung, () -> {
            if (sync) {
                disk.sync();
            }
            group.forEach(job -> task.deliver(job.done));
            writing = false;
            startWriting();
        });
    }

    @Override
    public void get(List<byte[]> keys, Consumer<List<Optional<byte[]>>> done) {
        List<byte[]> asked = List.copyOf(keys);
        read(
                () -> asked.stream()
                        .map(key -> Optional.ofNullable(disk.rows().get(key)).map(byte[]::clone))
                        .toList(),
                done);
    }

    @Override
    public void getLeading(List<byte[]> keys, int maxBytes, Consumer<List<Optional<byte[]>>> done) {
        get(keys, values -> done.accept(leading(values, maxBytes)));
    }

    private static List<Optional<byte[]>> leading(List<Optional<byte[]>> values, int maxBytes) {
        int taken = 0;
        for (long bytes = 0; taken < values.size() && bytes < maxBytes; taken++) {
            bytes += values.get(taken).map(value -> value.length).orElse(0);
        }
        return values.subList(0, taken);
    }

    @Override
    public void scan(byte[] from, byte[] to, int maxRows, int maxBytes, Consumer<Page> done) {
        read(() -> page(disk.rows(), from, to, maxRows, maxBytes), disk.scanTime(), done);
    }

    /** Where scans are slow, only one within some leading key columns is brief. */
    @Override
    public void scanBriefly(byte[] from, byte[] to, int maxRows, int maxBytes, Consumer<Optional<Page>> done) {
        boolean brief =
                disk.scanTime() == 0 || (DiskKeys.keyOf(from).length > 0 && Arrays.equals(to, Keys.endOfPrefix(from)));
        read(() -> Optional.of(page(disk.rows(), from, to, maxRows, maxBytes)).filter(_ -> brief), done);
    }

    @Override
    public void sift(byte[] from, byte[] to, Sieve sieve, int maxRows, int maxBytes, Consumer<Page> done) {
        read(() -> page(disk.rows(), from, to, sieve, maxRows, maxBytes), disk.scanTime(), done);
    }

    private static Page page(NavigableMap<byte[], byte[]> all, byte[] from, byte[] to, int maxRows, int maxBytes) {
        return page(all, from, to, null, maxRows, maxBytes);
    }

    private static Page page(
            NavigableMap<byte[], byte[]> all,
            byte[] from,
            byte[] to,
            @Nullable Sieve sieve,
            int maxRows,
            int maxBytes) {
        boolean descends = Store.descends(from, to);
        byte[] bound = null;
        List<StoredRow> rows = new ArrayList<>();
        long bytes = 0;
        var range = descends ? all.subMap(to, from).reversed() : all.subMap(from, to);
        for (Map.Entry<byte[], byte[]> row : range.entrySet()) {
            if (bound != null && Sieve.isSkipped(row.getKey(), row.getKey().length, bound, descends)) {
                continue;
            } else if (rows.size() >= maxRows || bytes >= maxBytes) {
                return new Page(rows, true);
            }
            bound = sieve == null ? null : sieve.skipFrom(row.getKey(), descends);
            rows.add(new StoredRow(row.getKey().clone(), row.getValue().clone()));
            bytes += row.getKey().length + row.getValue().length;
        }
        return new Page(rows, false);
    }

    private <T> void read(Supplier<T> look, Consumer<T> done) {
        read(look, 0, done);
    }

    /** A read looks at the disk at one moment and is reported at a later one, so it may be both too new and stale. */
    private <T> void read(Supplier<T> look, long extraNanos, Consumer<T> done) {
        if (!unreadable) {
            readStep(disk.readTime(), () -> {
                T seen = look.get();
                if (seen instanceof Page page && page.rows().stream().anyMatch(row -> disk.isSpoiled(row.key()))) {
                    fail(Fault.CORRUPT, "block checksum mismatch");
                    return;
                }
                readStep(disk.readTime() + extraNanos, () -> task.deliver(() -> done.accept(seen)));
            });
        }
    }

    private void readStep(long delay, Runnable step) {
        int started = readGeneration;
        world.after(delay, () -> {
            if (!task.alive() || readGeneration != started) {
                return;
            }
            readsHungSince = disk.readsHung() ? Math.min(readsHungSince, world.now()) : Long.MAX_VALUE;
            if (disk.readsHung()) {
                readStep(HANG_CHECK, step);
            } else if (failed || checkForDamage()) {
                step.run();
            }
        });
    }

    @Override
    public long slowestReadNanos() {
        return Math.max(0, world.now() - readsHungSince);
    }

    private void endReads() {
        readGeneration++;
        readsHungSince = Long.MAX_VALUE;
    }

    @Override
    public void snapshot(Consumer<Snapshot> done) {
        NavigableMap<byte[], byte[]> frozen = Disk.noRows();
        Snapshot snapshot = new Snapshot() {
            @Override
            public void scan(byte[] from, byte[] to, int maxRows, int maxBytes, Consumer<Page> scanned) {
                read(() -> page(frozen, from, to, maxRows, maxBytes), scanned);
            }

            @Override
            public void getLeading(List<byte[]> keys, int maxBytes, Consumer<List<Optional<byte[]>>> found) {
                read(
                        () -> leading(
                                keys.stream()
                                        .map(key -> Optional.ofNullable(frozen.get(key)))
                                        .toList(),
                                maxBytes),
                        found);
            }

            @Override
            public void release() {
                frozen.clear();
            }
        };
        submit(new Job(() -> frozen.putAll(disk.rows()), false, () -> done.accept(snapshot)));
    }

    @Override
    public void checkpoint(Consumer<Checkpoint> done) {
        ByteSink image = new ByteSink();
        submit(new Job(
                () -> {
                    image.writeString(disk.contentId(task.host()));
                    disk.rows().forEach((key, value) -> image.writeBytes(key).writeBytes(value));
                },
                true,
                () -> done.accept(new FrozenImage(image.toByteArray(), disk.checkpointPartBytes()))));
    }

    @Override
    public void contentId(Consumer<String> done) {
        done.accept(disk.contentId(task.host()));
    }

    @Override
    public void examine() {
        read(disk::isRotten, rotten -> {
            if (rotten && listener != null) {
                listener.onStoreFault(this, Fault.UNREAD_DAMAGE, "block checksum mismatch");
            }
        });
    }

    @Override
    public Installation install() {
        installing = new Receiver();
        return installing;
    }

    @Override
    public void setAside(Runnable done) {
        beginAgain(disk::setAside, done);
    }

    @Override
    public void reopen(Runnable done) {
        beginAgain(disk::loseUnsynced, done);
    }

    private void beginAgain(Runnable change, Runnable done) {
        endPendingWork();
        endReads();
        failed = false;
        unreadable = false;
        writing = true;
        int started = generation;
        world.after(disk.flushTime(), () -> {
            if (!task.alive() || generation != started) {
                return;
            }
            if (disk.isFull()) {
                if (disk.writeDice.nextBoolean()) {
                    change.run();
                }
                unreadable = true;
                endReads();
                failAsFull();
                return;
            }
            change.run();
            if (checkForDamage()) {
                task.deliver(done);
                writing = false;
                startWriting();
            }
        });
    }

    @Override
    public void probe(LongConsumer room) {
        world.after(disk.writesHung() ? HANG_CHECK : disk.flushTime(), () -> {
            if (!task.alive()) {
                return;
            }
            if (disk.writesHung()) {
                probe(room);
            } else {
                long free = disk.room();
                task.deliver(() -> room.accept(free));
            }
        });
    }

    @Override
    public void discardSetAside() {
        disk.discardSetAside();
    }

    @Override
    public void keepSetAside(Runnable done) {
        submit(new Job(disk::keepSetAside, false, done));
    }

    @Override
    public void keepCopy(Runnable done) {
        submit(new Job(disk::keepCopy, false, done));
    }

    @Override
    public FlushCountStore flushCounter(String seat) {
        return task.host().flushCounter();
    }

    private void later(long delay, BooleanSupplier hung, Runnable step) {
        int started = generation;
        world.after(delay, () -> {
            if (!task.alive() || generation != started) {
                return;
            }
            if (hung.getAsBoolean()) {
                later(HANG_CHECK, hung, step);
            } else if (checkForDamage()) {
                step.run();
            }
        });
    }

    private boolean checkForDamage() {
        if (disk.isCorrupt()) {
            fail(Fault.CORRUPT, "block checksum mismatch");
        }
        return !failed;
    }

    private void failAsFull() {
        fail(Fault.WRITE_FAILED, NO_SPACE);
    }

    private void fail(Fault fault, String detail) {
        failed = true;
        if (fault == Fault.CORRUPT) {
            unreadable = true;
            endReads();
        }
        endPendingWork();
        report(fault, detail);
    }

    private void report(Fault fault, String detail) {
        Listener told = listener;
        if (told != null) {
            task.deliver(() -> told.onStoreFault(this, fault, detail));
        }
    }

    private void endPendingWork() {
        generation++;
        queue = new ArrayList<>();
        writing = false;
    }

    private final class FrozenImage implements Checkpoint {
        private final byte[] image;
        private final int partBytes;
        private boolean released;

        FrozenImage(byte[] image, int partBytes) {
            this.image = image;
            this.partBytes = partBytes;
        }

        @Override
        public long totalBytes() {
            return image.length;
        }

        @Override
        public void read(int part, Consumer<byte[]> done) {
            if (released) {
                throw new IllegalStateException("a released checkpoint was read");
            }
            int from = (int) Math.min(image.length, (long) part * partBytes);
            int to = Math.min(image.length, from + partBytes);
            DiskStore.this.read(() -> disk.isRotten() ? ROTTEN_PART : Arrays.copyOfRange(image, from, to), content -> {
                if (!failed) {
                    done.accept(content);
                }
            });
        }

        @Override
        public void release() {
            released = true;
        }
    }

    private final class Receiver implements Installation {
        private final ByteSink image = new ByteSink();
        private final NavigableMap<byte[], byte[]> rows = Disk.noRows();
        private String id = "";
        private boolean salvaged;

        @Override
        public void write(byte[] part, Runnable done) {
            checkCurrent();
            if (Arrays.equals(part, ROTTEN_PART)) {
                fail(Fault.BAD_COPY, "the copy of the tables is damaged at its source");
            }
            image.writeRaw(part);
            submit(new Job(() -> {}, false, done));
        }

        private void readImage() {
            ByteSource in = new ByteSource(image.toByteArray());
            id = in.readString();
            while (in.hasRemaining()) {
                rows.put(in.readBytes(), in.readBytes());
            }
        }

        @Override
        public void salvage(Consumer<Optional<Remains>> done) {
            checkCurrent();
            salvaged = true;
            try {
                readImage();
            } catch (MalformedException cutShort) {
                // The rows before the cut are whole.
            }
            Optional<Remains> remains = Optional.ofNullable(rows.pollLastEntry())
                    .map(last -> new Remains(
                            last.getKey(),
                            page(rows, new byte[0], new byte[] {StoreKeys.ROWS}, Integer.MAX_VALUE, Integer.MAX_VALUE)
                                    .rows()));
            submit(new Job(() -> {}, false, () -> done.accept(remains)));
        }

        @Override
        public void amend(WriteBatch batch, Runnable done) {
            checkCurrent();
            Disk.apply(batch, rows);
            submit(new Job(() -> {}, false, done));
        }

        @Override
        public void finish(Runnable done) {
            checkCurrent();
            if (!salvaged) {
                readImage();
            }
            submit(new Job(() -> disk.replace(rows, id), true, done));
            abandon();
        }

        @Override
        public void abandon() {
            if (installing == this) {
                installing = null;
            }
        }

        private void checkCurrent() {
            if (installing != this) {
                throw new IllegalStateException("an installation that has ended was used");
            }
        }
    }
}
