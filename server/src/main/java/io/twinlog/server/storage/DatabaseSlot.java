package io.twinlog.server.storage;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Holds a store's open database, and keeps its users out while it is opened, swapped or closed. */
final class DatabaseSlot {
    private static final int ALL = Integer.MAX_VALUE;

    interface Use<T> {
        T apply(Database database) throws IOException;
    }

    interface Opener {
        @Nullable
        Database open() throws IOException;
    }

    /** A user takes one permit and a swap takes all. There are none until the first opening. */
    private final Semaphore permits = new Semaphore(0, true);

    private boolean openedOnce;
    private @Nullable Database database;
    /** Kept until it has closed. A full heap can cut that short, and the folder would stay locked. */
    private @Nullable Database closing;

    private volatile @Nullable IOException failure;

    /** After one failure all later uses fail alike, so that no write can follow a lost one. */
    <T> T use(Use<T> use) throws IOException {
        return use(use, false);
    }

    /** A database that has failed can still be read, for as long as it is open. */
    <T> T read(Use<T> read) throws IOException {
        return use(read, true);
    }

    private <T> T use(Use<T> use, boolean onlyReads) throws IOException {
        permits.acquireUninterruptibly();
        try {
            IOException earlier = failure;
            if (earlier != null && (!onlyReads || database == null)) {
                throw earlier;
            }
            if (database == null) {
                throw new IOException("the store is closed");
            }
            return use.apply(database);
        } catch (IOException e) {
            failure = e;
            throw e;
        } finally {
            permits.release();
        }
    }

    /** Closes the database, if any, before it calls the opener. One thread at a time calls this. */
    void swap(Opener opener) throws IOException {
        if (openedOnce) {
            permits.acquireUninterruptibly(ALL);
        }
        openedOnce = true;
        try {
            if (database != null) {
                closing = database;
                database = null;
            }
            if (closing != null) {
                closing.close();
                closing = null;
            }
            database = opener.open();
            failure = null;
        } catch (IOException e) {
            failure = e;
            throw e;
        } finally {
            permits.release(ALL);
        }
    }
}
