package io.twinlog.ports;

import io.twinlog.protocol.Sieve;
import io.twinlog.protocol.StoredRow;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * An ordered, checksummed key-value store on disk. A node has two, which cannot hold each other up: one for the disk
 * log and the node's identity, one for the disk tables. A crash keeps a prefix of the batches written, which includes
 * all that were synced. After a failure ({@link Listener}) the callbacks of pending and later calls are never run,
 * until the store is reopened or set aside. But reads go on after a write that the disk refused, and the log's store may still
 * finish a few small writes, in order and durably.
 */
public interface Store {
    /** Writes finish in order; several may share a flush. With {@code sync}, this and all before it are durable. */
    void write(WriteBatch batch, boolean sync, Runnable done);

    /** Lets the log's store keep later writes in files of feature level 5, until it is reopened or set aside. */
    default void useRedoLog() {}

    /** Lets the tables' store keep its outbox and change log in files of feature level 7, from now on. */
    default void keepPassingRowsApart() {}

    /** Makes all earlier writes durable. Unlike a synced write, it need not hold up later ones, which may finish first. */
    default void flush(Runnable done) {
        write(new WriteBatch(), true, done);
    }

    /** Offers the store more memory for its writes, in place of the last offer. Returns how much it has taken, or has yet to give back. */
    default long lend(long bytes) {
        return 0;
    }

    /** Takes all that was deleted out of the files of the log's store. Gives false if that cannot be done now. */
    default void scrub(Consumer<Boolean> done) {
        done.accept(true);
    }

    /** Reads see every write that had finished when they were asked for. They may finish in any order. */
    void get(List<byte[]> keys, Consumer<List<Optional<byte[]>>> done);

    /** Like {@link #get}, for values of unknown size: it may leave out the keys after the one that reaches the maximum. */
    default void getLeading(List<byte[]> keys, int maxBytes, Consumer<List<Optional<byte[]>>> done) {
        get(keys, done);
    }

    static boolean descends(byte[] from, byte[] to) {
        return Arrays.compareUnsigned(from, to) > 0;
    }

    /**
     * Rows from {@code from} towards {@code to}, in descending order if that is lower. The lower bound is included, and the
     * higher is not. Ends after the row that reaches either maximum.
     */
    void scan(byte[] from, byte[] to, int maxRows, int maxBytes, Consumer<Page> done);

    /**
     * Like {@link #scan}, for rows that this node can do without. Damage among them is {@link Fault#UNREAD_DAMAGE}, and gives an
     * empty page.
     */
    default void scanSpare(byte[] from, byte[] to, int maxRows, int maxBytes, Consumer<Page> done) {
        scan(from, to, maxRows, maxBytes, done);
    }

    /** Like {@link #scan}, but it gives nothing if it would take long, as it does where many rows were deleted. */
    default void scanBriefly(byte[] from, byte[] to, int maxRows, int maxBytes, Consumer<Optional<Page>> done) {
        scan(from, to, maxRows, maxBytes, page -> done.accept(Optional.of(page)));
    }

    /** Like {@link #scan}, but it may leave out the rows that the sieve skips. */
    default void sift(byte[] from, byte[] to, Sieve sieve, int maxRows, int maxBytes, Consumer<Page> done) {
        scan(from, to, maxRows, maxBytes, done);
    }

    /** The same for {@link #scanBriefly}. */
    default void siftBriefly(
            byte[] from, byte[] to, Sieve sieve, int maxRows, int maxBytes, Consumer<Optional<Page>> done) {
        sift(from, to, sieve, maxRows, maxBytes, page -> done.accept(Optional.of(page)));
    }

    /** For how long the disk has been at work on a read that it has yet to answer. */
    default long slowestReadNanos() {
        return 0;
    }

    /** A view of the store with every write before this call and no later one, to be read here while writes go on. */
    void snapshot(Consumer<Snapshot> done);

    /** A frozen image of the store with every write before this call, to stream to another node or a backup. */
    void checkpoint(Consumer<Checkpoint> done);

    /** Gives the id that the content got when it began empty. A checkpoint passes it on. Empty if the store keeps none. */
    default void contentId(Consumer<String> done) {
        done.accept("");
    }

    /** Reads all that a checkpoint would hold, in the background, and reports {@link Fault#UNREAD_DAMAGE} if it finds any. */
    default void examine() {}

    /** Starts to receive a checkpoint, beside the present content. Ends any earlier unfinished one. */
    Installation install();

    /** Makes a store that is damaged or out of date usable and empty. Its files are kept aside, with any earlier ones. */
    void setAside(Runnable done);

    /** Deletes the files that were set aside, once the node has caught up without them. */
    void discardSetAside();

    /** Durably makes the next {@link #discardSetAside} keep the files for good, since no other node may have their content. */
    default void keepSetAside(Runnable done) {
        done.run();
    }

    /** Keeps a copy of the present content for good, beside the files that {@link #keepSetAside} keeps. */
    default void keepCopy(Runnable done) {
        done.run();
    }

    /**
     * Tries a synced write beside the store's own files, and gives the bytes that are free there, or zero if it failed.
     * It is answered after a failure too.
     */
    void probe(LongConsumer room);

    /**
     * Closes the files and recovers from them as after a crash, which ends a failure. Earlier calls may never finish,
     * and earlier checkpoints and installations are void.
     */
    void reopen(Runnable done);

    /**
     * The place outside this store's folder for a count of its flushes. It is asked for once.
     *
     * @param seat tells apart nodes on one machine that have their data under the same path, as containers may
     */
    default FlushCountStore flushCounter(String seat) {
        return FlushCountStore.inMemory();
    }

    record Page(List<StoredRow> rows, boolean more) {}

    /** Its scans may never finish once it is released, or the store is reopened, replaced or set aside. */
    interface Snapshot {
        /** Like {@link Store#scan}. */
        void scan(byte[] from, byte[] to, int maxRows, int maxBytes, Consumer<Page> done);

        /** Like {@link Store#scanSpare}, but damage gives no page. */
        default void scanSpare(byte[] from, byte[] to, int maxRows, int maxBytes, Consumer<Optional<Page>> done) {
            scan(from, to, maxRows, maxBytes, page -> done.accept(Optional.of(page)));
        }

        /** Like {@link Store#getLeading}. */
        void getLeading(List<byte[]> keys, int maxBytes, Consumer<List<Optional<byte[]>>> done);

        void release();
    }

    interface Checkpoint {
        long totalBytes();

        /** Part number {@code part}, from zero, of about a MiB; empty past the end. The same part may be read again. */
        void read(int part, Consumer<byte[]> done);

        void release();
    }

    /** @param state the rows that were kept before {@link StoreKeys#ROWS} */
    record Remains(byte[] end, List<StoredRow> state) {}

    interface Installation {
        /** Takes the parts of one checkpoint, in order. */
        void write(byte[] part, Runnable done);

        /** Takes no more parts, and keeps the rows up to some key. Gives nothing if too little has come. */
        void salvage(Consumer<Optional<Remains>> done);

        /** Changes what was salvaged. */
        void amend(WriteBatch batch, Runnable done);

        /** Durably replaces the store's content. A crash leaves the old content or the new. */
        void finish(Runnable done);

        void abandon();
    }

    enum Fault {
        /** A checksum failed, at start-up or later. */
        CORRUPT,
        /** A write failed, as on a full disk. What was synced is intact. */
        WRITE_FAILED,
        /** A checkpoint that was being installed is damaged. The store's content is intact, and it stops as after a failed write. */
        BAD_COPY,
        /** A part of the files that the running store has not needed is damaged. This is no failure, and the store goes on. */
        UNREAD_DAMAGE
    }

    interface Listener {
        void onStoreFault(Store store, Fault fault, String detail);
    }
}
