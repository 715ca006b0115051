package io.twinlog.bench.tables;

import io.twinlog.core.memory.MemoryStore;
import io.twinlog.core.memory.MemoryTable;
import io.twinlog.protocol.ByteSink;
import java.nio.ByteBuffer;
import java.util.List;

/** The tables of the reconnect wave, and the shape of their keys. */
final class WaveTables {
    static final int USERS = 100_000;
    static final int ID_BYTES = 16;
    static final int USER_VALUE_BYTES = 200;
    static final int ADMIT_PERCENT = 55;
    static final int RELEASE_PERCENT = 30;

    enum Keys {
        /** Connection IDs are random, and a client ID has nine digits after seven fixed bytes. */
        RANDOM,
        /** Connection IDs rise with the time, so every worker inserts at the right edge of an ordered table. */
        ASCENDING,
        /** A client ID is one of 1,000 tenants, 100 fixed bytes, and then the digits. */
        SIMILAR
    }

    final MemoryStore store;
    final MemoryTable users;
    final MemoryTable permissions;
    final MemoryTable clients;
    final MemoryTable connections;
    final MemoryTable subscriptions;
    final Keys keys;
    /** With this many IDs, admissions of absent ones balance the releases. */
    final int clientIds;

    /** The rows of users and permissions are hashed either way: they stand for the cache of disk rows. */
    WaveTables(MemoryStore store, boolean hashed, Keys keys, int devices) {
        this.store = store;
        this.keys = keys;
        users = store.createHashed();
        permissions = store.createHashed();
        clients = hashed ? store.createHashed() : store.createOrdered();
        connections = hashed ? store.createHashed() : store.createOrdered();
        subscriptions = hashed ? store.createHashed((key, offset, length) -> ID_BYTES) : store.createOrdered();
        clientIds = (int) ((long) devices * (ADMIT_PERCENT + RELEASE_PERCENT) / ADMIT_PERCENT);
        ByteBuffer key = ByteBuffer.allocate(ID_BYTES);
        byte[] value = new byte[USER_VALUE_BYTES];
        for (int user = 0; user < USERS; user++) {
            for (MemoryTable table : List.of(users, permissions)) {
                table.put(key.putLong(0, user).array(), 0, ID_BYTES, value, 0, value.length, new ByteSink());
            }
        }
    }
}
