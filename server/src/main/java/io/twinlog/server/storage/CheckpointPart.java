package io.twinlog.server.storage;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;

/** A stretch of one file of a checkpoint, as it travels to another node or lies in a backup. */
record CheckpointPart(int number, int count, String file, byte[] content) {
    static final int CONTENT_BYTES = 1 << 20;

    private static final int FORMAT = 1;
    private static final Pattern FILE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9.-]{0,63}");

    byte[] encode() {
        ByteSink out = new ByteSink(content.length + 128);
        out.writeByte(FORMAT).writeVarLong(number).writeVarLong(count);
        out.writeString(file).writeBytes(content);
        return out.writeInt(checksum(out.array(), out.size())).toByteArray();
    }

    static CheckpointPart decode(byte[] bytes) {
        ByteSource whole = new ByteSource(bytes);
        ByteSource in = whole.readSlice(bytes.length - Integer.BYTES);
        if (checksum(bytes, in.remaining()) != whole.readInt()) {
            throw new MalformedException("it fails its checksum");
        }
        int format = in.readByte();
        if (format != FORMAT) {
            throw new MalformedException("it has format " + format + "; this version reads " + FORMAT);
        }
        CheckpointPart part = new CheckpointPart(in.readVarInt(), in.readVarInt(), in.readString(), in.readBytes());
        if (!FILE_NAME.matcher(part.file).matches()) {
            throw new MalformedException("it names no plain file");
        }
        return part;
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
