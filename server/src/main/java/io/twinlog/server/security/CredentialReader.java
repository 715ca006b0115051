package io.twinlog.server.security;

import io.twinlog.core.port.ClientConnection;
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
import io.twinlog.protocol.wire.Wire;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** Reads the table of credentials from the node's own copy, as a client inside the process. It lives on the loop. */
public final class CredentialReader implements ClientConnection {
    /** How often to call {@link #refresh}, and so about how soon a change takes effect. */
    public static final int REFRESH_MILLIS = 250;

    private static final int TIMEOUT_MILLIS = 5_000;

    private final Listener node;
    private final Executor loop;
    private final Credentials credentials;
    private CredentialRows found = new CredentialRows();
    private long sequence;
    private int refreshesWaited;
    private boolean reading;

    public CredentialReader(Listener node, Executor loop, Credentials credentials) {
        this.node = node;
        this.loop = loop;
        this.credentials = credentials;
    }

    public void refresh() {
        if (sequence == 0) {
            node.onRequests(this, List.of(new Request.Hello(Wire.LOWEST_VERSION, Wire.HIGHEST_VERSION, 0, "")));
        }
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
        node.onRequests(this, List.of(new Request.Call(++sequence, TIMEOUT_MILLIS, 0, null, read)));
    }

    @Override
    public void send(Reply reply) {
        // Later, because the node does not expect a request while it sends a reply.
        loop.execute(() -> receive(reply));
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

    @Override
    public boolean congested() {
        return false;
    }

    @Override
    public String principal() {
        return Credential.ROOT;
    }

    @Override
    public boolean isAdmin() {
        return true;
    }

    @Override
    public boolean isInternal() {
        return true;
    }

    @Override
    public void close() {}
}
