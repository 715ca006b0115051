package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.management.Password;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.io.Console;
import java.io.IOException;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A user's new password. No option takes the password itself, because every user of a machine can read its command lines. */
final class PasswordOptions {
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

    /** Reads the password, unless one is to be made. */
    Map<String, Object> arguments() throws IOException {
        if (generate) {
            return BrokerCommand.arguments("generate", true, "rounds", rounds);
        }
        String password = read();
        if (password.isEmpty()) {
            throw ErrorCode.BAD_REQUEST.failure("the password is empty; give it on standard input, or use --generate");
        }
        return BrokerCommand.arguments("passwordBase64", password, "rounds", rounds);
    }

    /** In Base64. */
    static String read() throws IOException {
        return Base64.getEncoder().encodeToString(readBytes());
    }

    /** Any bytes, but for one line end at the end. A terminal does not show them. */
    @SuppressWarnings("SystemConsoleNull") // JDK 25 returns null again.
    private static byte[] readBytes() throws IOException {
        Console terminal = System.console();
        if (terminal != null && terminal.isTerminal()) {
            return new String(Objects.requireNonNullElse(terminal.readPassword("Password: "), new char[0]))
                    .getBytes(UTF_8);
        }
        String bytes =
                new String(System.in.readNBytes(Password.MOST_BYTES + 3), ISO_8859_1).replaceFirst("\r?\n\\z", "");
        Failure.checkLimit(bytes.length(), Password.MOST_BYTES, "bytes in a password");
        return bytes.getBytes(ISO_8859_1);
    }
}
