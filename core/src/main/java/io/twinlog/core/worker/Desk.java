package io.twinlog.core.worker;

import io.twinlog.core.callers.ClientConnection;
import io.twinlog.core.disk.DiskReader;
import io.twinlog.core.disk.Found;
import io.twinlog.core.disk.Wanted;
import io.twinlog.core.state.MemoryState;
import io.twinlog.protocol.Request;
import java.util.List;
import java.util.function.Consumer;

/** What workers leave to the loop. Every method is called there, in the order in which a worker asked. */
public interface Desk {
    /** A hello, attach, confirmation, unwatch or goodbye. */
    void onRequest(ClientConnection connection, Request request);

    /** Returns true if it keeps the call, and will run {@link HandedCall#onTaken} itself. */
    boolean onCall(ClientConnection connection, HandedCall call);

    void onClosed(ClientConnection connection);

    /** Reads disk rows. The callback gets those that are of use, which may be none, or it never comes. */
    void fetch(List<Wanted> wanted, DiskReader.Asker asker, Consumer<List<Found>> done);

    /** Runs the action once these tables hold all that was acknowledged until now, or never. */
    void whenCurrent(MemoryState memory, Runnable action);
}
