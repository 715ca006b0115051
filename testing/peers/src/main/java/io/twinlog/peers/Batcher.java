package io.twinlog.peers;

import io.twinlog.bench.claim.Claim;
import io.twinlog.protocol.ErrorCode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One broker's client for a store that takes batches. Each connection sends whatever is waiting, and never waits for more. */
final class Batcher implements AutoCloseable {
    /** A blocking connection. */
    interface Link extends AutoCloseable {
        /** Returns the answer to each claim, in order. */
        List<Reply> exchange(List<Claim> batch) throws IOException;

        @Override
        void close();
    }

    record Reply(long position, byte @Nullable [] oldRecord) {}

    private final BlockingQueue<Claim> waiting = new LinkedBlockingQueue<>();
    private final List<Thread> threads = new ArrayList<>();
    private final int batchSize;

    Batcher(int connections, int batchSize, Supplier<Link> connect) {
        this.batchSize = batchSize;
        for (int i = 0; i < connections; i++) {
            Link link = connect.get();
            threads.add(Thread.ofPlatform().daemon().name("peer-client").start(() -> serve(link)));
        }
    }

    void send(Claim claim) {
        waiting.add(claim);
    }

    private void serve(Link link) {
        List<Claim> batch = new ArrayList<>();
        try (link) {
            while (true) {
                batch.clear();
                batch.add(waiting.take());
                waiting.drainTo(batch, batchSize - 1);
                exchange(link, batch);
            }
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }

    private static void exchange(Link link, List<Claim> batch) {
        List<Reply> replies;
        try {
            replies = link.exchange(batch);
        } catch (IOException | RuntimeException e) {
            batch.forEach(claim -> claim.fail(ErrorCode.UNKNOWN_OUTCOME.failure(e.toString())));
            return;
        }
        for (int i = 0; i < batch.size(); i++) {
            batch.get(i)
                    .succeed(
                            Peer.EPOCH,
                            replies.get(i).position(),
                            replies.get(i).oldRecord());
        }
    }

    @Override
    public void close() {
        threads.forEach(Thread::interrupt);
    }
}
