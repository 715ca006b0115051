package io.twinlog.artemis;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.registry.Arrival;
import io.twinlog.registry.Registry;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.activemq.artemis.api.core.ActiveMQSecurityException;
import org.apache.activemq.artemis.core.protocol.mqtt.MQTTConnection;
import org.apache.activemq.artemis.spi.core.protocol.RemotingConnection;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running broker's use of Twinlog. The broker starts whether or not that is up, and its registry opens when it can. */
final class Store implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Store.class);
    private static final long WARNING_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(30);

    final Logins logins;
    // These begin anew with each start of the broker, whose stop may drop the tasks that give places back.
    final LocalIds ids = new LocalIds();
    final BacklogRoom backlogs = new BacklogRoom();
    final Intake intake = new Intake(System::nanoTime);

    private final Settings settings;
    private final String broker;
    private final Users users;
    private final UserWatch userWatch;
    private final AtomicLong nextWarning = new AtomicLong(System.nanoTime());
    /** Replaced when the nodes have become another cluster, as after a restore. */
    private volatile Twinlog db;
    /** Replaced after each failure. Devices that connect meanwhile wait for the present attempt. */
    private volatile CompletableFuture<Registry> registry = new CompletableFuture<>();

    private Settings.Entrance entrance;
    private @Nullable String lastProblem;
    private volatile boolean closed;

    Store(Settings settings, String broker) {
        this.settings = settings;
        this.broker = broker;
        this.entrance = settings.entrances().get(0);
        this.db = entrance.client().connect();
        this.users = new Users(settings.name());
        LoginsInUse inUse = new LoginsInUse(Store::closeConnection);
        this.logins = new Logins(inUse, user -> users.find(db, user));
        this.userWatch = new UserWatch(users, inUse);
        open();
    }

    /** Artemis must hear of an MQTT connection's end from its {@link Turnstile}. */
    private static void closeConnection(RemotingConnection connection) {
        if (!connection.getTransportConnection().isOpen()) {
            return;
        }
        String why = "its user's key has changed unseen, so the name may be another user's";
        LOG.warn("The connection from {} is closed: {}", connection.getRemoteAddress(), why);
        if (connection instanceof MQTTConnection) {
            connection.getTransportConnection().forceClose();
        } else {
            var unused = CompletableFuture.runAsync(() -> connection.fail(new ActiveMQSecurityException(why)));
        }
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
                .check(users::check);
        registry = db.tables()
                .createAsync(users.definition())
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

    /** Says now and then why Twinlog could not admit a client. The error names each seat's problem. */
    void noteUnavailable(Throwable error) {
        long now = System.nanoTime();
        long due = nextWarning.get();
        if (now - due >= 0 && nextWarning.compareAndSet(due, now + WARNING_PAUSE_NANOS)) {
            LOG.warn(
                    "MQTT clients are being refused: {}",
                    TwinlogException.unwrap(error).getMessage());
        }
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
