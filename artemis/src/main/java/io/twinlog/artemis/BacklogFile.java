package io.twinlog.artemis;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;

/** A queue of bytes in a temporary file. */
final class BacklogFile {
    private static final int CHUNK_BYTES = 64 << 10;

    private final FileChannel file;
    private long written;
    private long read;

    BacklogFile() throws IOException {
        file = FileChannel.open(Files.createTempFile("twinlog-backlog", null), READ, WRITE, DELETE_ON_CLOSE);
    }

    void append(ByteBuf bytes) throws IOException {
        while (bytes.isReadable()) {
            written += bytes.readBytes(file, written, bytes.readableBytes());
        }
    }

    boolean hasNext() {
        return read < written;
    }

    ByteBuf next() throws IOException {
        ByteBuf chunk = Unpooled.buffer((int) Math.min(CHUNK_BYTES, written - read));
        if (chunk.writeBytes(file, read, chunk.capacity()) < 0) {
            throw new EOFException("the file of a backlog was cut short");
        }
        read += chunk.readableBytes();
        return chunk;
    }

    void close() {
        try {
            file.close();
        } catch (IOException harmless) {
            // Nothing more will be read from it.
        }
    }
}
