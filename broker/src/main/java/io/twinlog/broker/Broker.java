package io.twinlog.broker;

import io.twinlog.broker.passwords.PasswordChecks;
import io.twinlog.broker.policy.Rights;
import io.twinlog.client.Columns;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.port.Driver;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Value;
import io.twinlog.registry.Owner;
import io.twinlog.registry.Registry;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One broker's use of Twinlog. It starts whether or not the cluster is up, and admits clients when it can. Safe on any thread. */
public final class Broker implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Broker.class);
    private static final long WARNING_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(30);
    private static final Duration RETRY_PAUSE = Duration.ofSeconds(1);
    private static final CompletableFuture<?> NOW = CompletableFuture.completedFuture(true);

    public static final class Builder {
        private final String name;
        private final List<String> addresses;
        private final Function<List<String>, Options> client;
        private String tables = BrokerTables.DEFAULT;
        private Duration ttl = Duration.ofSeconds(3);
        private Consumer<Set<String>> onNewUsers = users -> {};
        private Login.Kind logins = Login.Kind.PASSWORD;
        private @Nullable Executor loginThread;
        private Function<Options, Twinlog> connector = Options::connect;
        private CompletableFuture<?> active = NOW;

        private Builder(String name, List<String> addresses, Function<List<String>, Options> client) {
            this.name = name;
            this.addresses = List.copyOf(addresses);
            this.client = client;
        }

        /** What the tables' names start with. The default is {@code mqtt}. */
        public Builder tables(String prefix) {
            tables = prefix;
            return this;
        }

        /** How long a dead broker's client IDs and places under limits stay taken. Three seconds by default. */
        public Builder ttl(Duration ofLease) {
            ttl = ofLease;
            return this;
        }

        /**
         * For a broker that caches logins. It is called when users have changed or come into use, before any verdict on them, and
         * is given those that have changed. Compare a new login's roles with the cached ones yourself.
         */
        public Builder onNewUsers(Consumer<Set<String>> listener) {
            onNewUsers = listener;
            return this;
        }

        /**
         * Lets a client whose user has no row past {@link Connection#checked}, so that a fleet can move to Twinlog gradually. It is
         * off by default because the broker must then check each {@linkplain Login#isExternal such login} itself. Turn it on if it
         * does. {@link Broker#admit} still refuses them. See journal/broker-rules.md.
         */
        public Builder leavesUnknownUsers(boolean toTheBroker) {
            logins = toTheBroker ? Login.Kind.PASSWORD_OR_NO_ROW : Login.Kind.PASSWORD;
            return this;
        }

        /**
         * Has the logins checked on this one thread, which saves each admission a hand-over if the broker calls from there. By default
         * they have their own, since a change of a large group keeps it busy for long. See journal/agent.md.
         */
        public Builder loginsOn(Executor thread) {
            loginThread = thread;
            return this;
        }

        /** For a backup, which has its primary's name. Until then it checks logins, but answers nobody under that name. */
        public Builder passiveUntil(CompletableFuture<?> isActive) {
            active = isActive;
            return this;
        }

        /** Runs the broker and its clients on another clock, network and thread, such as a simulator's. */
        public Builder driver(Driver driver) {
            connector = options -> options.connect(driver);
            return loginsOn(driver::execute);
        }

        /** Returns at once. */
        public Broker open() {
            return new Broker(this);
        }

        private Twinlog connect(List<String> through) {
            return connector.apply(client.apply(through));
        }
    }

    private final Builder settings;
    private final Addresses addresses;
    /** That of its first client. */
    private final Driver driver;

    private final Users users;
    private final Policies policies;
    private final BrokerVersions versions;
    private final Logins logins;
    private final SessionAudit sessionAudit;
    private final UnlistedSessions unlistedSessions;
    private final Handovers handovers;
    private final Questions questions;
    private final Consumer<String> refusals;
    private final Endings endings;
    private final long startNanos;
    private final AtomicLong turns = new AtomicLong();
    private final AtomicBoolean isMakingTables = new AtomicBoolean();
    /** Replaced when the nodes have become another cluster, as after a restore. */
    private volatile Twinlog db;
    /** Replaced after each failure. Devices that connect meanwhile wait for the present attempt. */
    private volatile CompletableFuture<Attachment> attachment = new CompletableFuture<>();
    /** The first part of that attempt, which only reads. It is enough to judge a connection that is open already. */
    private volatile CompletableFuture<Kicks> rules = new CompletableFuture<>();

    /** Outlasts the attempts that fail, but not its client. */
    private volatile CompletableFuture<Attachment> eventualAttachment = new CompletableFuture<>();

    /** Null until the present client's watches have been started. */
    private volatile @Nullable Kicks kicks;

    private String firstAddress;
    private @Nullable String lastProblem;
    private volatile boolean closed;

    private Broker(Builder settings) {
        this.settings = settings;
        this.addresses = new Addresses(settings.addresses);
        this.firstAddress = settings.addresses.get(0);
        this.db = settings.connect(settings.addresses);
        this.driver = db.threads().driver();
        this.refusals = warningsNowAndThen();
        this.endings = new Endings(driver::nanoTime);
        this.startNanos = driver.nanoTime();
        this.users = new Users(settings.tables, warningsNowAndThen());
        this.policies = new Policies(settings.tables, warningsNowAndThen());
        this.versions = new BrokerVersions(settings.tables);
        this.sessionAudit = new SessionAudit(this, settings.tables);
        this.unlistedSessions = new UnlistedSessions(settings.tables);
        this.handovers = new Handovers(this, settings.tables);
        this.questions = new Questions(this, settings.tables);
        this.logins = new Logins(
                names -> users.find(db, names),
                users::latestRead,
                new PasswordChecks(Logins::newThread),
                settings.onNewUsers,
                Logins.Times.withTimeout(db.timeout()),
                new TaskThread(Objects.requireNonNullElseGet(settings.loginThread, Logins::newExecutor), driver));
        attach();
    }

    /**
     * @param name what the list of devices calls this broker. Give each its own
     * @param client gives the options for some addresses, as {@link Twinlog#options(List)} does
     */
    public static Builder of(String name, List<String> addresses, Function<List<String>, Options> client) {
        return new Builder(name, addresses, client);
    }

    public String name() {
        return settings.name;
    }

    /** The source of all its time and randomness. */
    Driver driver() {
        return driver;
    }

    private long wallMillis() {
        return TimeUnit.MICROSECONDS.toMillis(driver.wallMicros());
    }

    /** Completes after the pause, on a thread that may block. */
    CompletableFuture<Boolean> after(Duration pause) {
        CompletableFuture<Boolean> passed = new CompletableFuture<>();
        driver.execute(
                () -> driver.scheduleBeyondClose(pause.toNanos(), () -> driver.offload(() -> passed.complete(true))));
        return passed;
    }

    private void retryLater(Runnable attempt) {
        var unused = after(RETRY_PAUSE).thenRun(() -> Callbacks.run(attempt));
    }

    /** One copy of another broker's name, for all the connections that keep it. */
    String shared(String brokerName) {
        return brokerName.equals(settings.name) ? settings.name : brokerName.intern();
    }

    long nextTurn() {
        return turns.incrementAndGet();
    }

    String tables() {
        return settings.tables;
    }

    Duration ttl() {
        return settings.ttl;
    }

    /** Its present client. Another takes its place after a restore. */
    public Twinlog db() {
        return db;
    }

    /** For connections that have no client ID. */
    public Logins logins() {
        return logins;
    }

    /** It is current once the broker is {@linkplain #readyToResume ready to resume}. */
    public BrokerVersions versions() {
        return versions;
    }

    /** Has {@code twinlog brokers finish-upgrade} name this broker, until the result is run. */
    public Runnable noteOlderAdapter() {
        return questions.noteOlderAdapter();
    }

    public Endings endings() {
        return endings;
    }

    Duration uptime() {
        return Duration.ofNanos(driver.nanoTime() - startNanos);
    }

    /** For a broker that has no {@link Connection}s. The login must have been accepted. */
    public CompletableFuture<Boolean> isBanned(String clientId, Login login) {
        return rules.thenApply(known -> known.bans.cover(clientId, login));
    }

    /** For a broker that has no {@link Connection}s, and must find the banned devices itself. A restore brings another object. */
    public CompletableFuture<Bans> bans() {
        return rules.thenApply(known -> known.bans);
    }

    public String tableOfPolicies() {
        return policies.table();
    }

    public String tableOfUsers() {
        return users.table();
    }

    Handovers handovers() {
        return handovers;
    }

    Questions questions() {
        return questions;
    }

    UnlistedSessions unlistedSessions() {
        return unlistedSessions;
    }

    /** For a broker whose stored sessions expire, or are older than its use of Twinlog. */
    public SessionAudit sessionAudit() {
        return sessionAudit;
    }

    /** Completes once it can admit clients, or fails with the reason why it cannot yet. It goes on trying. */
    public CompletableFuture<?> ready() {
        return attachment.copy();
    }

    /** Like {@link #ready}, but it is enough that it can {@linkplain #resume resume} connections, which needs no write. */
    public CompletableFuture<?> readyToResume() {
        return rules.copy();
    }

    /**
     * Checks a client's user and limits, and gives it its ID. It fails with {@link Denied} if the rules refuse it, and nothing is
     * then left to release. Cancel it if the client leaves. Unless it succeeds, the listener hears nothing.
     */
    public CompletableFuture<Connection> admit(Request request, ConnectionListener listener) {
        return admit(request, Duration.ZERO, listener);
    }

    /** The same, for a client that has waited this long already. */
    public CompletableFuture<Connection> admit(Request request, Duration waited, ConnectionListener listener) {
        CompletableFuture<Boolean> handedOver = new CompletableFuture<>();
        Connection connection =
                begin(new Connection(this, request, Login.Kind.PASSWORD_ONCE, wallMillis(), listener, handedOver));
        connection.backdate(waited);
        PlainConnector connector = new PlainConnector(new CompletableFuture<>());
        new Handshake(connection, connector, Runnable::run).start();
        return handOver(connection, connector.outcome, handedOver);
    }

    /** For a broker that has no checks of its own, and keeps no stamps. */
    private record PlainConnector(CompletableFuture<Boolean> outcome) implements Connector {
        @Override
        public CompletableFuture<?> recordSession(Connection connection) {
            return connection.confirmDiscarded(List.of());
        }

        @Override
        public void accept() {
            outcome.complete(true);
        }

        @Override
        public void refuse(Throwable cause) {
            outcome.completeExceptionally(cause);
        }
    }

    /**
     * Goes on with a connection that an earlier {@code Broker} of this name admitted, with the rank that it had. No limit refuses
     * it. It fails with {@link Denied} if the connection must be closed, and should be tried again after any other failure.
     * If its row cannot be put back yet, it succeeds, and the listener hears later if another connection has the ID.
     */
    public CompletableFuture<Connection> resume(Resumption earlier, ConnectionListener listener) {
        CompletableFuture<Boolean> handedOver = new CompletableFuture<>();
        Request request = new Request(
                earlier.standing().clientId(),
                earlier.user(),
                earlier.hashFingerprint().getBytes(StandardCharsets.UTF_8),
                earlier.address(),
                !earlier.standing().wantedAFreeId(),
                false,
                false);
        Connection connection =
                new Connection(this, request, Login.Kind.SAME_HASH, earlier.connectedAt(), listener, handedOver);
        connection.login().provenStamp = earlier.userStamp();
        return handOver(
                begin(connection),
                rules.thenCompose(known -> connection
                        .accepted(known.bans)
                        .thenCompose(accepted -> logins.checkMissedChanges(connection.login(), earlier))
                        .thenCompose(accepted -> connection.resume(earlier, known))),
                handedOver);
    }

    /** Begins an admission for a {@link Handshake}, or whose steps the caller takes. {@linkplain Connection#release Release} it, whatever comes of them. */
    public Connection connect(Request request, ConnectionListener listener) {
        return begin(new Connection(this, request, settings.logins, wallMillis(), listener, NOW));
    }

    /** Like {@link #connect}, for a broker that has only Twinlog's users, and never asks for {@link Logins#rolesInUse}. */
    public Connection connectKnownUser(Request request, ConnectionListener listener) {
        return begin(new Connection(this, request, Login.Kind.PASSWORD_ONCE, wallMillis(), listener, NOW));
    }

    private Connection begin(Connection connection) {
        logins.begin(connection.login());
        return connection;
    }

    private static CompletableFuture<Connection> handOver(
            Connection connection, CompletableFuture<?> steps, CompletableFuture<Boolean> handedOver) {
        CompletableFuture<Connection> outcome = new CompletableFuture<>();
        Callbacks.when(outcome, (admitted, error) -> {
            if (error != null) {
                connection.noteFailure(error);
                var unused = connection.release();
            }
        });
        Callbacks.when(steps, (done, error) -> {
            if (error != null) {
                outcome.completeExceptionally(TwinlogException.unwrap(error));
            } else if (outcome.complete(connection)) {
                handedOver.complete(true);
            }
        });
        return outcome;
    }

    /**
     * What a connection that has ended on any broker may do now, as with its will. That is nothing once its password is revoked.
     *
     * @param hashFingerprint that of its {@link Resumption}
     */
    public CompletableFuture<Rights> rightsLeftTo(String user, String hashFingerprint, String clientId) {
        return rules.thenCompose(known -> {
            Login login = logins.begin(new Login(
                    Login.Kind.SAME_HASH, user, hashFingerprint.getBytes(StandardCharsets.UTF_8), null, () -> {}));
            return login.verdict()
                    .thenApply(verdict -> login.rightsAs(clientId))
                    .whenComplete((rights, error) -> logins.end(login));
        });
    }

    /** Who has a client ID. */
    public CompletableFuture<Optional<Owner>> owner(String clientId) {
        return attachment.thenCompose(open -> open.registry().ownerAsync(clientId));
    }

    /** Whether no other user is connected with a client ID, or has stored a session for it. It takes nothing. */
    public CompletableFuture<Boolean> isOpenTo(String clientId, String user) {
        return attachment.thenCompose(open -> db.reads()
                .getAsync(Devices.tableOf(settings.tables), Columns.with("id", clientId))
                .thenApply(row ->
                        row.map(Device::of).map(Device::user).map(user::equals).orElse(true))
                .thenCombine(open.sessions().isOpenTo(db, clientId, user), Boolean::logicalAnd));
    }

    /** Logs why a client could not be admitted, unless that was done lately. */
    public void noteUnavailable(Throwable error) {
        refusals.accept("MQTT clients are being refused: "
                + TwinlogException.unwrap(error).getMessage());
    }

    CompletableFuture<Attachment> attachment() {
        return attachment;
    }

    CompletableFuture<Attachment> attachmentForNewDevices() {
        return versions.refusalOf("this broker", BrokerVersions.CURRENT)
                .map(CompletableFuture::<Attachment>failedFuture)
                .orElse(attachment);
    }

    CompletableFuture<Attachment> eventualAttachment() {
        return eventualAttachment;
    }

    private synchronized void attach() {
        if (closed) {
            return;
        }
        Twinlog client = db;
        String tables = settings.tables;
        Registry.Builder registry = new Devices(client, tables)
                .registry(settings.name)
                .ttl(settings.ttl)
                .check(Sessions.checking(tables));
        CompletableFuture<Attachment> eventual =
                eventualAttachment.isDone() ? new CompletableFuture<>() : eventualAttachment;
        eventualAttachment = eventual;
        rules = NOW.thenCompose(now -> BrokerTables.createBesideTheRegistry(client, tables))
                .exceptionallyCompose(error -> CompletableFuture.failedFuture(withAdvice(error)))
                .thenCompose(created -> versions.read(client))
                .thenCompose(read -> watch(client))
                .thenCompose(
                        watching -> watching.list().thenCombine(watching.bans.list(), (kicked, banned) -> watching));
        attachment = rules.thenCompose(watching -> unlistedSessions
                .read(client)
                .thenCompose(read -> registry.openAsync())
                .thenCompose(open -> announce(client, open).thenApply(announced -> open))
                .thenApply(open -> {
                    Attachment opened = new Attachment(
                            open,
                            new ConnectionCounts(client, open, tables, this::makeTablesAgain),
                            new Sessions(client, open, tables, client.clusterId()),
                            watching);
                    eventual.complete(opened);
                    return opened;
                }));
        var unused = attachment
                .thenCompose(opened -> {
                    lastProblem = null;
                    LOG.info("Twinlog admits the MQTT clients of {}", settings.name);
                    return opened.registry().ended();
                })
                .whenComplete((cause, error) -> attachLater(cause != null ? cause : TwinlogException.unwrap(error)));
    }

    private CompletableFuture<?> announce(Twinlog client, Registry open) {
        return onceActive(() -> open.ended().toCompletableFuture().isDone() ? NOW : questions.announce(client, open));
    }

    /** Only an active broker waits for the step. */
    private CompletableFuture<?> onceActive(Supplier<CompletableFuture<?>> step) {
        CompletableFuture<?> done = settings.active.thenCompose(now -> step.get());
        return settings.active.isDone() ? done : NOW;
    }

    Throwable withAdvice(Throwable error) {
        return Rows.is(error, ErrorCode.FORBIDDEN)
                ? TwinlogException.of(
                        ErrorCode.FORBIDDEN,
                        "this broker may not make the tables that it needs. Run: twinlog brokers init --tables "
                                + settings.tables)
                : error;
    }

    /** The watches last as long as their client. */
    private CompletableFuture<Kicks> watch(Twinlog client) {
        Kicks running = kicks;
        if (running != null) {
            return CompletableFuture.completedFuture(running);
        }
        Kicks started = new Kicks(client, settings.tables);
        kicks = started;
        UserNews news = new UserNews(logins);
        Stream<TableWatch> watches = Stream.of(
                news.watch(client, users),
                news.watch(client, policies),
                started.watch(),
                started.bans.watch(),
                versions.watch(client),
                // No subject is empty, so this one tells only of a drop.
                new TableWatch(
                        client,
                        ConnectionCounts.definition(settings.tables).name(),
                        List.of(Value.of("")),
                        change -> {},
                        () -> {
                            var unused =
                                    attachment.thenAccept(open -> open.counts().writeAllAgain());
                        }));
        return CompletableFuture.allOf(
                        startAll(Stream.concat(watches, unlistedSessions.watches(client))),
                        onceActive(() -> startAll(Stream.of(
                                new Inquiries(client, settings.tables).watch(this), questions.watch(client)))))
                .thenApply(all -> started);
    }

    private static CompletableFuture<?> startAll(Stream<TableWatch> watches) {
        return CompletableFuture.allOf(watches.map(TableWatch::start).toArray(CompletableFuture<?>[]::new));
    }

    /** An admission has missed a table. */
    void makeTablesAgain() {
        if (!isMakingTables.getAndSet(true)) {
            var unused = BrokerTables.createOwn(db, settings.tables)
                    .whenComplete((made, error) -> retryLater(() -> isMakingTables.set(false)));
        }
    }

    private void attachLater(Throwable cause) {
        if (closed) {
            return;
        }
        String problem = noteProblem(cause);
        retryLater(Rows.is(cause, ErrorCode.INCOMPATIBLE) ? () -> leaveCluster(problem) : this::attach);
    }

    private String noteProblem(Throwable cause) {
        String problem = String.valueOf(cause.getMessage());
        if (!problem.equals(lastProblem)) {
            LOG.warn("MQTT clients are refused until Twinlog can be used: {}", problem);
        }
        lastProblem = problem;
        return problem;
    }

    private synchronized void leaveCluster(String refusal) {
        Callbacks.run(() -> {
            firstAddress = addresses.after(firstAddress, refusal, db.seats());
            db.close();
        });
        eventualAttachment.completeExceptionally(TwinlogException.closed());
        kicks = null;
        reconnect();
    }

    /** Making a client reads files, which may be missing for a while. */
    private synchronized void reconnect() {
        if (closed) {
            return;
        }
        try {
            db = settings.connect(addresses.beginningAt(firstAddress));
        } catch (RuntimeException | Error failure) {
            noteProblem(failure);
            retryLater(this::reconnect);
            return;
        }
        attach();
    }

    private Consumer<String> warningsNowAndThen() {
        AtomicLong nextWarning = new AtomicLong(driver.nanoTime());
        return warning -> {
            long now = driver.nanoTime();
            long due = nextWarning.get();
            if (now - due >= 0 && nextWarning.compareAndSet(due, now + WARNING_PAUSE_NANOS)) {
                LOG.warn(warning);
            }
        };
    }

    /**
     * Call it before a planned stop, once no connection accepts or releases messages of QoS 2 any more. No connection
     * inherits receipts after it.
     *
     * @return completes once the devices' {@link Receipts} are on disk for their next brokers, however long that takes
     */
    public CompletableFuture<?> leaveReceipts() {
        return handovers.endAll();
    }

    /** Frees its client IDs at once. */
    @Override
    public synchronized void close() {
        closed = true;
        if (attachment.isDone() && !attachment.isCompletedExceptionally() && !db.isClosed()) {
            attachment.join().registry().close();
        }
        abandon();
    }

    /** Like {@link #close}, but its rows stay until its lease runs out, for a successor that will resume its connections. */
    public synchronized void abandon() {
        closed = true;
        eventualAttachment.completeExceptionally(TwinlogException.closed());
        logins.close();
        db.close();
    }
}
