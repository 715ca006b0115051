package io.twinlog.faults.stage;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;

/** What a node logs from some moment on, which shows whether a scenario reached the path that it aims at. */
public final class LogTail {
    public static final Pattern MEMORY_COPY = Pattern.compile("Copying the memory tables from (\\S+)");
    public static final Pattern MEMORY_COPIED = Pattern.compile("Copied the memory tables in (\\d+ ms)");
    public static final Pattern DISK_COPY = Pattern.compile("Fetching the disk tables from (\\w+)");
    public static final Pattern STRANGER = Pattern.compile("rejoins as a stranger, because (.*)");

    private final Path file;
    private final int start;

    LogTail(Path file) {
        this.file = file;
        start = read().length();
    }

    /** The first group of each match. */
    public List<String> find(Pattern line) {
        return line.matcher(read().substring(start))
                .results()
                .map(match -> match.group(1))
                .toList();
    }

    private String read() {
        try {
            return Files.readString(file, StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
