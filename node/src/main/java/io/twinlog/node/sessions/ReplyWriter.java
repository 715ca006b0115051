package io.twinlog.node.sessions;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.wire.FrameWriter;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One worker's buffer for encoding replies. It serves one session at a time, and each is flushed once in a pass. */
final class ReplyWriter {
    private static final int SPILL_BYTES = 128 << 10;

    private final FrameWriter frames = new FrameWriter();
    private final List<Outbox> unflushed = new ArrayList<>();
    private @Nullable Outbox current;

    /** Where to add the next reply for this outbox. */
    FrameWriter framesFor(Outbox outbox) {
        if (!outbox.equals(current) || frames.size() >= SPILL_BYTES) {
            spill();
            current = outbox;
            if (outbox.awaitFlush()) {
                unflushed.add(outbox);
            }
        }
        return frames;
    }

    /** Hands what is in the buffer to its outbox. */
    void spill() {
        if (current != null && frames.size() > 0) {
            ByteSink bytes = frames.finish();
            current.write(bytes.array(), bytes.size());
            frames.clear();
        }
    }

    void flush() {
        // A flush may close a session, and that may add replies for others.
        for (int i = 0; i < unflushed.size(); i++) {
            spill();
            current = null;
            unflushed.get(i).flush();
        }
        unflushed.clear();
    }
}
