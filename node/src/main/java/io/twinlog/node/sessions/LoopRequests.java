package io.twinlog.node.sessions;

import io.twinlog.protocol.Request;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.diskrows.DiskReader;
import io.twinlog.transactions.diskrows.FetchRequest;
import io.twinlog.transactions.diskrows.FetchResult;
import io.twinlog.transactions.state.MemoryState;
import java.util.List;
import java.util.function.Consumer;

/** What workers leave to the loop. Every method is called there, in the order in which a worker asked. */
public interface LoopRequests {
    /** A hello, attach, confirmation, unwatch or goodbye. */
    void onRequest(ClientConnection connection, Request request);

    /** Returns true if it keeps the call, and will run {@link HandedCall#onTaken} itself. */
    boolean onCall(ClientConnection connection, HandedCall call);

    void onClosed(ClientConnection connection);

    /** Reads disk rows. The callback gets those that are of use, which may be none, or it never comes. */
    void fetch(List<FetchRequest> wanted, DiskReader.Asker asker, Consumer<List<FetchResult>> done);

    /** Runs the action once these tables hold all that was acknowledged until now, or never. */
    void whenCurrent(MemoryState memory, Runnable action);
}
