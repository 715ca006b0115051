package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.Levels;
import io.twinlog.cluster.messages.Boots;
import io.twinlog.cluster.messages.Charter;
import io.twinlog.cluster.messages.Optionals;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import org.jspecify.annotations.Nullable;

/**
 * Who a disk is.
 *
 * @param diskId the voter in the disk log; zero between giving one up and having emptied the table store
 * @param mayFound false for a disk that once held data, so that losing every disk never passes for a first start
 * @param restoredFrom the fingerprint of the tables that the folder was restored with, or zero
 * @param level the cluster's feature level. It is the first byte stored, so that an older release refuses the folder.
 */
record Identity(long diskId, @Nullable Charter charter, boolean mayFound, long restoredFrom, Boots boots, int level) {
    static Identity blank(long diskId, long restoredFrom) {
        return new Identity(diskId, null, true, restoredFrom, Boots.NONE, FeatureLevel.LOWEST);
    }

    static Identity stranger(long diskId, @Nullable Charter charter) {
        return new Identity(diskId, charter, false, 0, Boots.NONE, FeatureLevel.LOWEST);
    }

    Identity joining(Charter joined) {
        return new Identity(diskId, joined, false, restoredFrom, boots, level);
    }

    Identity as(long voterId) {
        return new Identity(voterId, charter, mayFound, restoredFrom, boots, level);
    }

    Identity with(Boots changed) {
        return new Identity(diskId, charter, mayFound, restoredFrom, changed, level);
    }

    Identity atLeastAt(int raised) {
        return new Identity(diskId, charter, mayFound, restoredFrom, boots, Math.max(level, raised));
    }

    byte[] encode() {
        ByteSink out = new ByteSink().writeByte(level).writeLong(diskId);
        Optionals.write(charter, Charter::write, out);
        boots.write(out.writeBoolean(mayFound).writeLong(restoredFrom));
        return out.toByteArray();
    }

    static Identity read(ByteSource in) {
        int level = in.readByte();
        if (level > FeatureLevel.HIGHEST) {
            throw Levels.folderTooNew(level, FeatureLevel.HIGHEST);
        }
        return new Identity(
                in.readLong(),
                Optionals.read(in, Charter::read),
                in.readBoolean(),
                in.readLong(),
                Boots.read(in),
                level);
    }
}
