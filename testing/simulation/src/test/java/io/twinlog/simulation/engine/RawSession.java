package io.twinlog.simulation.engine;

import io.twinlog.client.Steps;
import io.twinlog.node.sessions.Session;
import io.twinlog.node.sessions.Worker;
import io.twinlog.ports.Access;
import io.twinlog.ports.Outlet;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.ReplyCodec;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Task;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Speaks the protocol straight to one of a simulated node's workers, with none of the client library's good manners. */
final class RawSession implements Outlet {
    final List<Reply> replies = new ArrayList<>();
    private final SimulatedCluster cluster;
    private final Task task;
    private final Session session;
    private final Deque<ByteBuffer> unread = new ArrayDeque<>();
    private boolean reading = true;
    private boolean deaf;
    private boolean goesDeaf;
    private boolean closed;
    private long unsentBytes;
    private long sequence;

    RawSession(SimulatedCluster cluster, SimulatedNode node) {
        this(cluster, node, Wire.HIGHEST_VERSION, Access.OPEN);
    }

    /** Returns once it has been welcomed. All such sessions are on one worker. */
    RawSession(SimulatedCluster cluster, SimulatedNode node, int version, Access access) {
        this(cluster, node, access);
        greet(version);
    }

    /** It has sent nothing yet, not even a hello. */
    RawSession(SimulatedCluster cluster, SimulatedNode node, Access access) {
        this(cluster, node, node.node().workers().getFirst(), access);
    }

    private RawSession(SimulatedCluster cluster, SimulatedNode node, Worker worker, Access access) {
        this.cluster = cluster;
        this.task = node.life().task();
        this.session = worker.open(this, (_, _) -> access);
    }

    /** Returns once it has been welcomed. The numbers go round the workers. */
    static RawSession onWorker(SimulatedCluster cluster, SimulatedNode node, int number, Access access) {
        List<Worker> workers = node.node().workers();
        RawSession session = new RawSession(cluster, node, workers.get(number % workers.size()), access);
        session.greet(Wire.HIGHEST_VERSION);
        return session;
    }

    private void greet(int version) {
        send(new Request.Hello(1, version, 0, ""));
        cluster.await("a welcome", () -> !replies.isEmpty());
    }

    RawSession attach(long clientId) {
        send(new Request.Attach(clientId, 1));
        cluster.await("an attach", () -> !all(Reply.Attached.class).isEmpty());
        return this;
    }

    /** The next call, which runs a program that is sent whole. */
    Request.Call call(int timeoutMs, Steps steps) {
        return call(timeoutMs, new Command.ProgramRef(0, steps.toProgram()));
    }

    Request.Call call(int timeoutMs, Command.ProgramRef program) {
        return call(timeoutMs, new Command.Run(program, new byte[0]));
    }

    Request.Call call(int timeoutMs, Command command) {
        return new Request.Call(++sequence, timeoutMs, 0, null, command);
    }

    void send(Request... requests) {
        send(List.of(requests));
    }

    void send(List<? extends Request> requests) {
        FrameWriter frames = new FrameWriter();
        requests.forEach(frames::add);
        sendBytes(frames.finish().toByteArray());
    }

    void sendBytes(byte[] bytes) {
        unread.add(ByteBuffer.wrap(bytes));
        task.deliver(this::deliver);
    }

    private void deliver() {
        while (reading && !unread.isEmpty()) {
            ByteBuffer first = unread.getFirst();
            ByteBuffer read = first.slice(first.position(), Math.min(first.remaining(), session.readLimit()));
            if (!first.position(first.position() + read.remaining()).hasRemaining()) {
                unread.removeFirst();
            }
            session.receive(read);
        }
    }

    /** Sends the call and waits for its answer. */
    Reply ask(Request.Call call) {
        send(call);
        cluster.await("an answer", () -> answerTo(call).isPresent());
        return answerTo(call).orElseThrow();
    }

    Optional<Reply> answerTo(Request.Call call) {
        return replies.stream()
                .filter(reply -> (reply instanceof Reply.Done done && done.sequence() == call.sequence())
                        || (reply instanceof Reply.Failed failed && failed.sequence() == call.sequence()))
                .findFirst();
    }

    <T extends Reply> List<T> all(Class<T> kind) {
        return replies.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    /** While it is deaf, its replies count as unread, and are not kept. */
    void setDeaf(boolean isDeaf) {
        deaf = isDeaf;
        unsentBytes = isDeaf ? unsentBytes : 0;
    }

    /** While it is deaf: reads this much after all, and drops it. */
    void take(long bytes) {
        unsentBytes = Math.max(0, unsentBytes - bytes);
    }

    void goDeafAfterAnAnswer() {
        goesDeaf = true;
    }

    void hangUp() {
        task.deliver(session::onClosed);
    }

    boolean isClosed() {
        return closed;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        unsentBytes += deaf ? length : 0;
        for (ByteSource in = new ByteSource(bytes, offset, length); !deaf && in.hasRemaining(); ) {
            for (ByteSource frame = in.readSlice(in.readInt()); frame.hasRemaining(); ) {
                replies.add(ReplyCodec.read(frame));
                deaf |= goesDeaf
                        && (replies.getLast() instanceof Reply.Done || replies.getLast() instanceof Reply.Failed);
            }
        }
    }

    @Override
    public void flush() {}

    @Override
    public long unsentBytes() {
        return unsentBytes;
    }

    @Override
    public void setReading(boolean wanted) {
        reading = wanted;
        task.deliver(this::deliver);
    }

    @Override
    public void close(boolean gently) {
        closed = true;
    }
}
