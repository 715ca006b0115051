package io.twinlog.launcher;

import java.io.IOException;
import java.nio.file.Path;

/** Deletes folders for code that reports its failures as a {@link LaunchException}. */
public final class Folders {
    private Folders() {}

    /** Deletes the folder, if it exists, with all in it. */
    public static void delete(Path folder) {
        try {
            io.twinlog.server.storage.Folders.delete(folder);
        } catch (IOException e) {
            throw new LaunchException("cannot delete " + folder, e);
        }
    }
}
