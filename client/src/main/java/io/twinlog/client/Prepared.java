package io.twinlog.client;

import io.twinlog.client.internal.Statement;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.program.Program;
import java.util.Collection;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A finished program, ready to run with arguments on any client and from any thread. */
public final class Prepared {
    /** A program of no steps. Its answer has a version, and comes after the node's schema. */
    public static final Prepared NOTHING = of(new Program(List.of()));

    final Statement statement;

    /** Null unless it assumes something of the schema. */
    final @Nullable SchemaGuard guard;

    /** Set once, by its first keyed call. */
    volatile RequestRecord.@Nullable Keeping keeping;

    private Prepared(Statement statement, @Nullable SchemaGuard guard) {
        this.statement = statement;
        this.guard = guard;
    }

    static Prepared of(Steps steps, boolean reused) {
        return of(steps.toProgram(), reused, true);
    }

    private static Prepared of(Program program, boolean reused, boolean hasHandles) {
        Statement statement = TwinlogException.translating(() -> new Statement(program, reused, hasHandles));
        return new Prepared(statement, null).continuing(Scan.Origin.allIn(program));
    }

    /** Sent once on each connection that runs it. Throws a {@link TwinlogException} if it is past a limit. */
    public static Prepared of(Program program) {
        return of(program, true, false);
    }

    /** Sent whole with each call, so that a program which runs only once takes no room on the node. */
    public static Prepared once(Program program) {
        return of(program, false, false);
    }

    /**
     * The same program, which is answered only under a schema that the test accepts. With {@link Twinlog#run} that takes two more
     * steps and one more argument.
     *
     * @param table one that the program uses, and that the test requires to exist
     * @param test throws a {@link io.twinlog.protocol.Failure}, which becomes the call's error
     */
    public Prepared assuming(String table, Consumer<Schema> test) {
        return assuming(table, 0, test);
    }

    private Prepared assuming(String table, long epoch, Consumer<Schema> test) {
        return new Prepared(
                statement, guard == null ? new SchemaGuard(statement, table, epoch, test) : guard.and(epoch, test));
    }

    /** The same program, with what another one assumes. */
    Prepared assumingAs(Prepared other) {
        return other.guard == null ? this : new Prepared(statement, other.guard.around(statement));
    }

    /** The same program, which assumes that the earlier pages of its scans can be continued. */
    public Prepared continuing(Collection<Scan.Origin> origins) {
        List<Scan.Origin> all = List.copyOf(origins);
        if (all.isEmpty()) {
            return this;
        }
        long epoch = all.stream()
                .mapToLong(Scan.Origin::epoch)
                .filter(each -> each != 0)
                .min()
                .orElse(0);
        Consumer<Schema> test = schema -> all.forEach(origin -> origin.check(schema));
        return assuming(all.get(0).table(), epoch, test);
    }

    public Program program() {
        return statement.program();
    }

    public boolean mayWrite() {
        return statement.mayWrite();
    }
}
