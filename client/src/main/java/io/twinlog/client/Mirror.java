package io.twinlog.client;

import io.twinlog.client.internal.ClientCore;
import io.twinlog.client.internal.Timing;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.AbstractCollection;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Spliterator;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A local copy of a table, for look-ups that may be a moment old. It never goes back in time, and each look-up sees
 * a transaction whole or not at all. If the table is dropped the copy is emptied, and fills again from the next table of that name.
 *
 * <p>A look-up throws {@link TwinlogException.Refused} while the copy's {@link #age} is over the client's timeout.
 */
public final class Mirror implements AutoCloseable {
    private static final long CHECK_PERIOD_NANOS = 500 * Timing.MS;
    private static final long FOLLOWING_AGE_NANOS = 2000 * Timing.MS;

    private final Calls calls;
    private final String name;
    private final List<Value> prefix;
    private final Mailbox mailbox;
    private final Currency currency;
    private final CompletableFuture<Mirror> firstFilled;

    /** Null while the table is known to be empty, or gone. */
    private volatile @Nullable RowMap rows;

    private volatile Version version = Version.ZERO;
    private volatile long checkDueAt = Long.MAX_VALUE;
    private volatile boolean whole;
    private volatile boolean closed;
    private volatile @Nullable TwinlogException failure;

    /** It belongs to the mailbox. Null between one table of this name and the next. */
    private @Nullable MirrorFeed feed;

    private Mirror(Calls calls, String name, List<Value> prefix) {
        this.calls = calls;
        this.name = name;
        this.prefix = List.copyOf(prefix);
        this.mailbox = new Mailbox(calls.driver());
        this.currency = new Currency(calls, mailbox);
        this.firstFilled = calls.promise();
    }

    static CompletableFuture<Mirror> open(Calls calls, String name, List<Value> prefix) {
        return new Tables(calls).schemaAsync().thenCompose(schema -> {
            Table table = TwinlogException.translating(() -> schema.table(name));
            Mirror mirror = new Mirror(calls, name, prefix);
            mirror.mailbox.execute(() -> {
                mirror.follow(table, schema);
                mirror.awaitFirstFill();
            });
            return mirror.firstFilled;
        });
    }

    public Optional<Row> get(String key) {
        return get(List.of(Value.of(key)));
    }

    public Optional<Row> get(List<Value> key) {
        return usableRows().map(copy -> copy.get(key));
    }

    /** The rows whose leading key columns have these values, in no promised order. Each pass over them is a look-up, and shows one moment. */
    public Collection<Row> withPrefix(List<Value> leading) {
        View view = new View(List.copyOf(leading));
        var unused = view.now();
        return view;
    }

    public Collection<Row> rows() {
        return withPrefix(List.of());
    }

    /** Every change up to this version is in the copy. */
    public Version version() {
        return version;
    }

    /** The copy holds every change that was acknowledged this long ago. It is under a second when all is well. */
    public Duration age() {
        return Duration.ofNanos(currency.ageNanos());
    }

    /** Whether the copy is whole, and its {@link #age} at most two seconds. */
    public boolean isFollowing() {
        return whole && !closed && !calls.core().isClosed() && currency.ageNanos() <= FOLLOWING_AGE_NANOS;
    }

    @Override
    public void close() {
        closed = true;
        mailbox.execute(() -> {
            if (feed != null) {
                feed.close();
            }
        });
    }

    private Optional<RowMap> usableRows() {
        TwinlogException cause = failure;
        if (calls.core().isClosed()) {
            throw (TwinlogException) TwinlogException.of(ClientCore.CLOSURE).fillInStackTrace();
        } else if (cause != null) {
            throw TwinlogException.of(cause.code(), "the mirror of " + name + " has ended: " + cause.detail());
        }
        long age = currency.ageNanos();
        if (age > FOLLOWING_AGE_NANOS) {
            resumeLostChecks();
        }
        if (age > Math.max(calls.timeoutNanos(), FOLLOWING_AGE_NANOS)) {
            throw TwinlogException.of(
                    ErrorCode.UNAVAILABLE,
                    "the mirror of " + name + " was last known to be current " + age().toMillis() + " ms ago: "
                            + whyBehind());
        }
        return Optional.ofNullable(rows);
    }

    /** Each check sets the next, so one that meets a full heap is the last until a look-up notices. */
    private void resumeLostChecks() {
        long now = calls.timing().now();
        if (!closed && checkDueAt < now - FOLLOWING_AGE_NANOS) {
            checkDueAt = now;
            mailbox.execute(this::check);
        }
    }

    private String whyBehind() {
        if (closed) {
            return "it is closed";
        } else if (calls.core().catalog().newest().find(name).isEmpty()) {
            return "the table was dropped";
        }
        return whole ? "the cluster is out of reach, or changes come too slowly" : "it is listing the table again";
    }

    private void follow(Table table, Schema schema) {
        Updates updates = new Updates();
        try {
            feed = new MirrorFeed(
                    calls, table, schema.identities().of(table.id()).madeIn(), prefix, mailbox, currency, updates);
        } catch (TwinlogException unfit) {
            updates.onEnded(unfit);
        }
    }

    /** A large table takes as long as it takes, so the timeout counts from the last progress. */
    private void awaitFirstFill() {
        MirrorFeed filling = feed;
        if (firstFilled.isDone() || filling == null) {
            return;
        }
        // A healthy watch may be silent for longer than a very short timeout.
        long left = filling.progressedAt()
                + Math.max(calls.timeoutNanos(), CHECK_PERIOD_NANOS)
                - calls.timing().now();
        if (left > 0) {
            var unused = calls.after(Math.min(left, CHECK_PERIOD_NANOS)).thenRunAsync(this::awaitFirstFill, mailbox);
        } else {
            filling.end(TwinlogException.of(
                    ErrorCode.UNAVAILABLE, "the mirror of " + name + " was not filled in time: no node is feeding it"));
        }
    }

    private void checkLater() {
        checkDueAt = calls.timing().now() + CHECK_PERIOD_NANOS;
        var unused = calls.after(CHECK_PERIOD_NANOS).thenRunAsync(this::check, mailbox);
    }

    private void check() {
        if (closed || calls.core().isClosed() || calls.timing().now() < checkDueAt) {
            return;
        }
        checkLater();
        if (feed != null && feed.isBroken()) {
            whole = false;
            feed.close();
            feed = null;
        }
        if (feed != null) {
            currency.measure();
        } else {
            Schema newest = calls.core().catalog().newest();
            newest.find(name).ifPresent(table -> follow(table, newest));
        }
    }

    /** It asks for the copy at each use, since a reset or a gap replaces that. */
    private final class View extends AbstractCollection<Row> {
        private final List<Value> leading;

        View(List<Value> leading) {
            this.leading = leading;
        }

        Collection<Row> now() {
            return usableRows().map(copy -> copy.withPrefix(leading)).orElse(List.of());
        }

        @Override
        public Iterator<Row> iterator() {
            return now().iterator();
        }

        @Override
        public Spliterator<Row> spliterator() {
            return now().spliterator();
        }

        @Override
        public Object[] toArray() {
            return now().toArray();
        }

        @Override
        public int size() {
            return now().size();
        }

        @Override
        public boolean isEmpty() {
            return now().isEmpty();
        }
    }

    private final class Updates implements MirrorFeed.Listener {
        @Override
        public void onWhole(RowMap wholeRows, Version through) {
            rows = wholeRows;
            version = through;
            currency.reach(through);
            whole = true;
            if (!firstFilled.isDone()) {
                checkLater();
                firstFilled.complete(Mirror.this);
            }
        }

        @Override
        public void onListing() {
            whole = false;
        }

        @Override
        public void onEmptied(Version epochStart) {
            rows = null;
            version = epochStart;
        }

        @Override
        public void onEnded(Throwable cause) {
            whole = false;
            feed = null;
            TwinlogException error = cause instanceof TwinlogException known
                    ? known
                    : TwinlogException.of(
                            cause instanceof OutOfMemoryError ? ErrorCode.OVERLOADED : ErrorCode.INTERNAL,
                            cause.toString());
            if (firstFilled.completeExceptionally(cause)
                    || !mayPass(error)
                    || calls.core().isClosed()) {
                failure = error;
                closed = true;
            }
            if (closed || error.code() == ErrorCode.NO_SUCH_TABLE) {
                rows = null;
            }
        }

        /** A wrong type comes from a new table that has taken the name. */
        private static boolean mayPass(TwinlogException error) {
            ErrorCode code = error.code();
            return code.retryable() || code == ErrorCode.NO_SUCH_TABLE || code == ErrorCode.WRONG_TYPE;
        }
    }
}
