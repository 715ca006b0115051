package io.twinlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.port.Driver;
import io.twinlog.client.port.Link;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.WatchTarget;
import io.twinlog.protocol.wire.Wire;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Nodes on a fake clock that answer hellos, attaches and pings by themselves, and leave each call to the test. */
final class ScriptedCluster implements Driver {
    static final String A = "a:1";
    static final String B = "b:1";
    static final String C = "c:1";
    static final long MS = 1_000_000;

    private record Event(long at, long order, Runnable task) {}

    /** @param runBy on the client's clock, when the node would find the call out of time */
    record Received(FakeLink link, Request.Call call, long runBy) {
        String node() {
            return link.address;
        }

        Command command() {
            return call.command();
        }

        void done(long epoch, long position, byte[] result) {
            boolean isWatch = call.command() instanceof Command.Watch;
            link.reply(
                    new Reply.Done(call.sequence(), epoch, position, isWatch ? WatchTarget.UNKNOWN.encode() : result));
        }

        void done(long position) {
            done(1, position, new byte[0]);
        }

        void fail(ErrorCode code) {
            link.reply(new Reply.Failed(call.sequence(), 1, code, "scripted"));
        }
    }

    final Set<String> dead = new HashSet<>();
    final Set<String> frozen = new HashSet<>();
    final Set<String> ofAnotherCluster = new HashSet<>();
    /** Addresses whose names lead to another node for now. */
    final Map<String, String> misdirected = new HashMap<>();

    final List<FakeLink> links = new ArrayList<>();
    final List<String> dialled = new ArrayList<>();
    final Queue<Received> calls = new ArrayDeque<>();
    final List<Request> otherRequests = new ArrayList<>();
    /** While set, listeners' tasks collect here, as if the listener were blocked. */
    List<Runnable> blockedListeners;

    List<String> seats = List.of(A, B, C);
    Schema schema = Schema.EMPTY;
    String token = "";
    long epoch = 1;
    int version = Wire.LOWEST_VERSION;
    /** What the nodes' steady clocks show, less the client's. */
    long nodeClockAhead = 77_000 * MS;
    /** It grows while the client's machine is suspended. */
    long wallClockAhead;
    /** How long a reply is on its way. */
    long replyNanos = MS / 10;
    /** While set, links say that they have no room. */
    boolean congested;
    /** While set, links say that their handshakes may be waiting. */
    boolean handshaking;

    /** While set, nodes keep an attach that they refuse, as those of 0.6 do. */
    boolean keepsAttaches;

    int pings;
    int attaches;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::at).thenComparingLong(Event::order));
    private final Random random = new Random(1);
    private String leader = A;
    private long registration = 1;
    private long now;
    private long order;

    Twinlog connect() {
        return connect(Twinlog.options(A));
    }

    Twinlog connect(Options options) {
        Twinlog db = options.connect(this);
        pass(20);
        return db;
    }

    long millis() {
        return now / MS;
    }

    void pass(long millis) {
        long end = now + millis * MS;
        while (!events.isEmpty() && events.element().at <= end) {
            Event event = events.remove();
            now = Math.max(now, event.at);
            event.task.run();
        }
        now = Math.max(now, end);
    }

    /** Keeps the client's thread busy. */
    void spend(long nanos) {
        now += nanos;
    }

    /** Lets time pass until a node has a call. */
    Received nextCall() {
        for (int waited = 0; calls.isEmpty() && waited < 5000; waited++) {
            pass(1);
        }
        return calls.remove();
    }

    <T> T outcome(CompletableFuture<T> future) {
        for (int waited = 0; !future.isDone() && waited < 20_000; waited++) {
            pass(1);
        }
        return Promise.await(future);
    }

    void kill(String node) {
        dead.add(node);
        links.stream().filter(link -> link.address.equals(node)).toList().forEach(link -> link.breakOff("reset"));
    }

    /** An empty name leaves the cluster with no leader. */
    void elect(String node) {
        leader = node;
        registration++;
        links.forEach(FakeLink::answerAttach);
    }

    void reset() {
        epoch++;
        links.forEach(link -> link.reply(new Reply.Pong(epoch, 0)));
        elect(leader);
    }

    final class FakeLink implements Link {
        final String address;
        final Listener listener;
        private final Set<Integer> prepared = new HashSet<>();
        private long sentAtNanos = Long.MAX_VALUE;
        private boolean refused;
        private Request.Attach keptAttach;

        FakeLink(String address, Listener listener) {
            this.address = address;
            this.listener = listener;
        }

        void reply(Reply reply) {
            if (!frozen.contains(address)) {
                deliver(reply);
            }
        }

        /** Even from a frozen node, like bytes that were already on their way. */
        void deliver(Reply reply) {
            schedule(replyNanos, () -> {
                if (links.contains(this)) {
                    listener.onReply(reply);
                }
            });
        }

        void breakOff(String reason) {
            execute(() -> {
                if (links.remove(this)) {
                    listener.onClosed(reason);
                }
            });
        }

        @Override
        public void send(Request request) {
            if (dead.contains(address) || refused) {
                return;
            }
            if (request instanceof Request.Hello hello) {
                welcome(hello);
            } else if (request instanceof Request.Attach attach) {
                attaches++;
                keptAttach = attach;
                answerAttach();
            } else if (request instanceof Request.Ping) {
                pings++;
                reply(new Reply.Pong(epoch, 40));
                tellTime();
            } else if (request instanceof Request.SentAt sent) {
                sentAtNanos = sent.nodeMicros() * 1000;
            } else if (request instanceof Request.Call call) {
                if (call.command() instanceof Command.Read read
                        && read.program().inline() == null) {
                    assertThat(prepared)
                            .as("the programs that came first")
                            .contains(read.program().preparedId());
                }
                long start = Math.min(sentAtNanos, now + nodeClockAhead) - nodeClockAhead;
                calls.add(new Received(this, call, start + call.timeoutMs() * MS));
            } else {
                if (request instanceof Request.Prepare prepare) {
                    prepared.add(prepare.id());
                }
                otherRequests.add(request);
            }
        }

        @Override
        public boolean hasRoom() {
            return !congested;
        }

        @Override
        public boolean mayBeQueued() {
            return handshaking;
        }

        private void answerAttach() {
            boolean grants = keptAttach != null && address.equals(leader);
            reply(
                    grants
                            ? new Reply.Attached(keptAttach.attempt(), registration, new Version(epoch, 5), 40)
                            : new Reply.Detached(epoch, leader, "an election is going on"));
            keptAttach = keepsAttaches && !grants ? keptAttach : null;
        }

        private void tellTime() {
            reply(new Reply.Clock((now + nodeClockAhead) / 1000));
        }

        private void welcome(Request.Hello hello) {
            if (version < hello.lowestVersion()) {
                refused = true;
                reply(new Reply.Rejected(
                        ErrorCode.INCOMPATIBLE,
                        "node %s speaks protocol versions %d to %d, and the client %d to %d"
                                .formatted(address, version, version, hello.lowestVersion(), hello.highestVersion())));
            } else if (hello.token().equals(token)) {
                reply(new Reply.Welcome(version, ofAnotherCluster.contains(address) ? 8 : 7, address, seats, address));
                tellTime();
                reply(new Reply.SchemaChanged(schema));
            } else {
                reply(new Reply.Rejected(ErrorCode.UNAUTHENTICATED, "the token is not valid"));
            }
        }

        @Override
        public void close() {
            links.remove(this);
        }
    }

    @Override
    public Link connect(String address, Link.Listener listener) {
        FakeLink link = new FakeLink(misdirected.getOrDefault(address, address), listener);
        links.add(link);
        dialled.add(address);
        if (dead.contains(address)) {
            link.breakOff("Connection refused");
        }
        return link;
    }

    @Override
    public long nanoTime() {
        return now;
    }

    @Override
    public long wallMicros() {
        return (now + wallClockAhead) / 1000;
    }

    @Override
    public long randomLong() {
        return random.nextLong();
    }

    @Override
    public void execute(Runnable task) {
        schedule(0, task);
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        events.add(new Event(now + delayNanos, order++, task));
    }

    @Override
    public void offload(Runnable task) {
        if (blockedListeners == null) {
            execute(task);
        } else {
            blockedListeners.add(task);
        }
    }

    @Override
    public boolean mayBlock() {
        return false;
    }

    @Override
    public void release() {}
}
