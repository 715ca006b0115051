package io.twinlog.bench.tables;

import static io.twinlog.bench.tables.SplitCall.CLAIM_BYTES;
import static io.twinlog.bench.tables.SplitCall.CLIENT_BYTES;
import static io.twinlog.bench.tables.SplitCall.ID_BYTES;

import io.twinlog.protocol.ByteSink;
import io.twinlog.server.memory.MemoryStore;
import io.twinlog.server.memory.MemoryTable;
import io.twinlog.server.memory.RowVisitor;

/** The wave's rows whose first key column hashes to one thread. Every write leaves a row image and an undo image. */
final class Shard {
    private static final int TOPIC_KEY_BYTES = ID_BYTES + 20;
    private static final byte[] FILLER = new byte[200];

    final MemoryStore store = new MemoryStore(1);
    final MemoryTable users = store.createHashed();
    final MemoryTable permissions = store.createHashed();
    final MemoryTable clients = store.createHashed();
    final MemoryTable connections = store.createHashed();
    final MemoryTable subscriptions = store.createHashed((key, offset, length) -> ID_BYTES);
    final ByteSink images = new ByteSink();
    final ByteSink undo = new ByteSink();

    private final ByteSink read = new ByteSink();
    private final byte[] from = new byte[ID_BYTES];
    private final byte[] to = new byte[ID_BYTES + 1];
    private final byte[] topicKey = new byte[TOPIC_KEY_BYTES];
    private final RowVisitor collectKey = (row, keyLength, _) -> {
        int at = read.reserve(keyLength);
        System.arraycopy(row, 0, read.array(), at, keyLength);
        return true;
    };

    void addUser(byte[] name) {
        users.put(name, 0, ID_BYTES, FILLER, 0, FILLER.length, read);
        permissions.put(name, 0, ID_BYTES, FILLER, 0, FILLER.length, read);
    }

    void expectUser(SplitCall call) {
        users.willNeed(call.user, 0, ID_BYTES);
        permissions.willNeed(call.user, 0, ID_BYTES);
    }

    void expectClient(SplitCall call) {
        clients.willNeed(call.client, 0, CLIENT_BYTES);
    }

    void expectConnection(SplitCall call) {
        connections.willNeed(call.connection, 0, ID_BYTES);
    }

    void expectOwner(SplitCall call) {
        connections.willNeed(call.owner, 0, ID_BYTES);
        subscriptions.willNeed(call.owner, 0, ID_BYTES);
    }

    void readUser(SplitCall call) {
        read.truncate(0);
        call.allowed = users.get(call.user, 0, ID_BYTES, read) != MemoryTable.ABSENT
                && permissions.get(call.user, 0, ID_BYTES, read) != MemoryTable.ABSENT;
    }

    void readClient(SplitCall call) {
        read.truncate(0);
        call.found = clients.get(call.client, 0, CLIENT_BYTES, read) != MemoryTable.ABSENT;
        if (call.found) {
            System.arraycopy(read.array(), 0, call.owner, 0, CLAIM_BYTES);
        }
    }

    void writeClient(SplitCall call) {
        if (call.admits()) {
            put(clients, call.client, CLIENT_BYTES, call.connection, CLAIM_BYTES);
        } else if (call.kind == SplitCall.Kind.RELEASE && call.found) {
            remove(clients, call.client, 0, CLIENT_BYTES);
        }
    }

    void writeConnection(SplitCall call) {
        put(connections, call.connection, ID_BYTES, FILLER, 150);
    }

    void writeOwner(SplitCall call) {
        if (call.kind == SplitCall.Kind.SUBSCRIBE) {
            System.arraycopy(call.owner, 0, topicKey, 0, ID_BYTES);
            topicKey[ID_BYTES] = call.topic;
            put(subscriptions, topicKey, TOPIC_KEY_BYTES, FILLER, 8);
            return;
        }
        remove(connections, call.owner, 0, ID_BYTES);
        System.arraycopy(call.owner, 0, from, 0, ID_BYTES);
        System.arraycopy(call.owner, 0, to, 0, ID_BYTES);
        to[ID_BYTES] = (byte) 0xFF;
        read.truncate(0);
        subscriptions.scan(from, to, null, collectKey);
        for (int at = 0; at < read.size(); at += TOPIC_KEY_BYTES) {
            remove(subscriptions, read.array(), at, TOPIC_KEY_BYTES);
        }
    }

    long rowCount() {
        return clients.rowCount() + connections.rowCount() + subscriptions.rowCount();
    }

    static void append(ByteSink sink, byte[] bytes, int offset, int length) {
        int at = sink.reserve(length);
        System.arraycopy(bytes, offset, sink.array(), at, length);
    }

    private void put(MemoryTable table, byte[] key, int keyLength, byte[] value, int valueLength) {
        table.put(key, 0, keyLength, value, 0, valueLength, undo);
        append(images, key, 0, keyLength);
        append(images, value, 0, valueLength);
    }

    private void remove(MemoryTable table, byte[] key, int offset, int length) {
        if (table.remove(key, offset, length, undo) == MemoryTable.ABSENT) {
            throw new IllegalStateException("a row that must exist is missing");
        }
        append(images, key, offset, length);
    }
}
