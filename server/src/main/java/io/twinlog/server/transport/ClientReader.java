package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.twinlog.core.port.Arrival;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Decodes a client's frames and checks its rights, on its I/O thread. Its {@link Backlog} sets the pace. */
final class ClientReader extends FrameReader {
    /** Room for a hello with the longest token. */
    private static final int FIRST_FRAME_BYTES = 4 * Wire.TOKEN_BYTES;
    /** A frame holds its loan from its first byte, so it must not take for ever. */
    private static final long FRAME_NANOS = TimeUnit.SECONDS.toNanos(30);
    /** The limit while others wait for memory. */
    private static final long HURRIED_FRAME_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Clients clients;
    private final RequestMemory memory;
    private final Authenticator authenticator;
    private final Runnable onOpen;
    private final RequestDecoder decoder = new RequestDecoder();
    private final Backlog backlog = new Backlog();
    private final Courier courier;

    private volatile Function<List<Request>, List<Arrival>> prebuilder = Arrival::plain;
    private @Nullable Access access;
    private @Nullable Loan loan;
    private boolean awaitingLoan;
    private long frameBegunAt;
    private boolean frameTimerSet;
    private @Nullable RemoteClient client;
    private boolean rejected;

    ClientReader(Channel channel, Clients clients, Authenticator authenticator, Runnable onOpen) {
        super(channel);
        this.clients = clients;
        this.memory = clients.requestMemory();
        this.authenticator = authenticator;
        this.onOpen = onOpen;
        this.courier = clients.courierOf(channel.eventLoop());
    }

    /** On the loop. */
    void prebuildWith(Function<List<Request>, List<Arrival>> prebuilder) {
        this.prebuilder = prebuilder;
    }

    @Override
    protected boolean admit(int frameLength) {
        if (rejected) {
            return false;
        }
        Wire.checkFrameLength(frameLength, client == null ? FIRST_FRAME_BYTES : Wire.REQUEST_FRAME_BYTES);
        if (loan == null) {
            if (backlog.isFull()) {
                return false;
            }
            // A stranger borrows nothing, or a few of them could use up the memory of all clients.
            loan = client == null ? new Loan(null, frameLength) : memory.loanFor(frameLength, backlog.bytes());
            awaitingLoan = !loan.take(() -> channel.eventLoop().execute(this::onLoanGranted));
        }
        frameBegunAt = System.nanoTime();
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
        var _ = channel.eventLoop().schedule(this::checkUnfinishedFrame, 1, TimeUnit.SECONDS);
    }

    private void checkUnfinishedFrame() {
        frameTimerSet = false;
        long limit = memory.isShort() ? HURRIED_FRAME_NANOS : FRAME_NANOS;
        if (loan != null && !awaitingLoan && System.nanoTime() - frameBegunAt > limit) {
            Sockets.close(channel);
        } else {
            watchUnfinishedFrame();
        }
    }

    @Override
    protected void onFrame(byte[] frame) {
        List<Request> requests = new ArrayList<>();
        List<Reply.Failed> refusals = new ArrayList<>(0);
        decoder.decode(new ByteSource(frame), request -> screen(request, requests, refusals), refusals::add);
        long now = System.nanoTime();
        // A client that does not read its answers gets no more of them, and is soon not read either.
        if (backlog.isLate(now) && channel.isWritable()) {
            shed(requests);
        }
        if (client == null || loan == null || (requests.isEmpty() && refusals.isEmpty())) {
            repayUnusedLoan();
            return;
        }
        List<Arrival> arrivals = prebuilder.apply(requests);
        Loan used = loan;
        loan = null;
        AtomicBoolean taken = backlog.add(used.bytes(), now);
        courier.toLoop(new RequestBatch(client, arrivals, List.copyOf(refusals), used, taken, backlog.isFull()));
    }

    /** Refuses new work without troubling the loop. */
    private void shed(List<Request> requests) {
        List<Reply> refusals = new ArrayList<>();
        long epoch = clients.epoch();
        requests.removeIf(request -> request instanceof Request.Call call
                && isNewWork(call)
                && refusals.add(new Reply.Failed(call.sequence(), epoch, ErrorCode.OVERLOADED, "the node is busy")));
        if (!refusals.isEmpty()) {
            var _ = ReplyWriter.write(channel, refusals);
        }
    }

    /** A call that was sent before may have committed, and only the node can say. */
    private static boolean isNewWork(Request.Call call) {
        return call.firstSent() == null
                && (call.command() instanceof Command.Run
                        || call.command() instanceof Command.Read
                        || (call.command() instanceof Command.Part part && part.first()));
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
                access = authenticator.admit(hello.token(), () -> Sockets.close(channel));
                client = new RemoteClient(channel, access, this, courier, clients);
                onOpen.run();
            } else if (access != null) {
                access.check(request);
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
    void onRoom() {
        channel.eventLoop().execute(() -> {
            resume();
            watchUnfinishedFrame();
        });
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        repayUnusedLoan();
        if (client != null && access != null) {
            access.close();
            clients.disconnect(client);
        }
    }
}
