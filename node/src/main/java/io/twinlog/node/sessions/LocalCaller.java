package io.twinlog.node.sessions;

import io.twinlog.ports.Authenticator;
import io.twinlog.ports.Outlet;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.ReplyCodec;
import io.twinlog.protocol.wire.Wire;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/** A session for a part of the node itself, which speaks in requests and replies. Only its worker's thread may use it. */
public final class LocalCaller {
    private final Session session;

    /**
     * Says hello. Requests may follow at once.
     *
     * @param replies is called on the worker's thread, and may send more
     */
    public LocalCaller(Worker worker, Consumer<Reply> replies) {
        session = worker.open(new Decoder(reply -> worker.execute(() -> replies.accept(reply))), Authenticator.OPEN);
        send(new Request.Hello(Wire.LOWEST_VERSION, Wire.HIGHEST_VERSION, 0, ""));
    }

    public void send(Request request) {
        ByteSink frame = new FrameWriter().add(request).finish();
        session.receive(ByteBuffer.wrap(frame.array(), 0, frame.size()));
    }

    /** A session writes only whole frames. */
    record Decoder(Consumer<Reply> replies) implements Outlet {
        @Override
        public void write(byte[] bytes, int offset, int length) {
            for (ByteSource in = new ByteSource(bytes, offset, length); in.hasRemaining(); ) {
                for (ByteSource frame = in.readSlice(in.readInt()); frame.hasRemaining(); ) {
                    replies.accept(ReplyCodec.read(frame));
                }
            }
        }

        @Override
        public void flush() {}

        @Override
        public long unsentBytes() {
            return 0;
        }

        @Override
        public void setReading(boolean reading) {}

        @Override
        public void close(boolean gently) {}
    }
}
