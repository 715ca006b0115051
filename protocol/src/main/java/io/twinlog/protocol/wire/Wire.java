package io.twinlog.protocol.wire;

import io.twinlog.protocol.Limits;
import io.twinlog.protocol.MalformedException;

/**
 * The frame format. A client first sends {@link #MAGIC}. After that both sides send frames: a four-byte big-endian
 * length, then that many bytes, which hold one or more whole messages.
 */
public final class Wire {
    /** "TWLC" in ASCII. Nodes send no magic back. */
    public static final int MAGIC = 0x54574C43;

    /** "TWLD", in place of {@link #MAGIC}: the node is to pass the whole connection on to the lock manager. */
    public static final int DETOUR_MAGIC = 0x54574C44;

    /** "TWLR": like a detour, but to the node whose address comes in a frame before the hello. */
    public static final int RELAY_MAGIC = 0x54574C52;

    /** That of release 0.7. Older clients and nodes are refused. */
    public static final int LOWEST_VERSION = 5;

    /**
     * Each side sends only what the version in the welcome allows. Whatever a version adds has a tag of its own, so
     * that reading a message does not depend on the version.
     */
    public static final int HIGHEST_VERSION = 7;

    /** All that release 0.8 adds. Nodes name it from feature level 7 on. */
    public static final int RELEASE_0_8_VERSION = 6;

    /** All that release 0.9 adds. Nodes name it from feature level 8 on. */
    public static final int RELEASE_0_9_VERSION = 7;

    public static final int LENGTH_BYTES = Integer.BYTES;

    /** Every message starts within this many bytes of its frame's start, which bounds the work of one frame. */
    public static final int BATCH_BYTES = 64 << 10;
    /**
     * More than the largest request, so that one just past its limit gets an error, not a close. It also holds the largest commit on
     * its way to a standby: the rows, the record of a keyed request, and what is said about them.
     */
    public static final int REQUEST_FRAME_BYTES = Limits.REQUEST_BYTES + (5 << 20);

    /** The same for a node of release 0.8. */
    public static final int RELEASE_0_8_FRAME_BYTES = Limits.REQUEST_BYTES + (1 << 20);

    public static final int REPLY_FRAME_BYTES = 64 << 20;
    public static final int TOKEN_BYTES = 4 << 10;
    /** The encoded size of a command that carries no program. */
    public static final int PLAIN_COMMAND_BYTES = 1 << 20;
    /** The expressions and conditions of one program. */
    public static final int PROGRAM_TERMS = 500_000;
    /** The encoded size of all the programs that one connection prepares. */
    public static final int PREPARED_BYTES_PER_CONNECTION = 4 << 20;

    private Wire() {}

    /** A request to a standby may hold the rows of the largest transaction, and a little about each. */
    static int mostCommandBytes(int tag) {
        return tag == Tags.SITE ? REQUEST_FRAME_BYTES - 2 * BATCH_BYTES : PLAIN_COMMAND_BYTES;
    }

    /** Returns the length from a frame's header, if a frame may be that long. */
    public static int checkFrameLength(int length, int limit) {
        if (length <= 0 || length > limit) {
            throw new MalformedException(
                    "a frame of " + Integer.toUnsignedString(length) + " bytes; the limit is " + limit);
        }
        return length;
    }
}
