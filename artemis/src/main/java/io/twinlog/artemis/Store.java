package io.twinlog.artemis;

import io.twinlog.broker.Broker;
import java.util.concurrent.CompletableFuture;

/** What the plugin keeps while its broker runs. It begins anew with each start, since a stop may drop the tasks that give places back. */
final class Store implements AutoCloseable {
    final Broker broker;
    final ConnectionLogins connectionLogins;
    final LocalIds ids = new LocalIds();
    final BacklogRoom backlogs = new BacklogRoom();
    final Intake intake = new Intake(System::nanoTime);

    private final Settings settings;

    Store(Settings settings, String name, SecurityCaches caches) {
        this.settings = settings;
        this.broker = Broker.of(name, settings.addresses(), settings::client)
                .tables(settings.tables())
                .ttl(settings.ttl())
                .onNewUsers(caches::forget)
                .open();
        this.connectionLogins = new ConnectionLogins(broker.logins(), caches);
    }

    boolean hasTables(String name) {
        return settings.tables().equals(name);
    }

    /** It is not, as far as the caller can know, if Twinlog does not answer. */
    CompletableFuture<Boolean> isFree(String clientId) {
        return broker.owner(clientId).handle((owner, error) -> error == null && owner.isEmpty());
    }

    @Override
    public void close() {
        broker.close();
    }
}
