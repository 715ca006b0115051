package io.twinlog.cluster.disklog;

import io.twinlog.cluster.messages.Lineage;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;

/**
 * How a disk's history was found to differ from the cluster's.
 *
 * @param prevailing the cluster's lineage, if that showed it. The node goes by it, and so ignores the rest of its own side
 */
record Fork(String how, Lineage prevailing) {
    Fork(String how) {
        this(how, Lineage.UNKNOWN);
    }

    byte[] encode() {
        ByteSink out = new ByteSink().writeString(how);
        prevailing.write(out);
        return out.toByteArray();
    }

    static Fork read(ByteSource in) {
        return new Fork(in.readString(), Lineage.read(in));
    }
}
