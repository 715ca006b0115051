package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.twinlog.node.leader.EngineSettings;
import io.twinlog.node.sessions.Worker;
import io.twinlog.node.sessions.WorkerGroup;
import io.twinlog.ports.Authenticator;
import io.twinlog.ports.Clock;
import io.twinlog.ports.HeapGauge;
import io.twinlog.transactions.admission.HeapBudget;
import io.twinlog.transactions.commit.Counters;
import io.twinlog.transactions.commit.Safepoint;
import io.twinlog.transactions.diskrows.DiskRows;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/** No thread runs this slot. A batch begins by reading the clock, so the clock does the batch's work. */
class WorkerSlotTest implements Clock {
    private final Queue<Runnable> inNextBatch = new ArrayDeque<>();

    @Override
    public long nowNanos() {
        while (!inNextBatch.isEmpty()) {
            inNextBatch.remove().run();
        }
        return 0;
    }

    @Override
    public long wallMillis() {
        return 0;
    }

    @Test
    void theRepliesOfABatchThatWasStolenAsTheNodeStoppedAreReleased() throws IOException {
        UnpooledByteBufAllocator buffers = new UnpooledByteBufAllocator(false);
        EmbeddedChannel socket = new EmbeddedChannel();
        socket.config().setAllocator(buffers);
        try (TestEndpoint node = new TestEndpoint();
                Loop stopped = new Loop("stopped", node.bugs::add)) {
            Safepoint safepoint = new Safepoint(node.workers, this);
            try (DiskRows rows = new DiskRows(safepoint, 1, 1 << 10, 1 << 10)) {
                HeapBudget budget = new HeapBudget(this, EngineSettings.DEFAULT.pendingBytes());
                WorkerGroup group =
                        new WorkerGroup(this, HeapGauge.NONE, node.workers, safepoint, budget, rows, new Counters());
                CarrierThread host = new CarrierThread(stopped, () -> {});
                WorkerSlot slot = new WorkerSlot(host);
                slot.setWorker(new Worker(0, group, node));
                slot.deliver(() -> {});
                inNextBatch.add(() -> new ClientChannel(socket, slot).write(new byte[100], 0, 100));
                var _ = host.pass(() -> slot.steal() ? 0 : 1, List.of());
                assertThat(usedBytes(buffers))
                        .as("the reply waits for its socket's thread")
                        .isPositive();

                slot.closeStranded();

                assertThat(usedBytes(buffers)).isZero();
            }
        }
    }

    private static long usedBytes(UnpooledByteBufAllocator buffers) {
        return buffers.metric().usedDirectMemory() + buffers.metric().usedHeapMemory();
    }

    @Test
    void aNewSocketThatWasOnItsWayAsTheNodeStoppedIsClosedAndKeepsNoBuffer() {
        try (Loop stopped = new Loop("stopped", _ -> {})) {
            WorkerSlot slot = new WorkerSlot(new CarrierThread(stopped, () -> {}));
            EmbeddedChannel socket = new EmbeddedChannel();
            ClientChannel client = new ClientChannel(socket, slot);
            socket.pipeline().addLast(client);
            client.moveToWorker(Authenticator.OPEN, new ReadSizes());
            ByteBuf firstBytes = Unpooled.buffer().writeLong(1);
            socket.pipeline().fireChannelRead(firstBytes);

            slot.closeStranded();

            assertThat(firstBytes.refCnt()).isZero();
            assertThat(socket.isOpen()).isFalse();
        }
    }
}
