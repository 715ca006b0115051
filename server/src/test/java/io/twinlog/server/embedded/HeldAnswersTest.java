package io.twinlog.server.embedded;

import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Twinlog;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.JsonTransactions;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeldAnswersTest {
    private static final Duration PATIENCE = Duration.ofSeconds(60);

    private static long liveBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    @Test
    void anAnswerThatWaitsForItsReaderKeepsNoProgram(@TempDir Path data) throws Exception {
        List<String> addresses = FreeAddresses.take(2);
        TwinlogServer node = TwinlogServer.start(TwinlogServer.settings("n1", "n1=" + addresses.get(0))
                .data(data)
                .http(addresses.get(1))
                .build());
        try {
            node.awaitReady(PATIENCE);
            Twinlog db = node.connect(options -> options.timeout(PATIENCE));
            db.tables().create(memoryTable("t").key("id", INT64));
            String get = "{\"op\": \"get\", \"table\": \"t\", \"key\": {\"id\": 1}, \"quiet\": true}";
            byte[] request =
                    ("{\"steps\": [" + String.join(",", Collections.nCopies(9000, get)) + "]}").getBytes(UTF_8);
            List<Json.Output> answers = new ArrayList<>();
            for (int i = 0; i < 30; i++) {
                answers.add(new JsonTransactions(db, null).run(request).join().json());
            }

            long holding = liveBytes();
            assertThat(Json.text(answers.getLast())).contains("null");
            answers.clear();

            assertThat(holding - liveBytes()).isLessThan(16 << 20);
        } finally {
            node.kill();
        }
    }
}
