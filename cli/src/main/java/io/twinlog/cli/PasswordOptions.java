package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.io.Console;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A user's new password. No option takes the password itself, because every user of a machine can read its command lines. */
final class PasswordOptions {
    /** As in MQTT. */
    private static final int MOST_BYTES = 65_535;

    @Option(
            names = "--generate",
            description = "Make a random key of 192 bits, and print it. Its hash needs no rounds.")
    boolean generate;

    @Option(
            names = "--rounds",
            paramLabel = "N",
            description =
                    "Of PBKDF2. Default: 1000. Give 600000 for a password that a person chose, or 0 for a long random key.")
    @Nullable
    Integer rounds;

    private byte[] password = {};

    /** Reads or makes the password. */
    String newHash() throws IOException {
        password = generate ? randomKey() : read();
        if (password.length == 0) {
            throw ErrorCode.BAD_REQUEST.failure("the password is empty; give it on standard input, or use --generate");
        }
        PasswordHash hash = PasswordHash.of(
                password, Objects.requireNonNullElse(rounds, generate ? 0 : PasswordHash.DEFAULT_ROUNDS));
        if (password[0] == 0 && !hash.accepts(password)) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "PBKDF2 takes a password of NUL bytes for an empty one; give --rounds 0");
        }
        return hash.text();
    }

    /** Whether a stored hash can stand for the {@link #newHash}. */
    boolean mayKeep(String hash) {
        return rounds == null
                && PasswordHash.parse(hash)
                        .filter(known -> known.matches(password))
                        .isPresent();
    }

    @Nullable
    String generated() {
        return generate ? new String(password, UTF_8) : null;
    }

    private static byte[] randomKey() {
        byte[] bits = new byte[24];
        new SecureRandom().nextBytes(bits);
        return HexFormat.of().formatHex(bits).getBytes(UTF_8);
    }

    /** Any bytes, but for one line end at the end. A terminal does not show them. */
    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again.
    static byte[] read() throws IOException {
        Console terminal = System.console();
        if (terminal != null && terminal.isTerminal()) {
            return new String(Objects.requireNonNullElse(terminal.readPassword("Password: "), new char[0]))
                    .getBytes(UTF_8);
        }
        String bytes = new String(System.in.readNBytes(MOST_BYTES + 3), ISO_8859_1).replaceFirst("\r?\n\\z", "");
        Failure.checkLimit(bytes.length(), MOST_BYTES, "bytes in a password");
        return bytes.getBytes(ISO_8859_1);
    }
}
