package io.twinlog.bench.tables;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/** One decoded transaction of the wave, and what its run found. */
final class SplitCall {
    static final int USERS = 100_000;
    static final int ID_BYTES = 16;
    static final int CLIENT_BYTES = 30;
    static final int CLAIM_BYTES = 24;

    enum Kind {
        ADMIT,
        RELEASE,
        SUBSCRIBE
    }

    final byte[] user = new byte[ID_BYTES];
    final byte[] client = new byte[CLIENT_BYTES];
    /** The new connection's ID, then its broker. */
    final byte[] connection = new byte[CLAIM_BYTES];
    /** The claim that it found. */
    final byte[] owner = new byte[CLAIM_BYTES];

    Kind kind = Kind.ADMIT;
    byte topic;
    boolean allowed;
    boolean found;
    boolean conflicted;
    long decision;

    void draw(SplittableRandom random, int clientIds, boolean onlyAdmit) {
        int dice = onlyAdmit ? 0 : random.nextInt(100);
        kind = dice < 55 ? Kind.ADMIT : dice < 85 ? Kind.RELEASE : Kind.SUBSCRIBE;
        topic = (byte) random.nextInt(8);
        ByteBuffer.wrap(user).putLong(0, random.nextInt(USERS));
        ByteBuffer.wrap(client).putLong(0, random.nextInt(clientIds));
        random.nextBytes(connection);
        allowed = false;
        found = false;
        conflicted = false;
    }

    boolean admits() {
        return kind == Kind.ADMIT && allowed;
    }

    boolean touchesOwner() {
        return found && (kind != Kind.ADMIT || allowed);
    }

    /** Stands for interpreting the program: a chain of multiplications that touches no memory. */
    void decide(int steps) {
        long value = topic;
        for (int i = 0; i < steps; i++) {
            value = (value ^ (value >>> 29)) * 0x9E3779B97F4A7C15L + 1;
        }
        decision = value;
    }

    /** Every key here is told apart by its first word. */
    static long hash(byte[] key) {
        return ByteBuffer.wrap(key).getLong(0) * 0x9E3779B97F4A7C15L;
    }

    static int shardOf(byte[] key, int shards) {
        return (int) (((hash(key) >>> 32) * shards) >>> 32);
    }
}
