package io.twinlog.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.twinlog.checker.history.Downtime;
import io.twinlog.checker.history.History;
import io.twinlog.faults.report.Chronicle;
import io.twinlog.faults.report.Page;
import java.io.PrintWriter;
import java.io.Writer;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class FaultLogTest {
    private static final List<String> SEATS = List.of("a:1", "b:1", "c:1");

    private final Chronicle chronicle = new Chronicle(new PrintWriter(Writer.nullWriter()));
    private final History history = new History();

    @Test
    void aSeatIsDownUntilItIsUp() {
        List<String> text = List.of("1800000002.5 up a:1", "", "1800000001 down a:1 b:1", "1800000001.2 cut c:1");
        FaultLog.parse(text, SEATS).copyTo(chronicle, history);
        long down = chronicle.nanosAt(Instant.ofEpochSecond(1_800_000_001));
        assertThat(history.downtimes())
                .extracting(Downtime::seat, Downtime::from, Downtime::until)
                .containsExactly(tuple("a:1", down, down + 1_500_000_000), tuple("b:1", down, Long.MAX_VALUE));
    }

    @Test
    void aBadLineIsNamed() {
        assertThatThrownBy(() -> FaultLog.parse(List.of("1 note", "down a:1"), SEATS))
                .hasMessageContaining("line 2");
        assertThatThrownBy(() -> FaultLog.parse(List.of("1 down d:1"), SEATS)).hasMessageContaining("not among");
    }

    @Test
    void aNoteStaysTextOnThePage() {
        FaultLog.parse(List.of("1800000001 <script>"), SEATS).copyTo(chronicle, history);
        assertThat(Page.of(chronicle, "")).contains("&lt;script&gt;").doesNotContain("<script>");
    }
}
