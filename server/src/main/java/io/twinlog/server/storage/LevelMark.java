package io.twinlog.server.storage;

import io.twinlog.ports.FeatureLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty file whose name gives a backup's feature level. The first line cannot always do that: below level 5 it has no checksum,
 * and the command of an earlier release must not write a level that it cannot read again.
 */
final class LevelMark {
    private static final Pattern NAME = Pattern.compile("feature-level-([0-9]{1,4}).*");

    private LevelMark() {}

    /** Earlier releases ignore the mark of a level that they have. Any other they take for a damaged table, and refuse the backup. */
    static Path addTo(Path checkpoint, int level) throws IOException {
        if (level != FeatureLevel.RELEASE_0_6) {
            Files.createFile(checkpoint.resolve(
                    "feature-level-" + level + (level > FeatureLevel.RELEASE_0_6 ? "-needs-a-newer-release.sst" : "")));
        }
        return checkpoint;
    }

    static OptionalInt levelOf(String fileName) {
        Matcher name = NAME.matcher(fileName);
        return name.matches() ? OptionalInt.of(Integer.parseInt(name.group(1))) : OptionalInt.empty();
    }
}
