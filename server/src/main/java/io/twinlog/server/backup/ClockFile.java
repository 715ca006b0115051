package io.twinlog.server.backup;

import io.twinlog.protocol.ByteSink;
import io.twinlog.transactions.state.StoredTime;
import java.io.IOException;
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
        SideFile.write(
                folder.resolve(NAME),
                time.write(new ByteSink().writeVarLong(fileNumber).writeVarLong(epoch)));
    }

    /** Empty if it is missing or damaged. Rows then live longer, as they do on machines that have booted since. */
    static Optional<ClockFile> in(Path folder) throws IOException {
        return SideFile.read(folder.resolve(NAME))
                .map(in -> new ClockFile(in.readVarInt(), in.readVarLong(), StoredTime.read(in)));
    }
}
