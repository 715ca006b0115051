package io.twinlog.bench.claim;

import java.util.function.BiConsumer;
import java.util.function.IntFunction;

/** A store that can run the claim transaction. Its two written tables start empty. */
public interface ClaimStore extends AutoCloseable {
    /** Stores an enabled user for each number below the count, under {@link io.twinlog.bench.load.Names#name}. */
    void loadUsers(int count, IntFunction<byte[]> profile);

    /**
     * In one transaction: reads the user, writes the client ID's record, and writes the connection ID's client ID. Does
     * not block, and ends in {@link Claim#succeed(long, long, byte[])} or {@link Claim#fail}.
     */
    void send(Claim claim);

    /** Gives each client ID with its record, and returns the epoch that they are from. */
    long scanClients(BiConsumer<String, byte[]> each);

    /** Gives each connection ID with its client ID. */
    void scanConnections(long epoch, BiConsumer<byte[], String> each);

    @Override
    void close();
}
