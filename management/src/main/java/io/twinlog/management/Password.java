package io.twinlog.management;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Input;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The password that a request gives, or asks to have made. */
public final class Password {
    /** As in MQTT. */
    public static final int MOST_BYTES = 65_535;

    private static final Duration PATIENCE = Duration.ofSeconds(3);

    /** Callers choose the rounds, and a node needs its other cores. So each kind has one, and no quick hash waits for a slow one. */
    private static final HashTurns QUICK_HASHES = new HashTurns(PATIENCE);

    private static final HashTurns SLOW_HASHES = new HashTurns(PATIENCE);

    private static final int QUICK_ROUNDS = 10 * PasswordHash.DEFAULT_ROUNDS;

    private final String tenant;
    private final byte[] bytes;
    private final boolean isGenerated;
    private final @Nullable Integer rounds;

    Password(Scope scope) {
        tenant = Objects.requireNonNullElse(scope.tenant(), "");
        Input arguments = scope.arguments();
        Input text = arguments.optional("password");
        Input encoded = arguments.optional("passwordBase64");
        isGenerated = arguments.optional("generate", Input::bool, false);
        if (Stream.of(text != null, encoded != null, isGenerated)
                        .filter(given -> given)
                        .count()
                != 1) {
            throw arguments.bad("give one of password and passwordBase64, or for a new password generate");
        }
        bytes = text != null ? secretIn(text).getBytes(UTF_8) : encoded != null ? decode(encoded) : randomKey();
        Failure.checkLimit(bytes.length, MOST_BYTES, "bytes in a password");
        Input given = arguments.optional("rounds");
        rounds = given == null ? null : Integer.valueOf((int) given.integer(0, PasswordHash.MOST_ROUNDS));
    }

    private static String secretIn(Input field) {
        if (!field.node().isTextual()) {
            // Any other complaint would quote it.
            throw field.bad("expected a string");
        }
        return field.text();
    }

    private static byte[] decode(Input base64) {
        try {
            return Base64.getDecoder().decode(secretIn(base64));
        } catch (IllegalArgumentException malformed) {
            throw base64.bad("expected Base64");
        }
    }

    private static byte[] randomKey() {
        byte[] bits = new byte[24];
        new SecureRandom().nextBytes(bits);
        return HexFormat.of().formatHex(bits).getBytes(UTF_8);
    }

    @Nullable
    String generated() {
        return isGenerated ? new String(bytes, UTF_8) : null;
    }

    String newHash() {
        if (bytes.length == 0) {
            throw ErrorCode.BAD_REQUEST.failure("the password is empty; give one, or have one generated");
        }
        int chosen = rounds != null ? rounds : isGenerated ? 0 : PasswordHash.DEFAULT_ROUNDS;
        return inTurn(chosen > QUICK_ROUNDS, () -> {
            PasswordHash hash = PasswordHash.of(bytes, chosen);
            if (bytes[0] == 0 && !hash.accepts(bytes)) {
                throw ErrorCode.BAD_REQUEST.failure(
                        "PBKDF2 takes a password of NUL bytes for an empty one; give --rounds 0");
            }
            return hash.text();
        });
    }

    /** Whether a stored hash can stand for the {@link #newHash}. */
    boolean mayKeep(String hash) {
        return rounds == null && isAcceptedBy(hash);
    }

    boolean isAcceptedBy(String hash) {
        return PasswordHash.parse(hash)
                .filter(known -> inTurn(known.isSlow(), () -> known.accepts(bytes)))
                .isPresent();
    }

    private <T> T inTurn(boolean isSlow, Supplier<T> hashing) {
        return (isSlow ? SLOW_HASHES : QUICK_HASHES).run(tenant, hashing);
    }
}
