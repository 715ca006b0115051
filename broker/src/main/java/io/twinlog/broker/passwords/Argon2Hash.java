package io.twinlog.broker.passwords;

import static io.twinlog.broker.passwords.HashFields.HEX;
import static io.twinlog.broker.passwords.HashFields.hex;
import static io.twinlog.broker.passwords.HashFields.number;

import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;

/** {@code argon2id:KIB:PASSES:LANES:SALT:HASH}, of version 19. */
record Argon2Hash(int memoryKib, int passes, int lanes, String salt, String hash) implements PasswordHash {
    static final String NAME = "argon2id";

    /** Each thread that checks such a hash takes this much of the broker's heap. */
    private static final int MOST_MEMORY_KIB = 64 * 1024;

    static Argon2Hash parse(String[] fields) {
        HashFields.require(fields.length == 6);
        int lanes = number(fields[3], 1, 16);
        return new Argon2Hash(
                number(fields[1], 8 * lanes, MOST_MEMORY_KIB),
                number(fields[2], 1, 16),
                lanes,
                hex(fields[4], 8, 128),
                hex(fields[5], 16, 128));
    }

    @Override
    public String text() {
        return NAME + ":" + memoryKib + ":" + passes + ":" + lanes + ":" + salt + ":" + hash;
    }

    @Override
    public boolean matches(byte[] password) {
        Argon2BytesGenerator generator = new Argon2BytesGenerator();
        generator.init(new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
                .withVersion(Argon2Parameters.ARGON2_VERSION_13)
                .withMemoryAsKB(memoryKib)
                .withIterations(passes)
                .withParallelism(lanes)
                .withSalt(HEX.parseHex(salt))
                .build());
        byte[] computed = new byte[hash.length() / 2];
        generator.generateBytes(password, computed);
        return HashFields.isEqual(computed, hash);
    }

    @Override
    public int cost() {
        return 4 * memoryKib * passes;
    }
}
