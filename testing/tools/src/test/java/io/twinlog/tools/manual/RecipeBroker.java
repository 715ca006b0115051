package io.twinlog.tools.manual;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Arguments;
import io.twinlog.client.Mirror;
import io.twinlog.client.Twinlog;
import io.twinlog.registry.Admission;
import io.twinlog.registry.Operation;
import io.twinlog.registry.Owner;
import io.twinlog.registry.Registration;
import io.twinlog.registry.Registry;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A broker with no sockets, made of the snippets in {@code docs/recipes.md} and little else. */
final class RecipeBroker implements AutoCloseable {
    static final class Socket {
        private final CompletableFuture<Boolean> closed = new CompletableFuture<>();
        private Registration registration;

        void close() {
            closed.complete(true);
        }

        void onClose(Runnable action) {
            var _ = closed.thenRun(action);
        }

        boolean isOpen() {
            return !closed.isDone();
        }
    }

    final Registry registry;
    private final Twinlog db;

    RecipeBroker(Twinlog db, String brokerName) {
        this.db = db;
        db.tables()
                .create(diskTable("users")
                        .key("name", STRING)
                        .column("keyHash", BYTES)
                        .column("enabled", BOOL));
        db.tables().create(memoryTable("connections").key("id", STRING).column("user", STRING));
        db.tables()
                .create(memoryTable("subscriptions").key("connection", STRING).key("topic", STRING));

        Registry registry = Registry.of(db, brokerName)
                .check((steps, claim) -> steps.get("users", with("name", claim.arg(0)))
                        .expect(with("keyHash", claim.arg(1)).and("enabled", true))
                        .quiet())
                .rows((steps, claim) -> steps.put(
                                "connections", with("id", claim.connection()).and("user", claim.arg(0)))
                        .lease(claim.lease())
                        .quiet())
                .cleanUp((steps, connection) -> {
                    steps.delete("connections", with("id", connection)).quiet();
                    steps.deletePrefix("subscriptions", with("connection", connection));
                })
                .open();
        this.registry = registry;
    }

    Socket admit(String clientId, String user, byte[] keyHash) {
        Socket socket = new Socket();
        Admission admission = registry.admit(clientId, Arguments.of(user).add(keyHash), why -> socket.close());
        Registration registration = admission.registration();
        socket.onClose(registration::release);
        socket.registration = registration;
        return socket;
    }

    void subscribe(Socket socket) {
        Registration registration = socket.registration;
        Operation subscribe = registry.prepare((steps, claim) -> steps.put(
                        "subscriptions", with("connection", claim.connection()).and("topic", claim.arg(0)))
                .lease(claim.lease()));
        registration.run(subscribe, Arguments.of("news/#"));
    }

    Optional<String> route(String clientId) {
        Mirror routes = db.mirror(registry.clientsTable());
        Optional<String> broker = routes.get(clientId).map(Owner::of).map(Owner::broker);
        routes.close();
        return broker;
    }

    @Override
    public void close() {
        registry.close();
    }
}
