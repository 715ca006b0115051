package io.twinlog.transactions.state;

import io.twinlog.ports.Threads;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.commit.Safepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Writes one lot of {@link RowImages} at a time, on the loop or on helpers' threads beside it. Helpers have the tables on
 * {@link Safepoint#lend loan}, so nobody reads while they stand at different places in the log.
 */
final class Appliers {
    static final int MOST = 4;

    private final Safepoint safepoint;
    private final Threads threads;
    private final MemoryTables tables;
    private final List<ImageWriter> alone;
    /** The writers are made when they are first needed. */
    private final List<ImageWriter> together = new ArrayList<>();

    private final AtomicInteger unfinished = new AtomicInteger();
    private List<ImageWriter> writers;

    Appliers(Safepoint safepoint, Threads threads, MemoryTables tables) {
        this.safepoint = safepoint;
        this.threads = threads;
        this.tables = tables;
        alone = List.of(
                new ImageWriter(tables, tables.store(safepoint.stopWorkers()).access()));
        writers = alone;
    }

    /** @param wanted how many helpers; with none, the images are written when this returns */
    void start(Safepoint.Stopped stopped, RowImages images, int wanted) {
        int helpers = Math.min(wanted, Math.min(MOST, threads.helpers()));
        while (helpers > 1 && together.size() < helpers) {
            together.add(new ImageWriter(tables, tables.store().newAccess(TableAccess.Mode.APPLYING)));
        }
        writers = helpers > 1 ? List.copyOf(together.subList(0, helpers)) : alone;
        for (int number = 0; number < writers.size(); number++) {
            writers.get(number).begin(images, number, writers.size());
        }
        if (helpers == 0) {
            writers.getFirst().write(Integer.MAX_VALUE);
            return;
        }
        unfinished.set(helpers);
        List<Share> shares = writers.stream().map(Share::new).toList();
        safepoint.lend(stopped, () -> await(shares));
        for (int helper = 0; helper < helpers; helper++) {
            threads.help(helper, shares.get(helper));
        }
    }

    boolean areDone() {
        return unfinished.get() == 0;
    }

    /**
     * Takes the rows that one source's images replaced. The appliers must be done, and sources are taken in their
     * order.
     */
    OldRows takeOldRows(RowImages images, int source, int firstImage, int endImage) {
        return writers.size() == 1
                ? OldRows.of(writers.getFirst().takeOldRows(source))
                : new OldRows(
                        writers.stream()
                                .map(writer -> writer.takeOldRows(source))
                                .toList(),
                        images.parts(firstImage, endImage));
    }

    /** Runs after the last use of the old rows. */
    void end() {
        writers.forEach(ImageWriter::end);
    }

    /** The loop takes the shares that no helper has begun, so it never waits for a thread that has yet to wake. */
    private void await(List<Share> shares) {
        for (Share share : shares) {
            if (share.taken.compareAndSet(false, true)) {
                share.writer.write(Integer.MAX_VALUE);
                unfinished.decrementAndGet();
            }
        }
        for (int times = 0; !areDone(); times++) {
            threads.awaitWorkers(times);
        }
    }

    private final class Share implements Threads.Job {
        final ImageWriter writer;
        final AtomicBoolean taken = new AtomicBoolean();
        private boolean begun;

        Share(ImageWriter writer) {
            this.writer = writer;
        }

        @Override
        public boolean run(int mostSteps) {
            if (!begun && !taken.compareAndSet(false, true)) {
                return false;
            }
            begun = true;
            if (writer.write(mostSteps)) {
                return true;
            }
            if (unfinished.decrementAndGet() == 0) {
                threads.wakeLoop();
            }
            return false;
        }
    }
}
