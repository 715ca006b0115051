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

    /** Takes room at once for several batches, of which none is of use without the others. */
    public Optional<Reserve> reserve(long bytes) {
        return hold(bytes).map(unused -> new Reserve(bytes));
    }

    /** Room that has been taken ahead. Only one thread may use it, but any may give back what it hands out. */
    public final class Reserve {
        private long left;

        private Reserve(long bytes) {
            left = bytes;
        }

        public Optional<Runnable> take(long bytes) {
            if (bytes > left) {
                return Optional.empty();
            }
            left -= bytes;
            return Optional.of(() -> quota.add(-bytes));
        }

        public void giveBackTheRest() {
            quota.add(-left);
            left = 0;
        }
    }

    /** As {@link #hold(long)}, for a batch that waits behind so many bytes of the same listener's, and so must leave room for others. */
    public synchronized Optional<Runnable> hold(long held, long bytes) {
        if (bytes != 0 && !quota.hasRoom(held, bytes)) {
            return Optional.empty();
        }
        Optional<Runnable> release = Optional.of(() -> quota.add(-bytes));
        quota.add(bytes);
        return release;
    }
}
