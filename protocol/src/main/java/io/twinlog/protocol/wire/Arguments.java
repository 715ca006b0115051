package io.twinlog.protocol.wire;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Values;

/** Checks values that a node will copy and compare as bytes, so each must have exactly one encoding. */
final class Arguments {
    private Arguments() {}

    static void check(ByteSource arguments) {
        int count = 0;
        for (; arguments.hasRemaining(); count++) {
            checkValue(arguments);
        }
        Failure.checkLimit(count, Limits.ARGUMENTS, "arguments");
    }

    static void checkValue(ByteSource in) {
        byte[] array = in.array();
        int start = in.position();
        Values.skip(in);
        int tag = array[start];
        if (tag == Values.STRING || tag == Values.BYTES) {
            int content = Values.contentStart(array, start);
            if (content > start + 2 && (array[content - 1] == 0 || content > start + 6)) {
                throw new MalformedException("a value's length is not in its shortest form");
            }
            if (tag == Values.STRING) {
                Texts.requireUtf8(array, content, in.position());
            }
        } else if (tag == Values.BOOL && (array[start + 1] & ~1) != 0) {
            throw new MalformedException("a bool is neither 0 nor 1");
        }
    }
}
