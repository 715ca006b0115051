package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.HeapGauge;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.program.Program;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Every batch begins by reading the heap's gauge, so the gauge shows which thread runs it, and can hold that thread up. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkStealingTest implements HeapGauge {
    private static final String BUSY_THREAD = "worker-0";
    private static final int CALLS = 1000;

    private final CompletableFuture<String> thief = new CompletableFuture<>();

    @AutoClose
    private final TestEndpoint node;

    WorkStealingTest() throws IOException {
        node = new TestEndpoint(0, TestEndpoint.OPEN, this);
    }

    @Override
    public long allocatedBytes() {
        String thread = Thread.currentThread().getName();
        if (thread.equals(BUSY_THREAD)) {
            thief.completeOnTimeout("nobody", 15, TimeUnit.SECONDS).join();
        } else {
            thief.complete(thread);
        }
        return 0;
    }

    @Override
    public boolean isNearlyFull() {
        return false;
    }

    @Test
    void anIdleThreadRunsTheCallsThatWaitForABusyOneAndTheirRepliesKeepTheirOrder() throws Exception {
        node.workers.place(_ -> 1);
        try (RawClient first = connect();
                RawClient second = connect()) {
            awaitArrival(0);
            awaitArrival(1);
            sendAtOnce(List.of(first, second));

            assertThat(thief).succeedsWithin(Duration.ofSeconds(30)).isIn("loop", "worker-1");
            for (RawClient client : List.of(first, second)) {
                for (long sequence = 1; sequence <= CALLS; sequence++) {
                    assertThat(((Reply.Failed) client.next()).sequence()).isEqualTo(sequence);
                }
            }
        }
    }

    private RawClient connect() throws IOException {
        RawClient client = new RawClient(node.port).hello("");
        assertThat(client.next()).isInstanceOf(Reply.Welcome.class);
        return client;
    }

    private void awaitArrival(int worker) {
        for (String thread = ""; !thread.equals(BUSY_THREAD); ) {
            thread = CompletableFuture.supplyAsync(
                            () -> Thread.currentThread().getName(), task -> node.workers.onWorker(worker, task))
                    .join();
        }
    }

    /** The busy thread finds the calls of all clients in one round of its sockets. */
    private void sendAtOnce(List<RawClient> clients) throws IOException {
        CompletableFuture<Boolean> frozen = new CompletableFuture<>();
        CompletableFuture<Boolean> sent = new CompletableFuture<>();
        node.workers.help(0, _ -> frozen.complete(true) && sent.join());
        frozen.join();
        Command read = new Command.Read(new Command.ProgramRef(0, new Program(List.of())), new byte[0], true);
        for (RawClient client : clients) {
            client.send(LongStream.rangeClosed(1, CALLS)
                    .mapToObj(sequence -> new Request.Call(sequence, 60_000, 0, null, read))
                    .toList());
        }
        sent.complete(false);
    }
}
