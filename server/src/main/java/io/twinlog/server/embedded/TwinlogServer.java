package io.twinlog.server.embedded;

import io.netty.channel.EventLoopGroup;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.runtime.Server;
import io.twinlog.server.runtime.ServerSettings;
import io.twinlog.server.runtime.SettingsBuilder;
import io.twinlog.server.runtime.Teardown;
import io.twinlog.server.transport.Sockets;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node, inside an application's JVM. It changes no setting of the JVM and never ends it. Safe on any thread.
 *
 * <p>To the rest of its cluster it is a node like any other: closing it is that node's stop, and empties its copy of the
 * memory tables.
 */
public final class TwinlogServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(TwinlogServer.class);
    private static final long STATUS_SECONDS = 5;
    private static final long LOOK_MILLIS = 10;
    private static final long LINGER_AFTER_MILLIS = 2000;
    private static final long LINGERERS_PATIENCE_MILLIS = 5000;
    private static final Duration SUCCESSORS_PATIENCE = Duration.ofMinutes(1);
    private static final String ADDRESS_IS_TAKEN =
            "a closed node serves on at its address until another seat is started";

    private final ServerSettings settings;
    private final CompletableFuture<Server> started = new CompletableFuture<>();
    /** Completes if {@link #start} must return before the node has its address. */
    private final CompletableFuture<Boolean> deferred = new CompletableFuture<>();

    private final ExitRequest exitRequest = new ExitRequest();
    /** What {@link #close} and {@link #kill} wait for. No listener of the application's can hold it up. */
    private final CompletableFuture<@Nullable Void> freed = new CompletableFuture<>();

    private final CompletableFuture<@Nullable Void> ended = new CompletableFuture<>();
    /** Its thread starts with the first client, and so outside the node's group: a callback's error halts nothing. */
    private final EventLoopGroup clientThread = Sockets.threads("twinlog-client", 1);

    private final EmbeddedNodes neighbours;
    private final List<Twinlog> clients = new ArrayList<>();
    private final Teardown teardown = new Teardown();
    // Made in advance, since the heap may be full when they are needed.
    private final AutoCloseable whatIsLeft = this::closeServer;
    private final AutoCloseable allClients = this::closeClients;
    private final AutoCloseable clientsThread = this::stopClientThread;
    private final AutoCloseable freedMemory = FreedMemory::giveBack;
    private final AutoCloseable news = this::announceEnd;

    private TwinlogServer(ServerSettings settings) {
        this.settings = settings;
        this.neighbours = new EmbeddedNodes(settings.cluster().self().address(), exitRequest, freed);
    }

    /** @param seats the seats to found a cluster with, or to ask for it, as {@code n1=HOST:PORT,...} */
    public static SettingsBuilder settings(String name, String seats) {
        return new SettingsBuilder(name, seats);
    }

    /**
     * Returns once the node listens, which is before it is ready. Its threads keep the JVM alive until it is closed. If a
     * {@linkplain #close closed} node still serves at the same address, it first waits for that one to end. If that takes
     * the start of another seat, the call returns, and the node begins by itself once its address is free. Should it fail
     * to, {@link #ended} has the cause.
     */
    public static TwinlogServer start(ServerSettings settings) throws IOException {
        TwinlogServer node = new TwinlogServer(settings);
        // A thread joins the group of the one that starts it, so this group hears of a bug on any of the node's
        // threads.
        ThreadGroup threads = new ThreadGroup("twinlog-" + settings.cluster().name()) {
            @Override
            public void uncaughtException(Thread thread, Throwable error) {
                node.onBug(error);
            }
        };
        Thread.ofPlatform().group(threads).name(threads.getName()).daemon(false).start(node::live);
        try {
            CompletableFuture.anyOf(node.started, node.deferred).join();
        } catch (CompletionException failure) {
            if (failure.getCause() instanceof IOException refusal) {
                throw new IOException(refusal.getMessage(), refusal);
            }
            throw failure;
        }
        return node;
    }

    /** The node's whole life, on a thread of its own, since none of its other threads could wait for itself to end. */
    private void live() {
        try {
            if (neighbours.awaitPredecessor(LINGER_AFTER_MILLIS, this::defer)) {
                serve();
            }
        } catch (IOException | RuntimeException | Error failure) {
            if (started.isDone() || deferred.isDone()) {
                onBug(failure);
            } else {
                exitRequest.halt(failure);
            }
        } finally {
            teardown.close(whatIsLeft);
            teardown.close(allClients);
            teardown.close(clientsThread);
            teardown.close(freedMemory);
            teardown.close(news);
        }
    }

    private void defer() {
        if (deferred.complete(true)) {
            LOG.warn("The node {} begins later, since {}", settings.cluster().name(), ADDRESS_IS_TAKEN);
        }
    }

    private void serve() throws IOException {
        try (Server server = Server.start(settings, this::onBug)) {
            neighbours.enter();
            started.complete(server);
            if (!settings.cluster().replica() && settings.cluster().seats().size() > 1) {
                server.warmUpBeside();
            }
            if (exitRequest.awaitWhetherPlanned()) {
                closeClients();
                List<EmbeddedNodes> ahead = neighbours.lingeringInOurCluster();
                waitWhile(server, () -> ahead.stream().anyMatch(EmbeddedNodes::waitsForAnOpenNode));
                server.askToLeave(exitRequest::noteSpare, neighbours::isOpenHereOrAt);
                waitWhile(server, () -> true);
                if (exitRequest.awaitWhetherPlanned()) {
                    server.leave();
                }
            }
        }
    }

    /** Also ends when the node is spare, or is killed. */
    private void waitWhile(Server server, BooleanSupplier condition) {
        while (condition.getAsBoolean() && exitRequest.stillWaitsAfter(LINGER_AFTER_MILLIS)) {
            var _ = server.status().thenAccept(this::lingerIfStuck);
        }
    }

    private void lingerIfStuck(NodeStatus status) {
        if (exitRequest.waits() && neighbours.lingerIfStuck(status.seats())) {
            LOG.warn(
                    "The node {} is closed, but serves on until another seat is started, or the others in this JVM are closed too",
                    status.node());
        }
    }

    private void closeServer() {
        if (started.isDone()) {
            started.join().close();
        }
    }

    private void stopClientThread() {
        Sockets.stop(clientThread);
    }

    private void announceEnd() {
        Throwable bug = exitRequest.bug();
        if (bug != null) {
            started.completeExceptionally(bug);
            freed.completeExceptionally(bug);
            ended.completeExceptionally(bug);
        } else {
            started.cancel(false);
            freed.complete(null);
            ended.complete(null);
        }
    }

    /** A node that has found itself wrong must not vote or answer again. A restart makes it a sound one. */
    private void onBug(Throwable error) {
        exitRequest.halt(error);
        LOG.error("The node {} stops", settings.cluster().name(), error);
    }

    /**
     * Waits until the node is caught up and knows a lock manager.
     *
     * @throws TimeoutException with what the node is waiting for
     */
    public void awaitReady(Duration limit) throws InterruptedException, TimeoutException {
        long start = System.nanoTime();
        if (!beginsOrEndsWithin(limit)) {
            throw new TimeoutException("the node is not ready: " + ADDRESS_IS_TAKEN);
        }
        for (NodeStatus status = status(); !status.ready(); status = status()) {
            if (System.nanoTime() - start > limit.toNanos()) {
                throw new TimeoutException("the node is not ready: " + status.waitingFor());
            }
            Thread.sleep(LOOK_MILLIS);
        }
    }

    /** What {@code /v1/status} shows. Throws an {@link IllegalStateException} once the node has ended. */
    public NodeStatus status() {
        awaitAddress();
        try {
            return running()
                    .status()
                    .orTimeout(STATUS_SECONDS, TimeUnit.SECONDS)
                    .join();
        } catch (CompletionException silent) {
            running();
            throw silent;
        }
    }

    private boolean beginsOrEndsWithin(Duration limit) {
        return started.isDone()
                || started.handle((_, _) -> true)
                        .completeOnTimeout(false, TimeUnit.NANOSECONDS.convert(limit), TimeUnit.NANOSECONDS)
                        .join();
    }

    private void awaitAddress() {
        if (!beginsOrEndsWithin(SUCCESSORS_PATIENCE)) {
            throw new IllegalStateException("the node has not begun: " + ADDRESS_IS_TAKEN);
        }
    }

    private Server running() {
        if (exitRequest.isGiven()) {
            throw new IllegalStateException("the node has ended", exitRequest.bug());
        }
        return started.join();
    }

    /** A client that reaches this node with no socket, and the others as any client does. It closes with the node. */
    public Twinlog connect() {
        return connect(options -> options);
    }

    /**
     * Connects with other options, such as a token. The client trusts whom the node trusts, whatever the options say of
     * TLS.
     */
    public Twinlog connect(UnaryOperator<Options> changes) {
        awaitAddress();
        return addClient(changes);
    }

    private synchronized Twinlog addClient(UnaryOperator<Options> changes) {
        Server server = running();
        Twinlog client = changes.apply(server.clients().options())
                .connect(server.clients().applicationsDriverOn(clientThread.next()));
        clients.removeIf(Twinlog::isClosed);
        clients.add(client);
        return client;
    }

    private void closeClients() {
        List<Twinlog> open;
        synchronized (this) {
            open = List.copyOf(clients);
        }
        open.forEach(Twinlog::close);
    }

    /**
     * Completes once the node has ended and freed everything. If it halted by itself, as it does after an internal error,
     * this fails with the cause. The application may then start it again.
     */
    public CompletionStage<@Nullable Void> ended() {
        return (freed.isDone() ? freed : ended).minimalCompletionStage();
    }

    /**
     * A planned stop. The node hands over any leadership, and frees its threads, sockets, files and memory. If its going
     * would empty the memory tables, it first waits until another seat has rejoined, every running node is closing, or
     * {@link #kill} is called. If every running node is in this JVM, and too few are open to do without this one, the call
     * returns and the node waits by itself. So the nodes of a cluster can be closed in turn, and the last call frees them all.
     */
    @Override
    public void close() {
        end(true);
        neighbours.awaitClose();
    }

    /** Stops at once, as a crash would, and frees everything. The last open node of a cluster also sees the closed ones out. */
    public void kill() {
        end(false);
        neighbours.awaitEnd(LINGERERS_PATIENCE_MILLIS);
    }

    private void end(boolean planned) {
        if (clientThread.next().inEventLoop()) {
            throw new IllegalStateException("a client's callback must not wait for the node to end");
        }
        exitRequest.end(planned);
    }
}
