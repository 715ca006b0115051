package io.twinlog.core.manager;

import io.twinlog.core.offheap.Touches;
import io.twinlog.core.port.Arrival;
import io.twinlog.core.port.ClientConnection;
import io.twinlog.core.state.Session;
import io.twinlog.core.transactions.Frame;
import io.twinlog.core.transactions.InlinePlans;
import io.twinlog.core.transactions.Operation;
import io.twinlog.core.transactions.PrebuiltCall;
import io.twinlog.core.transactions.PreparedProgram;
import io.twinlog.core.transactions.PreparedPrograms;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.wire.Wire;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the node keeps for one client connection. */
public final class Link implements Consumer<Reply> {
    private final ClientConnection connection;
    private final PreparedPrograms prepared;
    private int protocolVersion = Wire.LOWEST_VERSION;
    private long preparedSteps;
    private long preparedBytes;
    private long schemaRevisionSent;
    long lastSequence;

    @Nullable
    Client client;

    public Link(ClientConnection connection, InlinePlans inlinePlans) {
        this.prepared = new PreparedPrograms(inlinePlans);
        this.connection = connection;
        connection.prebuildWith(prepared::prebuild);
    }

    public ClientConnection connection() {
        return connection;
    }

    /** The version that was agreed in the hello. Nothing newer may be sent. */
    public int protocolVersion() {
        return protocolVersion;
    }

    public void agreeOn(int version) {
        protocolVersion = version;
    }

    @Override
    public void accept(Reply reply) {
        connection.send(reply);
    }

    /** Loads what a call will look at; see {@link Touches}. */
    int touch() {
        Session session = client == null ? null : client.session;
        return prepared.touch() + (session == null ? 0 : (int) session.unconfirmedBytes());
    }

    /** Keeps its session alive. */
    public void noteHeard() {
        if (client != null) {
            client.heard = true;
        }
    }

    public void reject(Failure failure) {
        connection.send(new Reply.Rejected(failure.code(), failure.getMessage()));
        connection.close();
    }

    public void sendIfNewer(Schema schema) {
        if (schema.revision() > schemaRevisionSent) {
            schemaRevisionSent = schema.revision();
            connection.send(new Reply.SchemaChanged(schema.withoutRowData()));
        }
    }

    public void prepare(int id, PreparedProgram added) {
        PreparedProgram replaced = prepared.put(id, added);
        preparedBytes += added.heapBytes() - (replaced == null ? 0 : replaced.heapBytes());
        preparedSteps += added.program().allSteps().size()
                - (replaced == null ? 0 : replaced.program().allSteps().size());
        Failure.checkLimit(prepared.count(), Limits.PREPARED_PROGRAMS_PER_CONNECTION, "prepared programs");
        Failure.checkLimit(preparedSteps, Limits.PREPARED_STEPS_PER_CONNECTION, "steps in prepared programs");
    }

    public long preparedBytes() {
        return preparedBytes;
    }

    /** @param frame the calling thread's one */
    public Operation operation(Command.WithProgram command, Arrival arrival, Frame frame) {
        PrebuiltCall early = arrival instanceof PrebuiltCall call ? call : null;
        PreparedProgram program = early != null && early.inline() != null ? early.inline() : program(command.program());
        return program.operation(
                command.arguments(), early == null ? null : early.prebuilt(), connection.principal(), frame);
    }

    PreparedProgram program(Command.ProgramRef reference) {
        Program inline = reference.inline();
        PreparedProgram program = inline != null ? new PreparedProgram(inline, false) : prepared.find(reference);
        if (program == null) {
            throw ErrorCode.BAD_REQUEST.failure("program " + reference.preparedId() + " was not prepared here");
        }
        return program;
    }
}
