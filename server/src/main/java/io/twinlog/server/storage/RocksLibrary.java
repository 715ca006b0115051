package io.twinlog.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** Loads RocksDB's native code. Left to itself, RocksDB leaves a copy in the temporary folder at every kill. */
public final class RocksLibrary {
    private static boolean loaded;

    private RocksLibrary() {}

    public static synchronized void load() throws IOException {
        if (loaded) {
            return;
        }
        try {
            unpackAndLoad();
            loaded = true;
        } catch (IOException | UnsatisfiedLinkError e) {
            throw new IOException(
                    "cannot run RocksDB's native code from the temporary folder " + System.getProperty("java.io.tmpdir")
                            + " (" + e + "). It must be writable, have 32 MiB free and not be mounted noexec."
                            + " Name another with TWINLOG_JAVA_OPTS=-Djava.io.tmpdir=DIR",
                    e);
        }
    }

    private static void unpackAndLoad() throws IOException {
        Path unpacked = Files.createTempDirectory("twinlog-rocksdb");
        try {
            NativeLibraryLoader.getInstance().loadLibrary(unpacked.toString());
            RocksDB.loadLibrary();
        } finally {
            Folders.delete(unpacked);
        }
    }
}
