package io.twinlog.node.sessions;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.EncodedCall;
import io.twinlog.protocol.wire.EncodedProgram;
import io.twinlog.protocol.wire.RequestDecoder;
import java.util.concurrent.TimeUnit;

/**
 * Refuses the calls in a session's inbox whose time has run out, without waiting for their turn. That may come only after their
 * client has given up, which could then not say that they never ran.
 */
final class ExpiredCalls {
    private final Session session;

    /** As of the last message that has arrived. */
    private long sentAtNanos = Long.MAX_VALUE;

    /** The calls behind an attach belong to a binding that is still to come. */
    private int unreadAttaches;

    ExpiredCalls(Session session) {
        this.session = session;
    }

    void onFrameBegun(Inbox.Frame frame) {
        frame.sentAtNanos = sentAtNanos;
    }

    void onArrived(Request request) {
        sentAtNanos = sentAtAfter(request, sentAtNanos);
        unreadAttaches += request instanceof Request.Attach ? 1 : 0;
    }

    void onArrived(Inbox.Frame frame, EncodedCall call) {
        frame.expiresNanos = Math.min(frame.expiresNanos, expiryOf(call, frame, sentAtNanos));
    }

    void onTaken(Request request) {
        unreadAttaches -= request instanceof Request.Attach ? 1 : 0;
    }

    static long sentAtAfter(Request request, long before) {
        return request instanceof Request.SentAt sent ? TimeUnit.MICROSECONDS.toNanos(sent.nodeMicros()) : before;
    }

    /** Any other call may have run, or has more to end than itself. It waits for its turn. */
    private static long expiryOf(EncodedCall call, Inbox.Frame frame, long sentAtNanos) {
        return call.firstSent() == null && (call.isRun() || call.isRead())
                ? Math.min(sentAtNanos, frame.arrivedNanos) + TimeUnit.MILLISECONDS.toNanos(call.timeoutMs())
                : Long.MAX_VALUE;
    }

    /** Returns about how many bytes it had to read, and tells the worker when the next call expires. */
    long refuse(long nowNanos) {
        long bytes = 0;
        for (Inbox.Frame frame : session.inbox.frames()) {
            if (frame.expiresNanos <= nowNanos && unreadAttaches == 0 && !session.outbox.isCongested()) {
                bytes += refuseIn(frame, nowNanos);
            }
            session.worker.shedBy(frame.expiresNanos);
            bytes += Long.BYTES;
        }
        return bytes;
    }

    private int refuseIn(Inbox.Frame frame, long nowNanos) {
        EncodedCall call = session.worker.screened;
        ByteSource in = frame.messages();
        int bytes = in.remaining();
        long sentAt = frame.sentAtNanos;
        frame.expiresNanos = Long.MAX_VALUE;
        while (in.hasRemaining()) {
            int at = in.position();
            if (EncodedCall.comesNext(in)) {
                call.read(in);
                long expiry = expiryOf(call, frame, sentAt);
                if (expiry > nowNanos) {
                    frame.expiresNanos = Math.min(frame.expiresNanos, expiry);
                } else if (session.inbox.isUnread(frame, at)
                        && !frame.isRefused(at)
                        && session.intake.refuseOutOfTurn(call)) {
                    frame.noteRefused(at);
                }
            } else if (EncodedProgram.comesNext(in)) {
                var _ = EncodedProgram.read(in);
            } else {
                sentAt = sentAtAfter(RequestDecoder.read(in), sentAt);
            }
        }
        call.clear();
        return bytes;
    }
}
