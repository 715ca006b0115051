package io.twinlog.client.internal;

import java.util.Optional;

/** Charges pages of the change log or of present rows, and changes that are held back, to a {@link ChangeQuota}. Any thread may use it. */
public final class PageQuota {
    private final ChangeQuota quota;

    PageQuota(ChangeQuota quota) {
        this.quota = quota;
    }

    /** Whether a reader should ask again for the page that it declined. */
    public boolean mayAskAgain(long declinedBytes) {
        return quota.mayResume(declinedBytes, 0);
    }

    /** Takes room for a page if there is any, and returns what gives it back. */
    public Optional<Runnable> hold(long bytes) {
        return hold(0, bytes);
    }

    /** The same for changes that wait for others, and so must leave room for those. */
    public Optional<Runnable> holdIfPlenty(long bytes) {
        return hold(1, bytes);
    }

    private synchronized Optional<Runnable> hold(long held, long bytes) {
        if (bytes != 0 && !quota.hasRoom(held, bytes)) {
            return Optional.empty();
        }
        Optional<Runnable> release = Optional.of(() -> quota.add(-bytes));
        quota.add(bytes);
        return release;
    }
}
