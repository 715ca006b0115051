package io.twinlog.server.memory;

/**
 * SipHash-1-3, a keyed hash whose collisions cannot be found without the key. It is written here
 * because it must hash a slice of an array without allocating.
 */
record SipHash(long key0, long key1) {
    private static final int FINAL_ROUNDS = 3;

    static SipHash fromSeed(long seed) {
        return new SipHash(seed, Long.reverse(seed));
    }

    long hash(byte[] bytes, int offset, int length) {
        long v0 = key0 ^ 0x736f6d6570736575L;
        long v1 = key1 ^ 0x646f72616e646f6dL;
        long v2 = key0 ^ 0x6c7967656e657261L;
        long v3 = key1 ^ 0x7465646279746573L;
        int lastWord = length / Long.BYTES;
        // The final rounds are the same as the others, with a word of zero.
        for (int round = 0; round <= lastWord + FINAL_ROUNDS; round++) {
            long word = 0;
            if (round <= lastWord) {
                int at = round * Long.BYTES;
                word = Long.reverseBytes(Keys.word(bytes, offset + at, length - at));
                word |= round == lastWord ? (long) length << 56 : 0;
            } else if (round == lastWord + 1) {
                v2 ^= 0xFF;
            }
            v3 ^= word;
            v0 += v1;
            v2 += v3;
            v1 = Long.rotateLeft(v1, 13) ^ v0;
            v3 = Long.rotateLeft(v3, 16) ^ v2;
            v0 = Long.rotateLeft(v0, 32) + v3;
            v2 += v1;
            v1 = Long.rotateLeft(v1, 17) ^ v2;
            v3 = Long.rotateLeft(v3, 21) ^ v0;
            v2 = Long.rotateLeft(v2, 32);
            v0 ^= word;
        }
        return v0 ^ v1 ^ v2 ^ v3;
    }
}
