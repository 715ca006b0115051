package io.twinlog.management;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.node.activity.AuditEntry;
import io.twinlog.server.services.Operation;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The trail must not pass off a change as made if its site has given up the commit. */
class DiscardedChangesTest {
    static Stream<String> changes() {
        return Stream.concat(
                new ManagementService()
                        .operations().stream()
                                .filter(operation -> operation.effect() != Operation.Effect.READS)
                                .map(Operation::name),
                Stream.of(
                        "import users",
                        "assign sessions",
                        "stop waiting for sessions",
                        "forget sessions",
                        "refuse older brokers"));
    }

    @ParameterizedTest
    @MethodSource("changes")
    void eachKindIsMarked(String change) {
        for (String action : List.of(change, AuditEntry.STATED + change)) {
            AuditEntry entry = new AuditEntry("1.1", "", "root", "", "n1", action, "ada", "", 1, List.of(), null);

            assertThat(entry.discarded().action()).isEqualTo("discarded: " + action);
        }
    }
}
