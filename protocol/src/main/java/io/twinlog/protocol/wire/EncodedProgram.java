package io.twinlog.protocol.wire;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.program.Program;
import java.nio.ByteBuffer;

/** A program that a client prepares, as it was sent. */
public record EncodedProgram(int id, ByteBuffer bytes) {
    /** Whether the next message of a frame prepares a program. */
    public static boolean comesNext(ByteSource frame) {
        return frame.array()[frame.position()] == Tags.PREPARE;
    }

    /** Steps over the message that comes next. It keeps the source's array. */
    public static EncodedProgram read(ByteSource in) {
        in.skip(1);
        int id = in.readVarInt();
        if (id > Limits.PREPARED_PROGRAMS_PER_CONNECTION) {
            throw new MalformedException("the id of a prepared program is " + id + "; the limit is "
                    + Limits.PREPARED_PROGRAMS_PER_CONNECTION);
        }
        int length = in.readVarInt();
        return new EncodedProgram(id, ByteBuffer.wrap(in.array(), in.skip(length), length));
    }

    /** Throws a {@link Failure} if the program is past a limit. */
    @SuppressWarnings("ByteBufferBackingArray") // Every such buffer wraps a whole array.
    public static Program decode(ByteBuffer bytes) {
        return ProgramDecoder.decode(new ByteSource(bytes.array(), bytes.position(), bytes.remaining()));
    }
}
