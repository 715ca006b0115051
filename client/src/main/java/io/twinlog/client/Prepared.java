package io.twinlog.client;

import io.twinlog.client.core.Statement;
import io.twinlog.protocol.program.Program;
import org.jspecify.annotations.Nullable;

/** A finished program, ready to run with arguments on any client and from any thread. */
public final class Prepared {
    final Statement statement;

    /** Set once, by its first keyed call. */
    volatile RequestRecord.@Nullable Keeping keeping;

    private Prepared(Program program, boolean reused) {
        statement = TwinlogException.translating(() -> new Statement(program, reused));
    }

    /** Sent once on each connection that runs it. Throws a {@link TwinlogException} if it is past a limit. */
    public static Prepared of(Program program) {
        return new Prepared(program, true);
    }

    /** Sent whole with each call, so that a program which runs only once takes no room on the node. */
    public static Prepared once(Program program) {
        return new Prepared(program, false);
    }

    public Program program() {
        return statement.program();
    }

    public boolean mayWrite() {
        return statement.mayWrite();
    }
}
