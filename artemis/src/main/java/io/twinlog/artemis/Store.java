package io.twinlog.artemis;

import io.twinlog.broker.passwords.PasswordChecks;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.registry.Arrival;
import io.twinlog.registry.Registry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running broker's use of Twinlog. The broker starts whether or not that is up, and its registry opens when it can. */
final class Store implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Store.class);
    private static final long WARNING_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(30);

    final Logins logins;
    final ConnectionLogins connectionLogins;
    // These begin anew with each start of the broker, whose stop may drop the tasks that give places back.
    final LocalIds ids = new LocalIds();
    final BacklogRoom backlogs = new BacklogRoom();
    final Intake intake = new Intake(System::nanoTime);

    private final Settings settings;
    private final String broker;
    private final Users users;
    private final UserWatch userWatch;
    private final Consumer<String> refusals = warningsNowAndThen();
    /** Replaced when the nodes have become another cluster, as after a restore. */
    private volatile Twinlog db;
    /** Replaced after each failure. Devices that connect meanwhile wait for the present attempt. */
    private volatile CompletableFuture<Registry> registry = new CompletableFuture<>();

    private Settings.Entrance entrance;
    private @Nullable String lastProblem;
    private volatile boolean closed;

    Store(Settings settings, String broker, SecurityCaches caches) {
        this.settings = settings;
        this.broker = broker;
        this.entrance = settings.entrances().get(0);
        this.db = entrance.client().connect();
        this.users = new Users(settings.name(), warningsNowAndThen());
        this.logins = new Logins(
                names -> users.find(db, names),
                new PasswordChecks(Logins::newThread),
                caches::forget,
                Logins.Times.withTimeout(db.timeout()));
        this.connectionLogins = new ConnectionLogins(logins, caches);
        this.userWatch = new UserWatch(users, logins);
        open();
    }

    boolean hasTables(String name) {
        return settings.name().equals(name);
    }

    private synchronized void open() {
        if (closed) {
            return;
        }
        Registry.Builder builder = Registry.of(db, broker)
                .name(settings.name())
                .ttl(settings.ttl())
                .byUser();
        registry = users.create(db)
                .thenCompose(created -> userWatch.start(db))
                .thenCompose(watching -> builder.openAsync());
        var unused = registry.thenCompose(opened -> {
                    lastProblem = null;
                    LOG.info("Twinlog admits the MQTT clients of {}", broker);
                    return opened.ended();
                })
                .whenComplete((cause, error) -> openLater(cause != null ? cause : TwinlogException.unwrap(error)));
    }

    private void openLater(Throwable cause) {
        if (closed) {
            return;
        }
        String problem = String.valueOf(cause.getMessage());
        if (!problem.equals(lastProblem)) {
            LOG.warn("MQTT clients are refused until Twinlog can be used: {}", problem);
        }
        lastProblem = problem;
        boolean isNewCluster = cause instanceof TwinlogException failure && failure.code() == ErrorCode.INCOMPATIBLE;
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS)
                .execute(isNewCluster ? () -> reconnect(problem) : this::open);
    }

    private synchronized void reconnect(String refusal) {
        if (!closed) {
            entrance = settings.after(entrance, refusal, db.seats());
            db.close();
            db = entrance.client().connect();
            open();
        }
    }

    /** Says why Twinlog could not admit a client. The error names each seat's problem. */
    void noteUnavailable(Throwable error) {
        refusals.accept("MQTT clients are being refused: "
                + TwinlogException.unwrap(error).getMessage());
    }

    private static Consumer<String> warningsNowAndThen() {
        AtomicLong nextWarning = new AtomicLong(System.nanoTime());
        return warning -> {
            long now = System.nanoTime();
            long due = nextWarning.get();
            if (now - due >= 0 && nextWarning.compareAndSet(due, now + WARNING_PAUSE_NANOS)) {
                LOG.warn(warning);
            }
        };
    }

    CompletableFuture<Arrival> arrive() {
        return registry.thenApply(Registry::arrive);
    }

    /** It is not, as far as the caller can know, if Twinlog does not answer. */
    CompletableFuture<Boolean> isFree(String clientId) {
        return registry.thenCompose(open -> open.ownerAsync(clientId))
                .handle((owner, error) -> error == null && owner.isEmpty());
    }

    @Override
    public synchronized void close() {
        closed = true;
        logins.close();
        if (registry.isDone() && !registry.isCompletedExceptionally()) {
            registry.join().close();
        }
        db.close();
    }
}
