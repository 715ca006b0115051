package io.twinlog.client.core;

import io.twinlog.client.port.Driver;
import io.twinlog.client.port.Link;
import io.twinlog.protocol.Command.ProgramRef;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.Wire;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;

/** One connection: its hello, its prepared programs, and whether the node at its end is still answering. */
final class Connection implements Link.Listener {
    static final String NO_WELCOME =
            "it does not answer a hello, so it is frozen, out of reach, or an HTTP address and not a seat's";

    interface Listener {
        void onReply(Connection connection, Reply reply);

        void onBroken(Connection connection, String reason);
    }

    final Node node;
    /** The latest attach sent here. An answer to an earlier one is out of date. */
    long attachAttempt;

    long attachSentAt;
    long attachAllowedAt;
    int localCalls;
    int watches;
    long lastUsed;

    private final Timing timing;
    private final Listener listener;
    private final Link link;
    private final IdentityHashMap<Statement, ProgramRef> prepared = new IdentityHashMap<>();
    /** Nothing follows the hello until the node is known to be of the right cluster. */
    private final List<Request> held = new ArrayList<>();

    private int preparedBytes;
    private int preparedSteps;
    private boolean welcomed;
    private boolean founded;
    private long lastHeard;
    private long lastPinged;
    private boolean pingUnanswered = true;
    private long leastRoundTrip = Timing.NEVER;

    Connection(Node node, Driver driver, Timing timing, Request.Hello hello, Listener listener) {
        this.node = node;
        this.timing = timing;
        this.listener = listener;
        lastUsed = timing.now();
        lastPinged = lastUsed;
        link = driver.connect(node.address, this);
        link.send(hello);
    }

    void welcome(boolean inCluster) {
        welcomed = true;
        founded = inCluster;
        held.forEach(link::send);
        held.clear();
    }

    boolean welcomed() {
        return welcomed;
    }

    /** The node has said which cluster it is in. One that had none then must be asked again, on a new connection. */
    boolean founded() {
        return founded;
    }

    void send(Request request) {
        if (welcomed) {
            link.send(request);
        } else {
            held.add(request);
        }
    }

    /** Once the connection has no room for more, programs travel whole with each call. */
    ProgramRef prepare(Statement statement) {
        ProgramRef program = prepared.get(statement);
        if (program != null) {
            return program;
        }
        int id = prepared.size() + 1;
        if (id >= Limits.PREPARED_PROGRAMS_PER_CONNECTION
                || statement.steps() > Limits.PREPARED_STEPS_PER_CONNECTION - preparedSteps
                || statement.bytes() > Wire.PREPARED_BYTES_PER_CONNECTION - preparedBytes) {
            return statement.inline();
        }
        program = new ProgramRef(id, null);
        prepared.put(statement, program);
        preparedBytes += statement.bytes();
        preparedSteps += statement.steps();
        send(new Request.Prepare(id, statement.program()));
        return program;
    }

    /** Even a busy connection pings now and then, because the answer brings the disk log's position. */
    void pingIfDue(long now, boolean waiting) {
        long quiet = waiting ? Timing.PING_WHEN_WAITING : watches > 0 ? Timing.PING_WHEN_WATCHING : Timing.PING_ALWAYS;
        if (!pingUnanswered && (now - lastHeard >= quiet || now - lastPinged >= Timing.PING_ALWAYS)) {
            pingUnanswered = true;
            lastPinged = now;
            send(new Request.Ping());
        }
    }

    long lastHeard() {
        return lastHeard;
    }

    boolean pingUnanswered() {
        return pingUnanswered;
    }

    /** How long the node has owed an answer, beyond what its distance explains. */
    long silence(long now) {
        return pingUnanswered ? now - lastPinged - (leastRoundTrip == Timing.NEVER ? 0 : leastRoundTrip) : 0;
    }

    boolean suspect(long now) {
        return silence(now) >= Timing.SUSPECT;
    }

    void close() {
        link.close();
    }

    @Override
    public void onReply(Reply reply) {
        lastHeard = timing.now();
        if (pingUnanswered) {
            pingUnanswered = false;
            leastRoundTrip = Math.min(leastRoundTrip, lastHeard - lastPinged);
        }
        listener.onReply(this, reply);
    }

    @Override
    public void onProgress() {
        if (welcomed) {
            lastHeard = timing.now();
            pingUnanswered = false;
        }
    }

    @Override
    public void onClosed(String reason) {
        listener.onBroken(this, reason);
    }
}
