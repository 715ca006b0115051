package io.twinlog.server.rehearsal;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Columns;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Terms;
import io.twinlog.core.port.NodeLog;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node that takes over has never run a leader's code, and loading and linking it took longer than the election. So each
 * process plays a failover, a rejoin and a reset once, on a {@link Stage} that shares nothing with its real node.
 */
public final class Rehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);
    private static final AtomicBoolean PLAYED = new AtomicBoolean();
    private static final int TIMEOUT_MS = 60_000;
    private static final int CLAIM = 0;
    private static final int GRANT = 1;
    /** Enough for the JVM's first compiler to take the paths that every transaction runs. */
    private static final int CLAIMS = 100;

    private final Stage stage;
    private Caller caller;
    private Reply.Attached attached;
    private long sequence;

    private Rehearsal(Stage stage) {
        this.stage = stage;
        stage.actors().forEach(Stage.Actor::start);
        caller = new Caller(stage, stage.awaitLockManager().node());
        attached = caller.attach(1);
    }

    /** Takes about a second, once in a JVM. Nothing depends on it but speed, so a failure is only logged. */
    public static void warmUp() {
        try {
            if (!PLAYED.getAndSet(true)) {
                play();
            }
        } catch (RuntimeException failure) {
            LOG.warn("The rehearsal of a failover failed, so the first real one may be slower", failure);
        }
    }

    /** Returns the epoch that it ends in. */
    static long play() {
        return NodeLog.muted(() -> {
            try (Stage stage = new Stage()) {
                return new Rehearsal(stage).perform();
            }
        });
    }

    private long perform() {
        Stream.of(
                        TableBuilder.diskTable("users").key("name", STRING).column("logins", INT64),
                        TableBuilder.memoryTable("owners")
                                .key("name", STRING)
                                .column("owner", INT64)
                                .unordered(),
                        TableBuilder.memoryTable("owned").key("owner", INT64).key("name", STRING))
                .forEach(table -> call(new Command.CreateTable(table.build())));
        Reply.Done granted = call(new Command.GrantLease(TIMEOUT_MS));
        LeaseId lease = new LeaseId(new Version(granted.epoch(), granted.position()));
        prepare();
        work(lease);

        Stage.Actor first = stage.awaitLockManager();
        Request.FirstSent beforeFailover = new Request.FirstSent(attached.session(), attached.diskPosition());
        first.kill();
        reconnect();
        caller.say(new Request.Call(++sequence, TIMEOUT_MS, 0, beforeFailover, run(CLAIM, lease)));
        caller.await(Reply.Done.class);
        work(lease);

        first.start();
        Stage.Actor second = stage.awaitLockManager();
        for (Stage.Actor actor : List.of(first, second)) {
            actor.kill();
            actor.start();
        }
        reconnect();
        return call(new Command.ReadSchema()).epoch();
    }

    private void reconnect() {
        caller = new Caller(stage, stage.awaitLockManager().node());
        attached = caller.attach(attached.attempt() + 1);
        prepare();
    }

    private void prepare() {
        Steps claim = new Steps();
        Columns name = with("name", arg(0));
        claim.get("users", name).expect(with("logins", 1)).quiet();
        RowStep last = claim.put("owners", name.and("owner", arg(1))).lease(arg(2));
        claim.when(
                Terms.all(last.found(), Terms.not(Terms.equal(last.column("owner"), arg(1)))),
                () -> claim.deletePrefix("owned", with("owner", last.column("owner"))));
        claim.put("owned", name.and("owner", arg(1)));
        caller.say(new Request.Prepare(CLAIM, claim.toProgram()));

        Steps grant = new Steps();
        grant.upsert("users", name.and("logins", 1));
        grant.delete("owners", name);
        caller.say(new Request.Prepare(GRANT, grant.toProgram()));
    }

    private void work(LeaseId lease) {
        call(run(GRANT, lease));
        for (int i = 0; i < CLAIMS; i++) {
            call(run(CLAIM, lease));
            caller.say(new Request.Confirm(sequence, new long[0]));
        }
        call(new Command.RenewLease(lease));
    }

    private Command run(int program, LeaseId lease) {
        List<Value> arguments = List.of(new Value.Text("ada"), new Value.Int64(sequence), lease.toValue());
        return new Command.Run(new Command.ProgramRef(program, null), Values.encode(arguments));
    }

    private Reply.Done call(Command command) {
        caller.say(new Request.Call(++sequence, TIMEOUT_MS, 0, null, command));
        return caller.await(Reply.Done.class);
    }
}
