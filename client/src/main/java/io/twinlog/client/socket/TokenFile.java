package io.twinlog.client.socket;

import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads a token, or the hashes of some, as editors and shells save them. */
public final class TokenFile {
    private static final int MOST_BYTES = 64 << 10;

    /** Byte order marks, no-break spaces and the like, which nobody can see. */
    private static final Pattern HIDDEN = Pattern.compile("[\\p{Z}\\p{Cf}\\x1A&&[^ ]]");

    private TokenFile() {}

    /** No message quotes the text. */
    public static String read(Path file) {
        try (InputStream in = Files.newInputStream(file)) {
            byte[] bytes = in.readNBytes(MOST_BYTES + 1);
            // No UTF-8 begins with either byte of that mark.
            boolean isUtf16 = bytes.length > 0 && Byte.toUnsignedInt(bytes[0]) >= 0xFE;
            String text = new String(bytes, isUtf16 ? UTF_16 : UTF_8);
            if (bytes.length > MOST_BYTES) {
                throw new IOException(file + " is over 64 KiB, so it holds no token");
            } else if (text.indexOf('\0') >= 0 || text.indexOf('\uFFFD') >= 0) {
                throw new IOException(file + " is not text in UTF-8, or in UTF-16 with a byte order mark");
            }
            return HIDDEN.matcher(text).replaceAll("").strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
