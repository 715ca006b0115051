package io.twinlog.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

class KeyedRequestsTest {
    /** Each look at the whole program lists its steps, so the bytes that are allocated count those looks. */
    @Test
    void theCheckOfAProgramFullOfRecordsLooksAtItOnce() {
        Map<String, Expression> values = Map.of("results", Expression.Context.RESULTS);
        Step record = new Step.Row(Step.RowOperation.PUT, KeyedRequests.IN_MEMORY.name(), values, null, null, true);
        Program program = new Program(Collections.nCopies(Limits.STEPS, record));
        ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long before = threads.getCurrentThreadAllocatedBytes();

        KeyedRequests.checkPlaceOfRecord(program, Schema.EMPTY);

        assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(16 << 20);
    }
}
