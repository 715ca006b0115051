package io.twinlog.server.security;

import io.twinlog.client.socket.TokenFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/** The file of {@code --root-hash}: one hash a line, so that an old root token and a new one can overlap. */
public final class RootHashes {
    static final int MOST = 8;

    private final Path file;
    private volatile List<String> hashes;

    public RootHashes(Path file) throws IOException {
        this.file = file;
        hashes = read(file);
    }

    public List<String> current() {
        return hashes;
    }

    /** Keeps what it had if the file is no good. */
    public void reload() throws IOException {
        hashes = read(file);
    }

    private static List<String> read(Path file) throws IOException {
        List<String> lines = textOf(file)
                .lines()
                .map(String::strip)
                .filter(line -> !line.isEmpty())
                .distinct()
                .toList();
        if (lines.isEmpty() || !lines.stream().allMatch(Tokens::isHash)) {
            // The text stays out of the message: it may be the token itself.
            throw new IOException(file + " does not hold the hash of a token");
        }
        if (lines.size() > MOST) {
            throw new IOException(file + " holds " + lines.size() + " hashes; the limit is " + MOST);
        }
        return lines;
    }

    private static String textOf(Path file) throws IOException {
        try {
            return TokenFile.read(file);
        } catch (UncheckedIOException unreadable) {
            throw unreadable.getCause();
        }
    }
}
