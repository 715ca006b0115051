package io.twinlog.transactions.diskrows;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Store;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FetchedRowsTest {
    private static byte[] key(int number) {
        return ByteBuffer.allocate(100).putInt(96, number).array();
    }

    /** The least of three, in this thread's own processor time, so that other work on the machine does not count. */
    private static long nanosToFile(IntFunction<FetchRequest> ranges) {
        List<FetchResult> found = IntStream.range(0, 30_000)
                .mapToObj(number -> new FetchResult(ranges.apply(number), new Store.Page(List.of(), false), 0, 0))
                .toList();
        long least = Long.MAX_VALUE;
        for (int round = 0; round < 3; round++) {
            long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            new FetchedRows().addAll(found);
            least = Math.min(least, ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before);
        }
        return least;
    }

    @Test
    void rangesWithOneStartAreFiledAboutAsFastAsOthers() {
        long apart = nanosToFile(number -> new FetchRequest(key(number), key(number + 1), 1));

        assertThat(nanosToFile(number -> new FetchRequest(key(0), key(number + 1), 1)))
                .isLessThan(30 * apart);
    }
}
