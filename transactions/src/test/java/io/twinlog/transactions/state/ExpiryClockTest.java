package io.twinlog.transactions.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Clock;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.HistoryId;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.commit.TestThreads;
import io.twinlog.transactions.diskrows.DiskRows;
import org.junit.jupiter.api.Test;

class ExpiryClockTest {
    private static final Clock STOPPED = new Clock() {
        @Override
        public long nowNanos() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    };

    /** Rows that the second wrote would otherwise go early under the third. */
    @Test
    void aLockManagerGoesOnFromTheLastOnesTimeThoughAnEarlierOneWasAhead() {
        TestThreads threads = new TestThreads(0);
        Safepoint safepoint = new Safepoint(threads, threads);
        MemoryState memory = new MemoryState(safepoint, new HistoryId(1, 1), 1, new DiskRows(safepoint, 1, 1000, 1000));

        assertThat(resumeAfterNote(memory, 1, 9000)).isEqualTo(9000);
        assertThat(resumeAfterNote(memory, 2, 5000)).isEqualTo(5000);
    }

    private static long resumeAfterNote(MemoryState memory, long registration, long millis) {
        ExpiryClock leader = new ExpiryClock(memory);
        leader.start(STOPPED, millis);
        byte[] note = leader.newNote(registration);
        memory.tables()
                .owned(TableRef.NOTES.id())
                .put(new RowKey(ExpiryClock.NOTE), note, 0, note.length, new ByteSink());
        assertThat(memory.expiryClock().resume(STOPPED)).isTrue();
        return memory.expiryClock().nowMillis();
    }
}
