package io.twinlog.node.leader;

import io.twinlog.node.sessions.OwnCalls;
import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.execute.CredentialHolders;
import io.twinlog.transactions.execute.Operation;
import io.twinlog.transactions.execute.SchemaChanges;
import java.util.Arrays;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.slf4j.Logger;

/** Writes {@link CredentialHolders} for the nodes, which have no token to do it with. */
public final class HolderKeeper {
    private static final Logger LOG = NodeLog.of(HolderKeeper.class);

    private final EngineContext context;
    private final OwnCalls ownCalls;

    /** One request at a time for each row, so that a node's earlier wish cannot overtake its later one. */
    private final Set<byte[]> busy = new TreeSet<>(Arrays::compare);

    public HolderKeeper(EngineContext context) {
        this.context = context;
        this.ownCalls = new OwnCalls(context.workers().getLast());
    }

    /** With the registration, at a safepoint. */
    public void close() {
        ownCalls.close();
    }

    /** Gives a version at which the row was as asked, or never answers. */
    public void set(byte[] key, boolean present, Consumer<Version> done) {
        if (!busy.add(key)) {
            return;
        }
        Runnable write = () -> run(key, CredentialHolders.set(key, present), () -> {
            busy.remove(key);
            done.accept(new Version(
                    context.memory().epoch(), context.memory().committed().position()));
        });
        run(key, SchemaChanges.createTable(CredentialHolders.TABLE), write);
    }

    private void run(byte[] key, Operation operation, Runnable then) {
        ownCalls.run(
                operation,
                failure -> failure.ifPresentOrElse(
                        failed -> {
                            busy.remove(key);
                            if (!failed.code().retryable()) {
                                LOG.warn(
                                        "A node cannot be recorded as a holder of the credentials: {}",
                                        failed.message());
                            }
                        },
                        then));
    }
}
