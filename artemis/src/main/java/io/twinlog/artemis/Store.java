package io.twinlog.artemis;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Listener;
import io.twinlog.registry.Registry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running broker's use of Twinlog. The broker starts whether or not that is up, and its registry opens when it can. */
final class Store implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Store.class);

    private final Settings settings;
    private final String broker;
    private final Twinlog db;
    private final Users users;
    /** Replaced after each failure. Devices that connect meanwhile wait for the present attempt. */
    private volatile CompletableFuture<Registry> registry = new CompletableFuture<>();

    private @Nullable String lastProblem;
    private volatile boolean closed;

    Store(Settings settings, String broker) {
        this.settings = settings;
        this.broker = broker;
        this.db = settings.client().connect();
        this.users = new Users(settings.name());
        open();
    }

    private void open() {
        Registry.Builder builder = Registry.of(db, broker)
                .name(settings.name())
                .ttl(settings.ttl())
                .check(users::check);
        registry = db.tables().createAsync(users.definition()).thenCompose(created -> builder.openAsync());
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
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(this::open);
    }

    /** @param left completes when the device has gone, after which its admission should displace nobody */
    CompletableFuture<Admission> admit(
            String clientId, String user, byte[] key, Listener listener, CompletableFuture<?> left) {
        return registry.thenCompose(open -> {
            CompletableFuture<Admission> admission = open.admitAsync(clientId, Users.arguments(user, key), listener);
            var unused = left.thenRun(() -> admission.cancel(false));
            return admission;
        });
    }

    Optional<List<String>> rolesOf(String user, byte[] key) {
        return users.rolesOf(db, user, key);
    }

    @Override
    public void close() {
        closed = true;
        if (registry.isDone() && !registry.isCompletedExceptionally()) {
            registry.join().close();
        }
        db.close();
    }
}
