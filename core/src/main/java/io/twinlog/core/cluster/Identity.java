package io.twinlog.core.cluster;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import org.jspecify.annotations.Nullable;

/**
 * Who a disk is.
 *
 * @param diskId the voter in the disk log; zero between giving one up and having emptied the table store
 * @param mayFound false for a disk that once held data, so that losing every disk never passes for a first start
 * @param restoredFrom the fingerprint of the tables that the folder was restored with, or zero
 */
record Identity(long diskId, @Nullable Charter charter, boolean mayFound, long restoredFrom, Boots boots) {
    private static final int FORMAT = 1;

    static Identity blank(long diskId, long restoredFrom) {
        return new Identity(diskId, null, true, restoredFrom, Boots.NONE);
    }

    static Identity stranger(long diskId, @Nullable Charter charter) {
        return new Identity(diskId, charter, false, 0, Boots.NONE);
    }

    Identity joining(Charter joined) {
        return new Identity(diskId, joined, false, restoredFrom, boots);
    }

    Identity with(Boots changed) {
        return new Identity(diskId, charter, mayFound, restoredFrom, changed);
    }

    byte[] encode() {
        ByteSink out = new ByteSink().writeByte(FORMAT).writeLong(diskId);
        Optionals.write(charter, Charter::write, out);
        boots.write(out.writeBoolean(mayFound).writeLong(restoredFrom));
        return out.toByteArray();
    }

    static Identity read(ByteSource in) {
        int format = in.readByte();
        if (format != FORMAT) {
            throw new IllegalStateException("the disk log has format " + format + ", and this version reads " + FORMAT);
        }
        return new Identity(
                in.readLong(), Optionals.read(in, Charter::read), in.readBoolean(), in.readLong(), Boots.read(in));
    }
}
