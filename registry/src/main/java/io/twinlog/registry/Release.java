package io.twinlog.registry;

import static io.twinlog.client.Columns.with;

import io.twinlog.client.Arguments;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import java.lang.System.Logger.Level;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One try to remove all of a connection's rows. Its ID is freed even if the broker's own clean-up fails. */
final class Release {
    enum End {
        CLEAN,
        ROWS_ARE_LEFT,
        AGAIN
    }

    private final Registry registry;
    private final String clientId;
    private final String connection;
    private final Consumer<End> listener;

    Release(Registry registry, String clientId, String connection, Consumer<End> listener) {
        this.registry = registry;
        this.clientId = clientId;
        this.connection = connection;
        this.listener = listener;
    }

    /** @param inDoubt whether a commit that writes the rows may be on its way. Only a lock waits for that, and a read does not */
    void start(boolean inDoubt) {
        if (!inDoubt) {
            send();
            return;
        }
        var unused = registry.db
                .transactAsync(tx -> {
                    tx.takeLocks();
                    return tx.getForUpdateAsync(registry.programs.clients, with("id", clientId));
                })
                .whenComplete((locked, error) -> goOn(error));
    }

    private void send() {
        registry.db.run(registry.programs.release, arguments(), (result, error) -> {
            if (error == null) {
                listener.accept(End.CLEAN);
            } else if (registry.outlasts(error) || error instanceof TwinlogException.Closed) {
                fail(error);
            } else {
                freeAlone(error);
            }
        });
    }

    private void freeAlone(TwinlogException ofCleanUp) {
        registry.db.run(registry.programs.free, arguments(), (result, error) -> {
            if (error != null) {
                fail(error);
            } else if (ofCleanUp.code() == ErrorCode.TOO_LARGE) {
                deleteAPage(ofCleanUp);
            } else {
                fail(ofCleanUp);
            }
        });
    }

    private void deleteAPage(TwinlogException tooLarge) {
        var unused = PagedCleanUp.deleteAPage(registry.db, registry.programs.cleanUpAlone, arguments())
                .whenComplete((found, error) -> goOn(error != null || found ? error : tooLarge));
    }

    private void goOn(@Nullable Throwable error) {
        if (error == null) {
            send();
        } else {
            fail(TwinlogException.unwrap(error));
        }
    }

    private void fail(Throwable cause) {
        if (cause instanceof TwinlogException error && (registry.outlasts(error) || isForTheOperator(error))) {
            listener.accept(End.AGAIN);
            return;
        }
        if (!(cause instanceof TwinlogException.Closed)) {
            System.getLogger(Registry.class.getName())
                    .log(Level.WARNING, "The rows of connection {0} are left: {1}", connection, cause.getMessage());
        }
        listener.accept(End.ROWS_ARE_LEFT);
    }

    /** Such an error fails every admission too, so releases cannot pile up without end while it lasts. */
    private static boolean isForTheOperator(TwinlogException error) {
        return switch (error.code()) {
            case NO_SUCH_TABLE, NO_SUCH_COLUMN, NO_SUCH_INDEX, FORBIDDEN -> true;
            default -> false;
        };
    }

    private Arguments arguments() {
        return Arguments.of(clientId, connection);
    }
}
