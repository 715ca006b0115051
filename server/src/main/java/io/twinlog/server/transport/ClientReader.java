package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.RequestDecoder;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.server.security.Access;
import io.twinlog.server.security.Authenticator;
import io.twinlog.server.transport.RequestMemory.Loan;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Decodes a client's frames and checks its rights, on its I/O thread. It reads no further ahead than there is room. */
final class ClientReader extends FrameReader {
    /** In the bytes of {@link Loan}s: some two thousand small requests. */
    private static final long READ_AHEAD_BYTES = 4 << 20;
    /** A hello, and the few messages that a client sends without waiting for its answer. */
    private static final int FIRST_FRAME_BYTES = 2 * Wire.BATCH_BYTES;
    /** A frame holds its loan from its first byte, so it must not take for ever. */
    private static final long FRAME_SECONDS = 20;

    private final Clients clients;
    private final RequestMemory memory;
    private final Authenticator authenticator;
    private final Runnable onOpen;
    private final RequestDecoder decoder = new RequestDecoder();
    private final AtomicLong undeliveredBytes = new AtomicLong();

    private @Nullable Loan loan;
    private boolean awaitingLoan;
    private long framesRead;
    private boolean frameTimerSet;
    private @Nullable RemoteClient client;
    private boolean rejected;

    ClientReader(Channel channel, Clients clients, RequestMemory memory, Authenticator authenticator, Runnable onOpen) {
        super(channel);
        this.clients = clients;
        this.memory = memory;
        this.authenticator = authenticator;
        this.onOpen = onOpen;
        Sockets.boundReads(channel, Wire.BATCH_BYTES);
    }

    @Override
    protected boolean admit(int frameLength) {
        if (rejected) {
            return false;
        }
        Wire.checkFrameLength(frameLength, client == null ? FIRST_FRAME_BYTES : Wire.REQUEST_FRAME_BYTES);
        if (loan == null) {
            long undelivered = undeliveredBytes.get();
            if (undelivered >= READ_AHEAD_BYTES) {
                return false;
            }
            loan = memory.loanFor(frameLength, undelivered == 0);
            awaitingLoan = !loan.take(() -> channel.eventLoop().execute(this::onLoanGranted));
        }
        return !awaitingLoan;
    }

    private void onLoanGranted() {
        awaitingLoan = false;
        if (channel.isOpen()) {
            resume();
            watchUnfinishedFrame();
        } else {
            repayUnusedLoan();
        }
    }

    private void repayUnusedLoan() {
        if (loan != null && !awaitingLoan) {
            loan.repay();
            loan = null;
        }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
        watchUnfinishedFrame();
    }

    private void watchUnfinishedFrame() {
        if (loan == null || awaitingLoan || frameTimerSet) {
            return;
        }
        frameTimerSet = true;
        long frame = framesRead;
        Runnable check = () -> {
            frameTimerSet = false;
            if (framesRead == frame) {
                Sockets.close(channel);
            } else {
                watchUnfinishedFrame();
            }
        };
        var _ = channel.eventLoop().schedule(check, FRAME_SECONDS, TimeUnit.SECONDS);
    }

    @Override
    protected void onFrame(byte[] frame) {
        framesRead++;
        List<Request> requests = new ArrayList<>();
        List<Reply.Failed> refusals = new ArrayList<>(0);
        decoder.decode(new ByteSource(frame), request -> screen(request, requests, refusals), refusals::add);
        Loan used = loan;
        if (client == null || used == null) {
            repayUnusedLoan();
            if (!rejected) {
                throw new MalformedException("a connection must begin with a hello");
            }
            return;
        }
        loan = null;
        undeliveredBytes.addAndGet(used.bytes());
        clients.receive(client, new RemoteClient.Batch(requests, refusals, () -> onDelivered(used)));
    }

    private void screen(Request request, List<Request> allowed, List<Reply.Failed> refusals) {
        if (rejected) {
            return;
        }
        if ((client == null) != (request instanceof Request.Hello)) {
            throw new MalformedException("a connection must begin with a hello, and has only one");
        }
        try {
            if (request instanceof Request.Hello hello) {
                Access access = authenticator.admit(hello.token(), () -> Sockets.close(channel));
                client = new RemoteClient(channel, access, clients);
                onOpen.run();
            } else if (client != null) {
                client.access().check(request);
            }
            allowed.add(request);
        } catch (Failure failure) {
            if (request instanceof Request.Call call) {
                refusals.add(refusal(call, failure));
            } else {
                rejected = true;
                ReplyWriter.writeAndClose(channel, List.of(new Reply.Rejected(failure.code(), failure.getMessage())));
            }
        }
    }

    /** A call that is sent again may have run under the rights that the client had the first time. */
    private static Reply.Failed refusal(Request.Call call, Failure failure) {
        ErrorCode code = call.firstSent() == null ? failure.code() : ErrorCode.UNKNOWN_OUTCOME;
        return new Reply.Failed(call.sequence(), 0, code, failure.getMessage());
    }

    /** On the loop. */
    private void onDelivered(Loan used) {
        used.repay();
        long before = undeliveredBytes.getAndAdd(-used.bytes());
        if (before >= READ_AHEAD_BYTES && before - used.bytes() < READ_AHEAD_BYTES) {
            channel.eventLoop().execute(() -> {
                resume();
                watchUnfinishedFrame();
            });
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        repayUnusedLoan();
        if (client != null) {
            client.access().close();
            clients.disconnect(client);
        }
    }
}
