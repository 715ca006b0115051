package io.twinlog.server.storage;

import io.twinlog.protocol.MalformedException;
import java.io.IOException;

/** Checks that the parts of a checkpoint are sound, in order and all there. */
final class PartSequence {
    private int seen;
    private int expected = 1;

    CheckpointPart next(byte[] encoded) throws IOException {
        CheckpointPart part;
        try {
            part = CheckpointPart.decode(encoded);
        } catch (MalformedException e) {
            throw new IOException("part " + seen + " of the tables is damaged: " + e.getMessage(), e);
        }
        if (part.number() != seen || (seen > 0 && part.count() != expected)) {
            throw new IOException("another part of the tables came in place of part " + seen);
        }
        expected = part.count();
        seen++;
        return part;
    }

    double shareSeen() {
        return (double) seen / expected;
    }

    void checkWhole() throws IOException {
        if (seen != expected) {
            throw new IOException("the tables are cut short after " + seen + " of " + expected + " parts");
        }
    }
}
