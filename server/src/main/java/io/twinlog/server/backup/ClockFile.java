package io.twinlog.server.backup;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.server.storage.Folders;
import io.twinlog.transactions.state.LoggedCommit;
import io.twinlog.transactions.state.StoredTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * The cluster's last known {@link StoredTime}, whose witnesses tell a restored cluster how much time has passed.
 *
 * @param fileNumber of the last file of changes by then
 */
public record ClockFile(int fileNumber, long epoch, StoredTime time) {
    private static final String NAME = ".clock";

    void writeTo(Path folder) throws IOException {
        byte[] content = time.write(new ByteSink().writeVarLong(fileNumber).writeVarLong(epoch))
                .toByteArray();
        Path draft = Files.createTempFile(folder, NAME + ".", ".partial");
        Files.write(
                draft,
                new ByteSink()
                        .writeInt(LoggedCommit.checksum(content, 0, content.length))
                        .toByteArrayWith(content));
        Folders.rename(draft, folder.resolve(NAME));
    }

    /** Empty if it is missing or damaged. Rows then live longer, as they do on machines that have booted since. */
    static Optional<ClockFile> in(Path folder) throws IOException {
        byte[] bytes = Folders.exists(folder.resolve(NAME)) ? Files.readAllBytes(folder.resolve(NAME)) : new byte[0];
        ByteSource in = new ByteSource(bytes);
        return bytes.length > Integer.BYTES
                        && in.readInt() == LoggedCommit.checksum(bytes, Integer.BYTES, in.remaining())
                ? Optional.of(new ClockFile(in.readVarInt(), in.readVarLong(), StoredTime.read(in)))
                : Optional.empty();
    }
}
