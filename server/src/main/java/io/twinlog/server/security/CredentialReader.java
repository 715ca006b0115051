package io.twinlog.server.security;

import io.twinlog.core.worker.LocalCaller;
import io.twinlog.core.worker.Worker;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the table of credentials from the node's own copy, as a client inside the process. It lives on a worker's thread. */
public final class CredentialReader {
    /** How often to call {@link #refresh}, and so about how soon a change takes effect. */
    public static final int REFRESH_MILLIS = 250;

    private static final int TIMEOUT_MILLIS = 5_000;

    private final Worker worker;
    private final Credentials credentials;
    private CredentialRows found = new CredentialRows();
    private @Nullable LocalCaller node;
    private long sequence;
    private int refreshesWaited;
    private boolean reading;

    public CredentialReader(Worker worker, Credentials credentials) {
        this.worker = worker;
        this.credentials = credentials;
    }

    public void refresh() {

        if (!reading || ++refreshesWaited * REFRESH_MILLIS > TIMEOUT_MILLIS) {
            found = new CredentialRows();
            readPage(Map.of());
        }
    }

    private void readPage(Map<String, Expression> after) {
        reading = true;
        refreshesWaited = 0;
        Map<String, Expression> none = Map.of();
        Step scan = new Step.Scan(Credential.TABLE.name(), null, none, none, none, after, Limits.SCAN_ROWS, false);
        Command read = new Command.Read(new Command.ProgramRef(0, new Program(List.of(scan))), new byte[0], true);
        node = node != null ? node : new LocalCaller(worker, this::receive);
        node.send(new Request.Call(++sequence, TIMEOUT_MILLIS, 0, null, read));
    }

    private void receive(Reply reply) {
        if (reply instanceof Reply.Failed failed && failed.sequence() == sequence) {
            reading = false;
            if (failed.code() == ErrorCode.NO_SUCH_TABLE) {
                credentials.replace(List.of());
            }
        } else if (reply instanceof Reply.Done done
                && done.sequence() == sequence
                && Results.read(done.result()).getFirst() instanceof StepResult.Rows page) {
            page.rows().forEach(found::add);
            if (page.more()) {
                readPage(Map.of(
                        "name",
                        new Expression.Literal(page.rows().getLast().columns().getFirst())));
            } else {
                reading = false;
                credentials.replace(found.accepted());
            }
        }
    }
}
