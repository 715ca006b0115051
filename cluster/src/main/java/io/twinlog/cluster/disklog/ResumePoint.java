package io.twinlog.cluster.disklog;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;

/**
 * What a joiner has of the disk tables after its source has failed.
 *
 * @param end it has the rows before this key
 * @param copiedAt the last entry that the first source had applied
 * @param currentThrough those rows show every entry up to this one
 * @param newest and none after this one
 * @param bytes what it fetched from the first source
 */
record ResumePoint(byte[] end, LogMark copiedAt, long currentThrough, long newest, long bytes) {
    ResumePoint advancedTo(byte[] key, long applied) {
        return new ResumePoint(key, copiedAt, currentThrough, applied, bytes);
    }

    ByteSink write(ByteSink out) {
        out.writeBytes(end).writeRaw(copiedAt.encode());
        return out.writeVarLong(currentThrough).writeVarLong(newest).writeVarLong(bytes);
    }

    static ResumePoint read(ByteSource in) {
        return new ResumePoint(in.readBytes(), LogMark.read(in), in.readVarLong(), in.readVarLong(), in.readVarLong());
    }
}
