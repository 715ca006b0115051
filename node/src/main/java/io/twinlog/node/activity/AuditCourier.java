package io.twinlog.node.activity;

import io.twinlog.cluster.Logs;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.Lane;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.transactions.state.AuditNote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Takes a node's notes to the lock manager, one batch at a time, until that has committed them. Below feature level 8, a batch is committed
 * twice if the lock manager changes before it has answered. The loop alone uses it.
 */
public final class AuditCourier {
    /** Commits notes, and says whether that worked. It never calls back once this node has been deposed. */
    public interface Committer {
        void commit(List<AuditNote> notes, Consumer<Boolean> done);
    }

    /** The first byte of its messages, which belong to feature level 7. */
    private static final int PREFIX = 0xFE;

    private static final int MOST_WAITERS = 10_000;
    private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** Stands for this node as a sender. */
    private static final String SELF = "";

    private record Received(long batch, long leadership, boolean isCommitted) {}

    private final Logs logs;
    private final AuditQueue queue;
    private final Committer committer;
    private final SplittableRandom random;
    private final Map<String, Received> lastBySender = new HashMap<>();
    private List<AuditNote> batch = List.of();
    private long batchId;
    private long pauseNanos;
    private long sendAtNanos;

    /** Those whose notes may still be in the queue, and those whose notes are at the latest in the batch. */
    private final List<Runnable> awaitingQueue = new ArrayList<>();

    private final List<Runnable> awaitingBatch = new ArrayList<>();

    /** @param seed differs between a seat's processes, so that no batch is taken for an earlier one */
    public AuditCourier(Logs logs, AuditQueue queue, Committer committer, long seed) {
        this.logs = logs;
        this.queue = queue;
        this.committer = committer;
        this.random = new SplittableRandom(seed);
    }

    /** Runs the action once the notes that are listed now have been committed. While thousands wait, it is dropped. */
    public void whenDelivered(Runnable action) {
        if (awaitingQueue.size() < MOST_WAITERS) {
            awaitingQueue.add(action);
        }
    }

    /** Returns the nanoseconds until it has more to do. Notes from other threads wait for the loop's next pass. */
    public long poll(long nowNanos) {
        if (batch.isEmpty() && (nowNanos >= queue.dueAtNanos() || !awaitingQueue.isEmpty())) {
            takeBatch(nowNanos);
        }
        if (batch.isEmpty()) {
            return Long.MAX_VALUE;
        } else if (nowNanos >= sendAtNanos) {
            sendAtNanos = nowNanos + random.nextLong(pauseNanos / 2, pauseNanos);
            pauseNanos = Math.min(2 * pauseNanos, LONGEST_PAUSE_NANOS);
            send();
        }
        return sendAtNanos - nowNanos;
    }

    private void takeBatch(long nowNanos) {
        AuditQueue.Batch taken = queue.take();
        batch = taken.notes.stream().map(note -> note.seenBy(logs.name())).toList();
        batchId = random.nextLong();
        pauseNanos = FIRST_PAUSE_NANOS;
        sendAtNanos = nowNanos;
        if (taken.hasRoom()) {
            awaitingBatch.addAll(awaitingQueue);
            awaitingQueue.clear();
        }
        if (batch.isEmpty()) {
            onCommitted(batchId);
        }
    }

    private void send() {
        if (logs.featureLevel() < FeatureLevel.RELEASE_0_8) {
            return;
        }
        if (logs.leadership() != 0) {
            receive(SELF, batchId, batch);
        } else if (!logs.leaderAddress().isEmpty()) {
            logs.send(logs.leaderAddress(), Lane.BULK, message(batchId, batch));
        }
    }

    /** With no notes it says that the batch is committed. */
    private static byte[] message(long batch, List<AuditNote> notes) {
        return new ByteSink()
                .writeByte(PREFIX)
                .writeLong(batch)
                .writeList(notes, AuditNote::write)
                .toByteArray();
    }

    /** Returns false for a message that is not its own. */
    public boolean onMessage(String from, byte[] message) {
        if (message.length == 0 || Byte.toUnsignedInt(message[0]) != PREFIX) {
            return false;
        }
        ByteSource in = new ByteSource(message, 1, message.length - 1);
        long id = in.readLong();
        List<AuditNote> notes = in.readList(AuditNote::read);
        if (notes.isEmpty()) {
            onCommitted(id);
        } else {
            receive(from, id, notes);
        }
        return true;
    }

    private void receive(String from, long id, List<AuditNote> notes) {
        Received last = lastBySender.get(from);
        Received begun = new Received(id, logs.leadership(), false);
        if (last != null && last.batch == id && last.isCommitted) {
            acknowledge(from, id);
        } else if (begun.leadership != 0 && !begun.equals(last)) {
            lastBySender.put(from, begun);
            committer.commit(notes, worked -> {
                if (!worked) {
                    lastBySender.remove(from, begun);
                } else if (lastBySender.replace(from, begun, new Received(id, begun.leadership, true))) {
                    acknowledge(from, id);
                }
            });
        }
    }

    private void acknowledge(String sender, long id) {
        if (sender.equals(SELF)) {
            onCommitted(id);
        } else {
            logs.send(sender, Lane.BULK, message(id, List.of()));
        }
    }

    private void onCommitted(long id) {
        if (id == batchId) {
            batch = List.of();
            awaitingBatch.forEach(Runnable::run);
            awaitingBatch.clear();
        }
    }
}
