package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSource;
import java.nio.ByteBuffer;

/** Copies an entry's payload out of a buffer that is about to be reused. */
public interface PayloadCopier {
    PayloadCopier TO_NEW_ARRAY = (_, payload) -> ByteBuffer.wrap(payload.readRaw(payload.remaining()));

    ByteBuffer copy(long index, ByteSource payload);
}
