package io.twinlog.tools.manual;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** One fenced block of the manual. */
record Snippet(String page, long line, String language, String text) {
    static final Path ROOT = Path.of("../..").toAbsolutePath().normalize();

    private static final Pattern FENCED = Pattern.compile("(?ms)^ *```(\\w*)\n(.*?)^ *```$");

    static List<String> pages() throws IOException {
        try (Stream<Path> docs = Files.list(ROOT.resolve("docs"))) {
            Stream<String> pages =
                    docs.map(page -> ROOT.relativize(page).toString()).filter(page -> page.endsWith(".md"));
            return Stream.concat(Stream.of("README.md"), pages.sorted()).toList();
        }
    }

    static List<Snippet> allOn(String page) throws IOException {
        String text = Files.readString(ROOT.resolve(page));
        return FENCED.matcher(text)
                .results()
                .map(block -> new Snippet(
                        page, text.substring(0, block.start()).lines().count() + 1, block.group(1), block.group(2)))
                .toList();
    }

    @Override
    public String toString() {
        return page + ":" + line;
    }
}
