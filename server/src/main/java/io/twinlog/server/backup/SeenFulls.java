package io.twinlog.server.backup;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;
import io.twinlog.server.backup.RestorePlan.Full;
import io.twinlog.transactions.state.LoggedCommit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The full backups that were in the folder before the follower last caught up. The changes are newer than those, whatever their
 * versions and times say. Only the follower can know that, so it stores the list.
 *
 * @param marks a checksum of the position of each
 */
record SeenFulls(Set<Integer> marks) {
    private static final String NAME = ".seen";
    private static final SeenFulls NONE = new SeenFulls(Set.of());

    static SeenFulls of(List<Full> fulls) {
        return new SeenFulls(fulls.stream().map(SeenFulls::markOf).collect(Collectors.toSet()));
    }

    private static int markOf(Full full) {
        byte[] position = full.position().encode();
        return LoggedCommit.checksum(position, 0, position.length);
    }

    boolean contains(Full full) {
        return marks.contains(markOf(full));
    }

    /** @param last the last file of changes, which has caught up */
    void writeBeside(ChangeFile last) throws IOException {
        ByteSink out = new ByteSink().writeVarLong(last.number());
        last.end().version().write(out);
        SideFile.write(pathBeside(last), out.writeList(marks, (mark, to) -> to.writeInt(mark)));
    }

    /** A copy of a folder may have a list that is newer than its changes. That list says nothing. */
    static SeenFulls beside(ChangeFile last) throws IOException {
        ByteSource in = SideFile.read(pathBeside(last)).orElse(null);
        if (in == null) {
            return NONE;
        }
        int number = in.readVarInt();
        Version end = Version.read(in);
        boolean isReached = number < last.number()
                || (number == last.number() && end.compareTo(last.end().version()) <= 0);
        return isReached ? new SeenFulls(Set.copyOf(in.readList(ByteSource::readInt))) : NONE;
    }

    private static Path pathBeside(ChangeFile file) {
        return file.path().resolveSibling(NAME);
    }
}
