package io.twinlog.client.socket;

import io.twinlog.client.port.Driver;
import io.twinlog.client.port.Link;
import io.twinlog.protocol.wire.Wire;
import java.security.SecureRandom;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** The real clock and network. Each client has an event thread to itself until there are more clients than cores. */
public final class SocketDriver implements Driver {
    private static final int MOST_LOOPS = Math.min(16, Runtime.getRuntime().availableProcessors());
    private static final List<SharedLoop> LOOPS = new ArrayList<>();
    static final ExecutorService HELPERS = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(EventLoop.outermostGroup(), task, "twinlog-listener", 0, false);
        thread.setDaemon(true);
        return thread;
    });

    private static final ListenerThreads LISTENERS = new ListenerThreads(HELPERS);

    private static final class SharedLoop {
        final EventLoop loop = new EventLoop(LOOPS.size());
        int clients;
    }

    private final SharedLoop shared = leastBusyLoop();
    private final EventLoop loop = shared.loop;
    // Callers go straight to these, since the loop's own fields are in another core's cache.
    private final TaskQueue tasks = loop.tasks;
    private final SelectorWakeup bell = loop.bell;
    private final @Nullable SSLContext tls;
    /** A client's id comes from here, and two clients with one id would get each other's answers. */
    private final Random random = new SecureRandom();

    private final List<String> relays;
    /** The one of those that last welcomed this client. */
    private @Nullable String relay;

    public SocketDriver(@Nullable SSLContext tls) {
        this(tls, List.of());
    }

    /** @param relays the addresses of nodes that are asked to pass on connections to any node that is out of reach */
    public SocketDriver(@Nullable SSLContext tls, List<String> relays) {
        this.tls = tls;
        this.relays = relays;
    }

    private static SharedLoop leastBusyLoop() {
        synchronized (LOOPS) {
            SharedLoop least = LOOPS.stream()
                    .min(Comparator.comparingInt(each -> each.clients))
                    .orElse(null);
            if (least == null || (least.clients > 0 && LOOPS.size() < MOST_LOOPS)) {
                least = new SharedLoop();
                least.loop.start();
                LOOPS.add(least);
            }
            least.clients++;
            return least;
        }
    }

    @Override
    public long nanoTime() {
        return System.nanoTime();
    }

    @Override
    public long recentNanoTime() {
        return loop.recentNanoTime();
    }

    @Override
    public long wallMicros() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1000;
    }

    @Override
    public long randomLong() {
        return random.nextLong();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(task);
    }

    @Override
    public void executeSoon(Runnable task) {
        tasks.add(task);
        bell.knock();
    }

    @Override
    public void hurry() {
        bell.hurry();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        loop.schedule(delayNanos, task);
    }

    @Override
    public void offload(Runnable task) {
        LISTENERS.execute(task);
    }

    @Override
    public Link connect(String address, Link.Listener listener) {
        Function<Link.Listener, Link> direct = inner -> connect(address, Wire.MAGIC, inner);
        String through = relay;
        if (relays.contains(address)) {
            return new RacingLink(this, List.of(direct), listener, () -> relay = address);
        } else if (through == null) {
            return direct.apply(listener);
        }
        Function<Link.Listener, Link> relayed = inner -> {
            SocketLink link = open(through, Wire.RELAY_MAGIC, inner);
            link.relayTo(address);
            return link;
        };
        return new RacingLink(this, List.of(direct, relayed), listener, () -> {});
    }

    @Override
    public boolean hasDetourThrough(String address) {
        return true;
    }

    @Override
    public Link detour(String address, Link.Listener listener) {
        return connect(address, Wire.DETOUR_MAGIC, listener);
    }

    private Link connect(String address, int magic, Link.Listener listener) {
        return tls == null
                ? new PlainLink(inner -> open(address, magic, inner), listener)
                : open(address, magic, listener);
    }

    private SocketLink open(String address, int magic, Link.Listener listener) {
        SocketLink link = new SocketLink(loop, tls, magic, listener);
        link.connect(address);
        return link;
    }

    @Override
    public boolean mayBlock() {
        return !(Thread.currentThread() instanceof EventLoop);
    }

    @Override
    public void release() {
        synchronized (LOOPS) {
            shared.clients--;
        }
    }
}
