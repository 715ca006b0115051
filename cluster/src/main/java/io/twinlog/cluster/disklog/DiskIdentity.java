package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.FeatureLevels;
import io.twinlog.cluster.messages.Boots;
import io.twinlog.cluster.messages.BootstrapConfig;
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
record DiskIdentity(
        long diskId,
        @Nullable BootstrapConfig bootstrapConfig,
        boolean mayFound,
        long restoredFrom,
        Boots boots,
        int level) {
    static DiskIdentity blank(long diskId, long restoredFrom) {
        return new DiskIdentity(diskId, null, true, restoredFrom, Boots.NONE, FeatureLevel.LOWEST);
    }

    static DiskIdentity stranger(long diskId, @Nullable BootstrapConfig bootstrapConfig) {
        return new DiskIdentity(diskId, bootstrapConfig, false, 0, Boots.NONE, FeatureLevel.LOWEST);
    }

    DiskIdentity joining(BootstrapConfig joined) {
        return new DiskIdentity(diskId, joined, false, restoredFrom, boots, level);
    }

    DiskIdentity as(long voterId) {
        return new DiskIdentity(voterId, bootstrapConfig, mayFound, restoredFrom, boots, level);
    }

    DiskIdentity with(Boots changed) {
        return new DiskIdentity(diskId, bootstrapConfig, mayFound, restoredFrom, changed, level);
    }

    DiskIdentity atLeastAt(int raised) {
        return new DiskIdentity(diskId, bootstrapConfig, mayFound, restoredFrom, boots, Math.max(level, raised));
    }

    byte[] encode() {
        ByteSink out = new ByteSink().writeByte(level).writeLong(diskId);
        Optionals.write(bootstrapConfig, BootstrapConfig::write, out);
        boots.write(out.writeBoolean(mayFound).writeLong(restoredFrom));
        return out.toByteArray();
    }

    static DiskIdentity read(ByteSource in) {
        int level = in.readByte();
        if (level > FeatureLevel.HIGHEST) {
            throw FeatureLevels.folderTooNew(level, FeatureLevel.HIGHEST);
        }
        return new DiskIdentity(
                in.readLong(),
                Optionals.read(in, BootstrapConfig::read),
                in.readBoolean(),
                in.readLong(),
                Boots.read(in),
                level);
    }
}
