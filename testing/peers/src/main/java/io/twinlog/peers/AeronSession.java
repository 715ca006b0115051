package io.twinlog.peers;

import static io.twinlog.peers.AeronTables.HEAD;

import io.aeron.Aeron;
import io.aeron.cluster.client.AeronCluster;
import io.aeron.logbuffer.Header;
import io.twinlog.bench.claim.Claim;
import io.twinlog.protocol.ErrorCode;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.BackoffIdleStrategy;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.UnsafeBuffer;
import org.jctools.queues.MpscUnboundedXaddArrayQueue;

/**
 * One session with an Aeron cluster, and its thread. It packs the waiting claims into one packet, and sends more without
 * waiting for answers, which come in order.
 */
final class AeronSession implements AutoCloseable {
    /** Aeron's own headers, and the cluster's. */
    private static final int HEADER_BYTES = 64;

    private static final long TIMEOUT_SECONDS = 90;
    private static final long KEEP_ALIVE_NANOS = 1_000_000_000;

    private interface Answer {
        void read(DirectBuffer in, int offset, int length);
    }

    private record Question(byte[] request, CompletableFuture<byte[]> reply) {}

    private final int recordBytes;
    private final int claimsPerMessage;
    private final AeronCluster cluster;
    private final Queue<Claim> waiting = new MpscUnboundedXaddArrayQueue<>(1024);
    private final Queue<Question> questions = new ConcurrentLinkedQueue<>();
    private final Queue<Claim> sent = new ArrayDeque<>();
    private final Queue<Answer> expected = new ArrayDeque<>();
    private final UnsafeBuffer out = new UnsafeBuffer(ByteBuffer.allocateDirect(AeronTables.MOST_MESSAGE_BYTES));
    private final Thread thread;
    private volatile boolean closed;

    /** Returns once the cluster has a leader. */
    AeronSession(Aeron aeron, String ingressEndpoints, int recordBytes) {
        this.recordBytes = recordBytes;
        claimsPerMessage = Math.max(1, (AeronSetup.MTU - HEADER_BYTES - HEAD) / (AeronTables.RECORD_AT + recordBytes));
        cluster = AeronCluster.connect(new AeronCluster.Context()
                .aeron(aeron)
                .egressListener(this::onMessage)
                .isIngressExclusive(true)
                .messageTimeoutNs(TimeUnit.SECONDS.toNanos(TIMEOUT_SECONDS))
                .ingressChannel(AeronSetup.channel("4m"))
                .ingressEndpoints(ingressEndpoints)
                .egressChannel(AeronSetup.ANY_PORT));
        thread = Thread.ofPlatform().daemon().name("peer-client").start(this::serve);
    }

    static IdleStrategy idleStrategy() {
        return new BackoffIdleStrategy(10, 20, 1000, 50_000);
    }

    void send(Claim claim) {
        waiting.add(claim);
    }

    byte[] ask(byte[] request) {
        Question question = new Question(request, new CompletableFuture<>());
        questions.add(question);
        return question.reply.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }

    private void serve() {
        IdleStrategy idle = idleStrategy();
        long keptAlive = System.nanoTime();
        int unsentBytes = 0;
        while (!closed && !cluster.isClosed()) {
            int work = 0;
            unsentBytes = unsentBytes > 0 ? unsentBytes : nextMessage();
            if (unsentBytes > 0 && cluster.offer(out, 0, unsentBytes) > 0) {
                unsentBytes = 0;
                work++;
            }
            work += cluster.pollEgress();
            if (System.nanoTime() - keptAlive > KEEP_ALIVE_NANOS && cluster.sendKeepAlive()) {
                keptAlive = System.nanoTime();
            }
            idle.idle(work);
        }
        // If the cluster ended the session, the driver must still hear of every claim.
        for (; !closed; idle.idle()) {
            Claim lost = sent.isEmpty() ? waiting.poll() : sent.remove();
            if (lost != null) {
                lost.fail(ErrorCode.UNKNOWN_OUTCOME.failure("the Aeron session has ended"));
                idle.reset();
            }
        }
    }

    /** Returns its length, or zero if there is nothing to send. */
    private int nextMessage() {
        Question question = questions.poll();
        if (question != null) {
            out.putBytes(0, question.request);
            expected.add((in, offset, length) -> question.reply.complete(bytes(in, offset, length)));
            return question.request.length;
        }
        int at = HEAD;
        int count = 0;
        for (Claim claim; count < claimsPerMessage && (claim = waiting.poll()) != null; count++) {
            out.putStringWithoutLengthAscii(at, claim.userName());
            out.putStringWithoutLengthAscii(at + AeronTables.CLIENT_AT, claim.clientId());
            out.putBytes(at + AeronTables.CONNECTION_AT, claim.connectionId());
            out.putBytes(at + AeronTables.RECORD_AT, claim.record());
            at += AeronTables.RECORD_AT + recordBytes;
            sent.add(claim);
        }
        if (count == 0) {
            return 0;
        }
        out.putLong(0, ClaimOperation.CLAIM.ordinal());
        expected.add(this::readClaims);
        return at;
    }

    @SuppressWarnings("unused") // The parameters are those of Aeron's listener.
    private void onMessage(long session, long timestamp, DirectBuffer in, int offset, int length, Header header) {
        expected.remove().read(in, offset, length);
    }

    private void readClaims(DirectBuffer in, int offset, int length) {
        long position = in.getLong(offset);
        for (int at = offset + HEAD; at < offset + length; at += 1 + recordBytes) {
            sent.remove().succeed(Peer.EPOCH, ++position, in.getByte(at) == 0 ? null : bytes(in, at + 1, recordBytes));
        }
    }

    private static byte[] bytes(DirectBuffer in, int offset, int length) {
        byte[] bytes = new byte[length];
        in.getBytes(offset, bytes);
        return bytes;
    }

    @Override
    public void close() {
        closed = true;
        try {
            thread.join();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
        cluster.close();
    }
}
