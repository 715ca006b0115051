package io.twinlog.simulation.engine;

import static io.twinlog.client.Terms.value;
import static io.twinlog.simulation.world.Time.MICROSECOND;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Result;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.StepResult;
import io.twinlog.simulation.SimulatedNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Many clients fight over a few rows from several workers, and the answers must be those of one thread running the calls
 * in the order of their versions.
 */
class WorkersTest extends EngineScenario {
    private static final int KEYS = 12;
    private static final int CLIENTS = 12;
    private static final int CALLS_PER_ROUND = 40;

    private enum Kind {
        WRITE,
        /** Also writes a disk row, so the loop runs it under locks. */
        MIXED,
        READ,
        /** Writes both rows, and then fails. */
        ABORT
    }

    private record Sent(Kind kind, String first, String second, long token, CompletableFuture<Result> answer) {}

    private final List<Sent> sent = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "failovers", "broken connections"})
    void theOrderOfTheVersionsIsASerialOrder(String trouble) {
        Random random = new Random(1);
        List<Twinlog> clients = many(CLIENTS, _ -> cluster.connect());
        int mostWorkers = 0;
        for (int round = 0; round < 12; round++) {
            SimulatedNode manager = manager();
            mostWorkers = Math.max(mostWorkers, manager.node().workers().size());
            clients.forEach(client -> many(CALLS_PER_ROUND, _ -> sent.add(send(client, random))));
            cluster.runFor(random.nextLong(100 * MICROSECOND, 2 * MILLISECOND));
            if (trouble.equals("broken connections")) {
                cluster.clients().forEach(client -> client.openSockets().forEach(socket -> socket.sever(0)));
            }
            if (trouble.equals("failovers") || manager.node().workers().size() == 1) {
                failOver();
            }
            cluster.await("all are answered", () -> sent.stream().allMatch(call -> call.answer.isDone()));
        }

        assertThat(mostWorkers).isGreaterThan(1);
        Map<String, Long> rows = replay();
        rows.forEach((key, token) -> assertThat(count(MEMORY, key)).isEqualTo(token));
    }

    private Sent send(Twinlog client, Random random) {
        int index = random.nextInt(KEYS);
        String first = "k" + index;
        String second = "k" + (index + 1 + random.nextInt(KEYS - 1)) % KEYS;
        long token = sent.size() + 1L;
        int draw = random.nextInt(100);
        Kind kind = draw < 2 ? Kind.MIXED : draw < 12 ? Kind.ABORT : draw < 45 ? Kind.READ : Kind.WRITE;
        Steps steps = steps(writer -> {
            for (String key : List.of(first, second)) {
                var _ = kind == Kind.READ ? writer.get(MEMORY, id(key)) : writer.put(MEMORY, row(key, token));
            }
            if (kind == Kind.MIXED) {
                writer.put(DISK, row(first, token)).quiet();
            } else if (kind == Kind.ABORT) {
                writer.abort(value("no"));
            }
        });
        return new Sent(kind, first, second, token, client.runAsync(steps));
    }

    private Map<String, Long> replay() {
        Map<String, Long> rows = new HashMap<>();
        sent.stream()
                .filter(call -> call.kind == Kind.ABORT)
                .forEach(call -> assertFails(call.answer, ErrorCode.ABORTED));
        // A read has the version of the last write before it.
        List<Sent> inOrder = sent.stream()
                .filter(call -> call.kind != Kind.ABORT)
                .sorted(Comparator.comparing((Sent call) -> call.answer.join().version())
                        .thenComparing(call -> call.kind == Kind.READ))
                .toList();
        for (Sent call : inOrder) {
            Result result = call.answer.join();
            assertThat(List.of(seen(result, 0), seen(result, 1)))
                    .as("%s at %s", call.kind, result.version())
                    .containsExactly(rows.getOrDefault(call.first, 0L), rows.getOrDefault(call.second, 0L));
            if (call.kind != Kind.READ) {
                rows.put(call.first, call.token);
                rows.put(call.second, call.token);
            }
        }
        return rows;
    }

    private static long seen(Result result, int step) {
        StepResult.OneRow found = (StepResult.OneRow) result.steps().get(step);
        return found.row() == null
                ? 0
                : result.toRow(found.tableId(), found.row()).getLong("count");
    }
}
