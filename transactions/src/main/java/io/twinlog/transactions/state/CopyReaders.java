package io.twinlog.transactions.state;

import io.twinlog.ports.Threads;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.commit.Safepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Reads the parts of copies, a {@link CopyRun} on each helper's thread and one on the loop's, which calls it. */
public final class CopyReaders {
    private static final int MOST = 4;

    private final MemoryState state;
    private final Safepoint safepoint;
    private final Threads threads;
    private final int partBytes;
    private final List<TableAccess> accesses = new ArrayList<>();

    public CopyReaders(MemoryState state, Safepoint safepoint, Threads threads, int partBytes) {
        this.state = state;
        this.safepoint = safepoint;
        this.threads = threads;
        this.partBytes = partBytes;
    }

    /** For a lock manager, whose workers write. They stay stopped. */
    public MemoryCopy readNow(byte[] cursor) {
        return finish(start(cursor));
    }

    /**
     * For a follower, whose workers may read meanwhile. The loop first ends its pass, which sends the part before. It never
     * sleeps until the helpers are done, since on busy cores each wake-up takes longer than a part.
     */
    public void readBesideWorkers(byte[] cursor, Consumer<MemoryCopy> done) {
        MemoryCopy copy = start(cursor);
        if (threads.helpers() == 0 || copy.needsSafepoint()) {
            done.accept(finish(copy));
        } else {
            threads.onLoop(() -> {
                safepoint.awaitReaders();
                done.accept(copy);
            });
        }
    }

    private MemoryCopy finish(MemoryCopy copy) {
        safepoint.awaitReaders();
        copy.listLackedEntries();
        return copy;
    }

    private MemoryCopy start(byte[] cursor) {
        Safepoint.Stopped stopped = safepoint.stopWorkers();
        int readers = Math.min(threads.helpers() + 1, MOST);
        // With less than half of a part, a run would hardly pay for waking its thread.
        MemoryCopy copy = new MemoryCopy(state, cursor, readers > 1 ? Math.ceilDiv(partBytes, 2) : partBytes, readers);
        List<CopyRun> runs = copy.runs();
        while (accesses.size() < runs.size()) {
            accesses.add(state.tables().store().newAccess(TableAccess.Mode.READING));
        }
        AtomicInteger unfinished = new AtomicInteger(runs.size());
        List<Share> shares = IntStream.range(0, runs.size())
                .mapToObj(number -> new Share(runs.get(number), accesses.get(number), unfinished))
                .toList();
        safepoint.lendForReading(stopped, () -> {
            // The loop takes what no helper has begun, so it never waits for a thread that has yet to wake.
            shares.reversed().forEach(share -> share.run(Integer.MAX_VALUE));
            for (int times = 0; unfinished.get() > 0; times++) {
                threads.awaitWorkers(times);
            }
        });
        for (int helper = 0; helper < runs.size() - 1; helper++) {
            threads.help(helper, shares.get(helper));
        }
        return copy;
    }

    private static final class Share implements Threads.Job {
        private final CopyRun run;
        private final TableAccess access;
        private final AtomicInteger unfinished;
        private final AtomicBoolean taken = new AtomicBoolean();

        Share(CopyRun run, TableAccess access, AtomicInteger unfinished) {
            this.run = run;
            this.access = access;
            this.unfinished = unfinished;
        }

        @Override
        public boolean run(int mostSteps) {
            if (taken.compareAndSet(false, true)) {
                run.read(access);
                unfinished.decrementAndGet();
            }
            return false;
        }
    }
}
