package io.twinlog.launcher.command;

import io.netty.handler.ssl.OpenSsl;
import io.twinlog.server.transport.Sockets;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.security.spec.ECGenParameterSpec;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;

/**
 * Sets up the libraries that are slow to start, on other threads, while the main one reads the flags. After a power cut the
 * cluster waits for that. Whatever fails here fails again at its first use, which says why.
 */
final class Libraries {
    private static CompletableFuture<?> loaded = CompletableFuture.completedFuture(true);

    private Libraries() {}

    static void begin() {
        loaded = CompletableFuture.allOf(beside(Libraries::loadNativeCode), beside(Libraries::loadCiphers));
    }

    /** Two threads that initialise classes of the same library could wait for each other for ever. */
    static void await() {
        loaded.join();
    }

    private static CompletableFuture<?> beside(Callable<?> work) {
        return CompletableFuture.runAsync(
                new FutureTask<>(work),
                task -> Thread.ofPlatform().name("library-loader").daemon().start(task));
    }

    private static Object loadNativeCode() {
        return List.of(OpenSsl.isAvailable(), Sockets.serverChannel());
    }

    /** The first use of the usual curve computes a table. */
    private static Object loadCiphers() throws GeneralSecurityException {
        KeyPairGenerator keys = KeyPairGenerator.getInstance("EC");
        keys.initialize(new ECGenParameterSpec("secp256r1"));
        return keys.generateKeyPair();
    }
}
