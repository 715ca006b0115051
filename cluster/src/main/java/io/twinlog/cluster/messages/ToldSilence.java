package io.twinlog.cluster.messages;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import java.util.concurrent.TimeUnit;

/** The sender's setting for a leader's silence, in nanoseconds. It ends a message, and is left out if it is the usual one. */
final class ToldSilence {

    private static final long USUAL = TimeUnit.MILLISECONDS.toNanos(400);

    private ToldSilence() {}

    static boolean takesRoom(long silence) {
        return silence != USUAL;
    }

    static void write(long silence, ByteSink out) {
        if (takesRoom(silence)) {
            writeInFull(silence, out);
        }
    }

    /** For a message in which more follows. */
    static void writeInFull(long silence, ByteSink out) {
        out.writeVarLong(TimeUnit.NANOSECONDS.toMillis(silence));
    }

    static long read(ByteSource in) {
        if (!in.hasRemaining()) {
            return USUAL;
        }
        int millis = in.readVarInt();
        if (millis <= 0) {
            throw new MalformedException("a silence of " + millis + " ms");
        }
        return TimeUnit.MILLISECONDS.toNanos(millis);
    }
}
