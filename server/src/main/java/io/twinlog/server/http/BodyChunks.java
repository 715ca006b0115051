package io.twinlog.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Cuts a body into pieces as it is written, and holds at most one. */
final class BodyChunks extends OutputStream {
    static final int BYTES = 64 << 10;

    interface Sink {
        /** Takes over the piece. */
        void accept(ByteBuf piece) throws IOException;
    }

    private static final class NotShort extends IOException {
        private static final long serialVersionUID = 1;
    }

    private final ByteBufAllocator allocator;
    private final Sink sink;
    private @Nullable ByteBuf piece;

    BodyChunks(ByteBufAllocator allocator, Sink sink) {
        this.allocator = allocator;
        this.sink = sink;
    }

    /** The whole body, or null as soon as it proves longer than one piece. */
    static @Nullable ByteBuf ifShort(Consumer<OutputStream> body, ByteBufAllocator allocator) {
        Sink refuser = full -> {
            full.release();
            throw new NotShort();
        };
        try (BodyChunks pieces = new BodyChunks(allocator, refuser)) {
            body.accept(pieces);
            return pieces.piece == null ? allocator.ioBuffer(0) : pieces.piece.retain();
        } catch (UncheckedIOException e) {
            if (e.getCause() instanceof NotShort) {
                return null;
            }
            throw e;
        }
    }

    @Override
    public void write(int oneByte) throws IOException {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
        for (int done = 0; done < length; ) {
            if (piece != null && piece.readableBytes() == BYTES) {
                send();
            }
            piece = piece != null ? piece : allocator.ioBuffer(Math.min(length - done, BYTES), BYTES);
            int part = Math.min(length - done, piece.maxWritableBytes());
            piece.writeBytes(bytes, offset + done, part);
            done += part;
        }
    }

    /** Passes on what it holds. A flush does not, since writers flush whenever they end. */
    void send() throws IOException {
        ByteBuf full = piece;
        piece = null;
        if (full != null) {
            sink.accept(full);
        }
    }

    @Override
    public void close() {
        if (piece != null) {
            piece.release();
            piece = null;
        }
    }
}
