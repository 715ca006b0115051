package io.twinlog.server.backup;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.server.storage.Folders;
import io.twinlog.transactions.state.LoggedCommit;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/** A small, checksummed file beside the changes. It is replaced whole, and a restore can do without it. */
final class SideFile {
    private SideFile() {}

    static void write(Path file, ByteSink out) throws IOException {
        byte[] content = out.toByteArray();
        Path draft = Files.createTempFile(file.resolveSibling(""), file.getFileName() + ".", ".partial");
        Files.write(
                draft,
                new ByteSink()
                        .writeInt(LoggedCommit.checksum(content, 0, content.length))
                        .toByteArrayWith(content));
        Folders.rename(draft, file);
    }

    /** Empty if it is missing or damaged. */
    static Optional<ByteSource> read(Path file) throws IOException {
        byte[] bytes = Folders.exists(file) ? Files.readAllBytes(file) : new byte[0];
        ByteSource in = new ByteSource(bytes);
        return bytes.length > Integer.BYTES
                        && in.readInt() == LoggedCommit.checksum(bytes, Integer.BYTES, in.remaining())
                ? Optional.of(in)
                : Optional.empty();
    }
}
