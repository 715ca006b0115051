package io.twinlog.protocol.wire;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Values;

/** Checks values that a node will copy and compare as bytes, so each must have exactly one encoding. */
final class Arguments {
    private Arguments() {}

    /** Short strings and whole numbers take no object to check. */
    static void check(byte[] array, int start, int end) {
        int count = 0;
        for (int at = start; at < end; count++) {
            boolean hasLength = array[at] == Values.STRING || array[at] == Values.BYTES;
            int length = hasLength && at + 1 < end ? array[at + 1] : -1;
            if (length >= 0 && length <= end - at - 2) {
                if (array[at] == Values.STRING) {
                    Texts.requireUtf8(array, at + 2, at + 2 + length);
                }
                at += 2 + length;
            } else if (array[at] == Values.INT64 && Long.BYTES < end - at) {
                at += 1 + Long.BYTES;
            } else {
                ByteSource in = new ByteSource(array, at, end - at);
                checkValue(in);
                at = in.position();
            }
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
