package io.twinlog.transactions.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class TailTest implements Batch.Holder {
    private static final int WORKERS = 3;

    @AutoClose
    private final TestThreads threads = new TestThreads(WORKERS);

    private final Tail tail = new Tail(threads, 0, Long.MAX_VALUE);
    private final ByteSink entry = new ByteSink();
    private final List<Batch> complete = new ArrayList<>();
    private long gathered;

    private void gather() {
        gathered = tail.gather(gathered, entry, new ByteSink(), Integer.MAX_VALUE, complete::add);
    }

    /** Each record is the position that it was given. */
    private void write(Batch batch) {
        int at = batch.records().reserve(Integer.BYTES);
        batch.records().setInt(at, (int) tail.place(batch, 1, 1) + 1);
    }

    private void assertEntryIsInOrder(long positions) {
        ByteSource records = new ByteSource(entry.array(), 0, entry.size());
        for (int position = 1; position <= positions; position++) {
            assertThat(records.readInt()).isEqualTo(position);
        }
        assertThat(records.hasRemaining()).isFalse();
    }

    @Test
    void aBatchThatOnlyReadWaitsForTheWritesThatItMayHaveSeen() {
        Batch writer = new Batch(0, this);
        Batch reader = new Batch(1, this);
        write(writer);
        assertThat(tail.place(reader, 0, 1)).isOne();

        tail.hand(reader);
        gather();
        assertThat(complete).isEmpty();

        tail.hand(writer);
        gather();
        assertThat(complete).containsExactly(writer, reader);
    }

    @Test
    void interleavedGroupsEnterTheLogInTheOrderOfTheirPositions() {
        Batch first = new Batch(0, this);
        Batch second = new Batch(1, this);
        List.of(first, second, second, first, second).forEach(this::write);

        tail.hand(second);
        gather();
        assertThat(gathered).isZero();

        tail.hand(first);
        gather();
        assertEntryIsInOrder(5);
        assertThat(complete).containsExactly(first, second);
    }

    @Test
    void underRealThreadsASafepointHasNoWorkerRunningAndEveryPositionGathered() {
        Safepoint safepoint = new Safepoint(threads, threads);
        AtomicInteger inside = new AtomicInteger();
        AtomicBoolean over = new AtomicBoolean();
        for (int number = 0; number < WORKERS; number++) {
            int worker = number;
            threads.onWorker(worker, () -> {
                while (!over.get()) {
                    if (safepoint.enter(worker) != Safepoint.Entry.REFUSED) {
                        inside.incrementAndGet();
                        Batch batch = new Batch(worker, this);
                        write(batch);
                        write(batch);
                        tail.hand(batch);
                        inside.decrementAndGet();
                        safepoint.leave(worker);
                    }
                    LockSupport.parkNanos(1);
                }
            });
        }

        try {
            for (int round = 0; round < 500 || gathered < 20_000; round++) {
                gather();
                safepoint.stopWorkers();
                gather();
                assertThat(inside).hasValue(0);
                assertThat(gathered).isEqualTo(tail.position());
                complete.clear();
                safepoint.resumeWorkers();
            }
        } finally {
            over.set(true);
        }
        assertEntryIsInOrder(gathered);
    }

    @Override
    public void onCommitted() {}

    @Override
    public void onAbandoned() {}
}
