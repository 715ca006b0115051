package io.twinlog.registry;

import static io.twinlog.client.Columns.with;

import io.twinlog.client.Arguments;
import io.twinlog.client.ClientThreads;
import io.twinlog.client.Lease;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.program.Expression;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One broker's part in giving each client ID to one connection in the whole cluster. Safe on any thread.
 *
 * <p>The latest admission of an ID wins, and the broker of the connection that it displaces is told. The registry rides out
 * failovers, resets, pauses and lost answers by itself. Once things settle no ID is live twice, and no connection has been
 * dropped unless a later one asked for its ID.
 */
public final class Registry implements AutoCloseable {
    /** How to open a registry. Every broker of a cluster should give the same name and the same steps. */
    public static final class Builder {
        private final Twinlog db;
        private final String broker;
        private String name = "registry";
        private Duration ttl = Duration.ofSeconds(3);
        private BiConsumer<Steps, Claim> check = (steps, claim) -> {};
        private @Nullable BiConsumer<Steps, Claim> rows;
        private BiConsumer<Steps, Expression> cleanUp = (steps, connection) -> {};
        private boolean byUser;
        private final List<Programs.OwnColumn> columns = new ArrayList<>();

        private Builder(Twinlog db, String broker) {
            this.db = db;
            this.broker = broker;
        }

        /** The tables are {@code NAME_clients} and {@code NAME_takeovers}. The default is {@code registry}. */
        public Builder name(String ofTables) {
            name = ofTables;
            return this;
        }

        /** How long a dead broker's IDs stay taken. Three seconds by default. A longer pause costs a broker no device. */
        public Builder ttl(Duration ofLease) {
            ttl = ofLease;
            return this;
        }

        /** Steps that run first in each admission, and only then. Deny it with {@code expect} or {@code abort}. */
        public Builder check(BiConsumer<Steps, Claim> steps) {
            check = steps;
            return this;
        }

        /**
         * Steps that write a connection's own rows. They run last in its admission, and again with the same arguments
         * whenever its rows are put back, so they must be safe to repeat.
         */
        public Builder rows(BiConsumer<Steps, Claim> steps) {
            rows = steps;
            return this;
        }

        /** Steps that delete a connection's own rows, given its ID. They run in its release, or in its takeover. */
        public Builder cleanUp(BiConsumer<Steps, Expression> steps) {
            cleanUp = steps;
            return this;
        }

        /**
         * Keeps each live ID for the user that was {@linkplain Arrival#as admitted with it}. This adds two columns to the table of
         * clients. It is off by default because only the broker knows its users, so turn it on if it has any. See
         * journal/broker-users.md.
         */
        public Builder byUser() {
            byUser = true;
            return this;
        }

        /** Adds a column of your own to the table of clients, which costs less than a row of your own. */
        public Builder column(String column, ColumnType type, Function<Claim, Expression> value) {
            columns.add(new Programs.OwnColumn(column, type, value.apply(Claim.INSTANCE)));
            return this;
        }

        /** Only creates the tables, for brokers that may not. */
        public CompletableFuture<?> createTablesAsync() {
            return new Registry(this).presence.createTables(db.tables()::createAsync);
        }

        /** Creates the tables if they are missing, and returns once devices can be admitted. */
        public Registry open() {
            return db.threads().await(this::openAsync);
        }

        public CompletableFuture<Registry> openAsync() {
            Registry registry = new Registry(this);
            return registry.presence.open(ttl).thenApply(opened -> {
                registry.connections.beginIdsWith(registry.term().lease.id().toString());
                registry.audit.start();
                return registry;
            });
        }
    }

    final Twinlog db;
    final ClientThreads threads;
    final Programs programs;
    final Repairs repairs;
    final Connections connections = new Connections();
    final long timeoutNanos;
    final boolean keepsArguments;

    final SeenVersions seen = new SeenVersions();

    /** Whether the last try to put a connection's rows back has failed, and will be repeated. */
    volatile boolean restoresFail;

    private final Presence presence;
    private final Audit audit;
    private final Executor listeners;
    private final List<Runnable> termListeners = new CopyOnWriteArrayList<>();
    private final Set<Runnable> retries = Collections.synchronizedSet(new LinkedHashSet<>());
    private final AtomicReference<@Nullable TwinlogException> end = new AtomicReference<>();
    private final CompletableFuture<TwinlogException> ended;

    private Registry(Builder builder) {
        db = builder.db.inEpoch(0);
        threads = db.threads();
        keepsArguments = builder.rows != null || !builder.columns.isEmpty();
        BiConsumer<Steps, Claim> rows = builder.rows != null ? builder.rows : (steps, claim) -> {};
        programs = new Programs(
                builder.name, builder.broker, builder.byUser, builder.columns, builder.check, rows, builder.cleanUp);
        repairs = new Repairs(threads);
        timeoutNanos = db.timeout().toNanos();
        presence = new Presence(db, programs, builder.broker, new PresenceEvents());
        audit = new Audit(this, presence::watchDeletes);
        listeners = threads.newListenerQueue();
        ended = threads.newFuture();
    }

    /** @param broker the name by which other brokers find this one, such as its address. It may be reused after a restart. */
    public static Builder of(Twinlog db, String broker) {
        return new Builder(db, broker);
    }

    /**
     * Gives a client ID to a new connection, in one transaction with your own steps. It ends within the client's timeout. If
     * it fails, refuse the connection; nothing is left to release. A denial is a {@link TwinlogException.ConditionFailed}.
     *
     * @param arguments those that your steps take with {@link Claim#arg}
     */
    public Admission admit(String clientId, Arguments arguments, Listener listener) {
        return threads.await(() -> admitAsync(clientId, arguments, listener));
    }

    /** Completes on the client's event thread, before the listener hears anything. Cancelling it releases the ID. */
    public CompletableFuture<Admission> admitAsync(String clientId, Arguments arguments, Listener listener) {
        return new Admitting(arrive(), timeoutNanos, false, clientId, arguments, listener).start();
    }

    /**
     * Goes on with a connection that has stayed open while its registry was replaced. It is put back as after a reset, with the
     * rank of its admission and with no {@linkplain Builder#check check}. The listener then hears {@link Listener#onRestored} or
     * of its loss. A registration that this registry still has for the connection is displaced first.
     *
     * @param arguments those of its admission
     */
    public CompletableFuture<Registration> resumeAsync(Standing standing, Arguments arguments, Listener listener) {
        if (standing.connection().startsWith(Programs.MARK) && !watchesReplacedRows() && !isClosed()) {
            presence.renewWatches();
            return CompletableFuture.failedFuture(Presence.lackOfLevel());
        }
        Registration resumed = new Registration(
                this, standing.clientId(), standing.wantedAFreeId(), standing.claimant(), listener, arguments.encode());
        resumed.resumedId = standing.connection();
        Registration earlier;
        TwinlogException refusal;
        synchronized (connections) {
            earlier = isClosed() ? null : connections.find(standing.connection());
            refusal = earlier == null ? enrol(resumed) : null;
        }
        if (earlier != null) {
            earlier.lose(Loss.DISPLACED);
            return earlier.gone()
                    .thenCompose(gone -> resumeAsync(standing, arguments, listener))
                    .toCompletableFuture();
        } else if (refusal != null) {
            return CompletableFuture.failedFuture(refusal);
        }
        resumed.onAdmitted(standing.admittedAt());
        resumed.onResumed();
        return CompletableFuture.completedFuture(resumed);
    }

    /** The broker's present lease, for rows that belong to no client ID. */
    public Lease lease() {
        return term().lease;
    }

    /** Calls the listener whenever the {@link #lease} may be a new one, so that it can write such rows again. */
    public void onNewLease(Runnable listener) {
        termListeners.add(listener);
    }

    /** Notes that a device has come, for a broker that has more to do before it can admit it. */
    public Arrival arrive() {
        return new Arrival(this);
    }

    /** Who has a client ID. Just after a reset an ID can seem free, until its broker has put it back. */
    public Optional<Owner> owner(String clientId) {
        return threads.await(() -> ownerAsync(clientId));
    }

    public CompletableFuture<Optional<Owner>> ownerAsync(String clientId) {
        return db.reads().getAsync(programs.clients, with("id", clientId)).thenApply(row -> row.map(Owner::of));
    }

    /** The table of owners by client ID, to mirror or to watch. Only registries may write to it. */
    public String clientsTable() {
        return programs.clients;
    }

    /** Makes steps, such as adding a subscription, that a {@link Registration} can run while it has its client ID. */
    public Operation prepare(BiConsumer<Steps, Claim> steps) {
        return new Operation(programs.whileOwner(steps));
    }

    /**
     * Completes with the cause once the registry has closed, by itself or not, and has told each connection's listener. To go
     * on, open another, on a new client if this one is closed.
     */
    public CompletionStage<TwinlogException> ended() {
        return ended.minimalCompletionStage();
    }

    /** Frees all of this broker's client IDs at once, and tells each connection's listener. The client stays open. */
    @Override
    public void close() {
        threads.await(this::closeAsync);
    }

    /** Yields whether the cluster confirmed it. Otherwise the IDs are free after the TTL. */
    public CompletableFuture<Boolean> closeAsync() {
        return end(TwinlogException.closed());
    }

    private CompletableFuture<Boolean> end(TwinlogException cause) {
        if (end.compareAndSet(null, cause)) {
            connections.all().forEach(registration -> registration.abandon(lossBy(cause)));
            List.copyOf(retries).forEach(this::retryNow);
            tell(() -> ended.complete(cause));
        }
        return presence.close();
    }

    static Loss lossBy(TwinlogException cause) {
        return cause instanceof TwinlogException.Closed ? Loss.CLOSED : Loss.FAILED;
    }

    /** Whether a call that failed with this is worth repeating for as long as the registry is open. */
    boolean outlasts(TwinlogException error) {
        return Trouble.passes(error) || Trouble.isAboutToken(error) || programs.lacksOwnTable(error);
    }

    boolean isClosed() {
        return end.get() != null;
    }

    boolean watchesReplacedRows() {
        return presence.watchesReplacedRows;
    }

    Term term() {
        return presence.term();
    }

    /**
     * Runs before the admission is sent, since word of its displacement can overtake its answer. Returns any refusal.
     */
    @Nullable
    TwinlogException enrol(Registration registration) {
        connections.add(registration);
        TwinlogException cause = end.get();
        if (cause != null) {
            connections.remove(registration);
        }
        return cause;
    }

    /** A closed client may drop its timers, so the registry's end runs the task too. */
    void retryLater(int tries, Runnable task) {
        retries.add(task);
        threads.backOff(tries, () -> retryNow(task));
        if (isClosed()) {
            retryNow(task);
        }
    }

    private void retryNow(Runnable task) {
        if (retries.remove(task)) {
            task.run();
        }
    }

    void tell(Runnable news) {
        listeners.execute(news);
    }

    private final class PresenceEvents implements Presence.Events {
        @Override
        public void onNewTerm() {
            termListeners.forEach(Registry.this::tell);
            connections.all().forEach(Registration::next);
        }

        @Override
        public void onNotice(String connection, boolean isQuestion, boolean cleanedUp) {
            Registration named = connections.find(connection);
            if (named != null && isQuestion) {
                named.vouch();
            } else if (named != null) {
                named.onDisplaced(cleanedUp);
            }
        }

        @Override
        public void onDeleted(String connection) {
            Registration named = connections.find(connection);
            if (named != null && named.wantsItsRow()) {
                audit.onDeleted(named);
            }
        }

        @Override
        public void onEnded(TwinlogException cause) {
            var unused = end(cause);
        }
    }
}
