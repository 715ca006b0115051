package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Twinlog;
import io.twinlog.node.AdminHandler;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.admission.MemoryPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class AdminLimitTest extends EngineScenario {
    @Test
    void aFloodOfRequestsIsAnsweredAFewAtATime() {
        SimulatedNode node = follower();
        List<Runnable> answers = new ArrayList<>();
        node.node()
                .onAdmin((connection, sequence, _) ->
                        answers.add(() -> connection.send(new Reply.Done(sequence, 1, 0, new byte[] {'1'}))));

        List<CompletableFuture<String>> flood = many(500, _ -> on(node).adminAsync("status", ""));
        cluster.runFor(20 * MILLISECOND);

        assertThat(answers).hasSizeBetween(3, 16);
        int before = answers.size();
        CompletableFuture<String> bystander =
                cluster.connect().onNode(node.seat().address()).adminAsync("status", "");
        cluster.await("another connection's request is taken", () -> answers.size() > before);
        List<Runnable> taken = List.copyOf(answers);
        node.life().task().deliver(() -> taken.forEach(Runnable::run));
        assertThat(await(bystander)).isEqualTo("1");
        assertThat(flood).anyMatch(CompletableFuture::isDone);
    }

    @Test
    void manyFloodsKeepNoReportFromACallerThatAsksForOne() {
        SimulatedNode node = follower();
        List<Long> taken = new ArrayList<>();
        node.node().onAdmin((_, sequence, _) -> taken.add(sequence));
        for (Twinlog flooder : many(20, _ -> connectWithoutRetries())) {
            var _ = many(100, _ -> flooder.onNode(node.seat().address()).adminAsync("status", ""));
        }
        cluster.runFor(100 * MILLISECOND);
        int before = taken.size();

        CompletableFuture<String> modest = on(node).adminAsync("status", "");

        assertWaits(modest);
        assertThat(taken).hasSize(before + 1).hasSizeLessThan(70);
    }

    @Test
    void changesThatOthersHaveYetToReadKeepNoReportFromAnOperator() {
        SimulatedNode node = follower();
        node.node()
                .onAdmin(
                        (connection, sequence, _) -> connection.send(new Reply.Done(sequence, 1, 0, new byte[] {'1'})));
        assertThat(await(on(node).adminAsync("status", ""))).isEqualTo("1");
        MemoryPool answers = node.node().workers().getFirst().place().budget.answers();
        MemoryPool.Account watchers = answers.newAccount();

        watchers.add(answers.capacityBytes() * 3 / 2);
        assertThat(await(on(node).adminAsync("status", ""))).isEqualTo("1");

        watchers.add(answers.capacityBytes());
        assertThatThrownBy(() -> await(on(node).adminAsync("status", "")))
                .hasMessageContaining("too many operators' requests");
        watchers.add(-watchers.heldBytes());
    }

    @Test
    void aBugInAReportIsLoggedAndDoesNotLeaveTheLoop() {
        SimulatedNode node = follower();
        node.node().onAdmin((_, _, _) -> {
            throw new IllegalStateException("the report is broken");
        });

        // The simulator ends at any logged error, which a process does not.
        assertThatThrownBy(() -> await(on(node).adminAsync("status", "")))
                .hasMessageContaining("logged an error: An operator's request failed");
    }

    @Test
    void norDoesOneInAnOrder() {
        SimulatedNode node = follower();
        node.node().onAdmin(new AdminHandler() {
            @Override
            public void handle(ClientConnection connection, long sequence, Command.Admin command) {
                throw new IllegalStateException("the order is broken");
            }

            @Override
            public boolean isReport(Command.Admin command) {
                return false;
            }
        });

        assertThatThrownBy(() -> await(on(node).adminAsync("order", "")))
                .hasMessageContaining("logged an error: An operator's request failed");
    }
}
