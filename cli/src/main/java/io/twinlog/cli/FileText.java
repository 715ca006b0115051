package io.twinlog.cli;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyReader;

/**
 * The text of a file that is being imported. Bad bytes are marked and refused later, with the row that holds them,
 * because a decoder that reads ahead could not say on which line they are.
 */
final class FileText {
    /** Half of a surrogate pair, which no decoder gives for sound text. */
    private static final char BAD_BYTES = '\uDFFF';

    private static final int PEEKED_CHARS = 4096;

    private final Charset charset;
    private final BufferedReader reader;
    private long charsInRow;

    /** @param unmarked the encoding of a file that has no byte order mark */
    FileText(InputStream in, Charset unmarked) throws IOException {
        BOMInputStream bytes = BOMInputStream.builder()
                .setInputStream(in)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        charset = bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : unmarked;
        reader = new BufferedReader(limited(new InputStreamReader(
                bytes,
                charset.newDecoder()
                        .onMalformedInput(CodingErrorAction.REPLACE)
                        .onUnmappableCharacter(CodingErrorAction.REPLACE)
                        .replaceWith(String.valueOf(BAD_BYTES)))));
    }

    /** A quote that is never closed must not bring the rest of a large file into memory. */
    private Reader limited(Reader text) {
        return new ProxyReader(text) {
            @Override
            protected void afterRead(int count) {
                charsInRow += Math.max(count, 0);
                if (charsInRow > Limits.REQUEST_BYTES) {
                    throw ErrorCode.TOO_LARGE.failure(
                            "the row has not ended after " + Limits.REQUEST_BYTES + " characters");
                }
            }
        };
    }

    BufferedReader reader() {
        return reader;
    }

    void rowBegins() {
        charsInRow = 0;
    }

    /** The first line that is not blank, or its first few thousand characters. The reader stays where it is. */
    String peekFirstLine() throws IOException {
        return peekLineAfter(0);
    }

    /** The same, after so many lines that are not blank. */
    String peekLineAfter(int lines) throws IOException {
        reader.mark((lines + 1) * PEEKED_CHARS);
        String line = readLine();
        for (int passed = 0; passed < lines; passed++) {
            line = readLine();
        }
        reader.reset();
        return line;
    }

    private String readLine() throws IOException {
        StringBuilder line = new StringBuilder();
        for (int count = 0; count < PEEKED_CHARS; count++) {
            int next = reader.read();
            if (next < 0 || ((next == '\n' || next == '\r') && !line.isEmpty())) {
                break;
            }
            if (!line.isEmpty() || !Character.isWhitespace(next)) {
                line.append((char) next);
            }
        }
        return line.toString();
    }

    /** Returns the text, unless it came from bytes that the encoding does not have. */
    String checked(String text, String place) {
        if (text.indexOf(BAD_BYTES) >= 0 && text.codePoints().anyMatch(point -> point == BAD_BYTES)) {
            throw ErrorCode.BAD_REQUEST.failure(place + ": the text is not " + charset.name()
                    + "; name its encoding, as in --encoding windows-1252");
        }
        return text;
    }
}
