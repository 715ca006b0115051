package io.twinlog.launcher.command;

import io.twinlog.cluster.ForeignFolderException;
import io.twinlog.node.Node;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import io.twinlog.server.runtime.MemoryBudget;
import io.twinlog.server.runtime.Server;
import io.twinlog.server.runtime.ServerSettings;
import io.twinlog.server.runtime.SystemClock;
import io.twinlog.server.storage.RocksLibrary;
import io.twinlog.server.transport.Address;
import io.twinlog.server.warmup.StartupWarmup;
import java.io.IOException;
import java.io.PrintStream;
import java.security.Security;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code twinlog server}: runs one node until the process is told to stop. */
@Command(
        name = "server",
        sortOptions = false,
        description = {
            "Run one node in the foreground.",
            "The same line serves for the first start, a restart and a start on an empty disk."
        })
public final class ServerCommand implements Callable<Integer> {
    private static final Logger LOG = LoggerFactory.getLogger(ServerCommand.class);
    private static final int EXIT_REFUSED = 1;
    /** EX_SOFTWARE of sysexits.h. */
    private static final int EXIT_BUG = 70;

    private static final Duration READY_POLL = Duration.ofMillis(100);

    @Mixin
    private ServerOptions options = new ServerOptions();

    private final BackgroundOutput log = new BackgroundOutput(System.err);
    private final CompletableFuture<Boolean> mayGo = new CompletableFuture<>();

    /** Call this first in {@code main}. Until the node runs, a signal to stop has nothing to wait for. */
    public static void prepareProcess() throws ReflectiveOperationException {
        Libraries.begin();
        StopSignals.handle(() -> Runtime.getRuntime().halt(0), () -> {});
    }

    @Override
    public Integer call() throws IOException, InterruptedException, ReflectiveOperationException {
        // Another node may return at a new address, so this JVM must not repeat what a name stood for before.
        Security.setProperty("networkaddress.cache.ttl", "0");
        Security.setProperty("networkaddress.cache.negative.ttl", "0");
        ServerSettings settings = readSettings();
        Thread.setDefaultUncaughtExceptionHandler((_, bug) -> halt(bug));
        if (Runtime.getRuntime().maxMemory() > MemoryBudget.HEAP_BYTES) {
            LOG.warn("The Java heap may grow past the {} MiB that --memory counts", MemoryBudget.HEAP_BYTES >> 20);
        }
        Server server = Server.start(settings, SystemClock.ofWholeProcess(), this::halt);
        System.setErr(new PrintStream(log, true, System.err.charset()));
        StopSignals.handle(() -> stop(server), this::force);
        ThreadTuner.start(settings.workers() + 1);
        LOG.info(
                "{} listens on {}, and for HTTP on {}",
                server.name(),
                Address.of(settings.listen()),
                Address.of(Objects.requireNonNull(settings.http())));
        // Load the classes for a status now. That takes a fifth of a second, and the first status is often asked of a
        // starved machine.
        var _ = server.status().thenApplyAsync(status -> Json.text(Records.json(status)));
        if (!settings.cluster().replica()) {
            // Until then the cluster may be waiting for this node, which needs its cores.
            while (!server.onLoop(Node::ready).join()) {
                Thread.sleep(READY_POLL);
            }
            StartupWarmup.warmUp(server.background(), () -> true);
        }
        new CountDownLatch(1).await();
        return 0;
    }

    /** Setting up TLS takes a while, so RocksDB is unpacked meanwhile. If that fails, its first use says why. */
    private ServerSettings readSettings() throws IOException {
        try (ExecutorService beside = Executors.newSingleThreadExecutor()) {
            if (options.hasDataFolder()) {
                var _ = beside.submit(() -> {
                    RocksLibrary.load();
                    return true;
                });
            }
            Libraries.await();
            return options.toSettings();
        }
    }

    private void stop(Server server) {
        // This comes first, since the permission to go would grow old during it.
        server.drain(options.drain(), mayGo::isDone);
        server.askToLeave(() -> mayGo.complete(true));
        mayGo.join();
        server.leave();
        LOG.info("{} stops", server.name());
        exit(0);
    }

    private void force() {
        if (!mayGo.isDone()) {
            LOG.warn("A second signal ends the wait");
            mayGo.complete(true);
        }
    }

    /** A node that has found itself wrong must not vote or answer again. A restart makes it a sound one. */
    private void halt(Throwable bug) {
        if (bug instanceof ForeignFolderException refusal) {
            LOG.error("The node stops, because {}", refusal.getMessage());
            exit(EXIT_REFUSED);
        }
        try {
            LOG.error("The node stops because of an internal error", bug);
        } finally {
            exit(EXIT_BUG);
        }
    }

    private void exit(int code) {
        try {
            log.awaitWritten();
        } finally {
            Runtime.getRuntime().halt(code);
        }
    }
}
