package io.twinlog.client.internal;

import java.util.Optional;

/** Charges pages of the change log to a {@link ChangeQuota}. Any thread may use it. */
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
    public synchronized Optional<Runnable> hold(long bytes) {
        if (bytes != 0 && !quota.hasRoom(0, bytes)) {
            return Optional.empty();
        }
        Optional<Runnable> release = Optional.of(() -> quota.add(-bytes));
        quota.add(bytes);
        return release;
    }
}
