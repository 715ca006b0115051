package io.twinlog.protocol.wire;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;

/** Packs messages into frames. Add any number, send the bytes of {@link #finish}, then {@link #clear}. */
public final class FrameWriter {
    private static final int NO_FRAME = -1;
    private static final int INITIAL_BYTES = 1 << 10;
    private static final int RETAINED_BYTES = 1 << 20;

    private ByteSink out = new ByteSink(INITIAL_BYTES);
    private int header = NO_FRAME;

    /** The first thing that a client sends. */
    public FrameWriter addMagic() {
        return addMagic(Wire.MAGIC);
    }

    public FrameWriter addMagic(int magic) {
        out.writeInt(magic);
        return this;
    }

    /** The frame that follows {@link Wire#RELAY_MAGIC}. */
    public FrameWriter addRelayTarget(String address) {
        frameWithRoom().writeString(address);
        finish();
        return this;
    }

    /** The request must have passed {@link RequestEncoder#check}, if it holds anything from a user. */
    public FrameWriter add(Request request) {
        RequestEncoder.write(request, frameWithRoom());
        return this;
    }

    public FrameWriter add(Reply reply) {
        ReplyCodec.write(reply, frameWithRoom());
        return this;
    }

    /** Writes a {@link Reply.Done} without making the object. */
    public void addDone(
            long sequence, long epoch, long position, long counterpart, byte[] result, int offset, int length) {
        ReplyCodec.writeDone(sequence, epoch, position, counterpart, frameWithRoom())
                .writeBytes(result, offset, length);
    }

    public int size() {
        return out.size();
    }

    /** Ends the last frame, and returns all the bytes since the last {@link #clear}. */
    public ByteSink finish() {
        if (header != NO_FRAME) {
            out.setInt(header, frameLength());
            header = NO_FRAME;
        }
        return out;
    }

    public void clear() {
        header = NO_FRAME;
        out.truncate(0);
        if (out.array().length > RETAINED_BYTES) {
            out = new ByteSink(INITIAL_BYTES);
        }
    }

    private ByteSink frameWithRoom() {
        if (header == NO_FRAME || frameLength() >= Wire.BATCH_BYTES) {
            header = finish().reserve(Wire.LENGTH_BYTES);
        }
        return out;
    }

    private int frameLength() {
        return out.size() - header - Wire.LENGTH_BYTES;
    }
}
