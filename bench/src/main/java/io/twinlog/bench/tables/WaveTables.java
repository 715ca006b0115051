package io.twinlog.bench.tables;

import io.twinlog.core.memory.MemoryStore;
import io.twinlog.core.memory.MemoryTable;
import io.twinlog.core.memory.RowVisitor;
import io.twinlog.protocol.ByteSink;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The reads and writes that the reconnect wave asks of its tables. Devices and users are drawn
 * uniformly, which is the worst case for the caches. Connection IDs are random.
 */
final class WaveTables {
    static final int BATCH = 64;

    private static final int USERS = 100_000;
    private static final int ID_BYTES = 16;
    private static final int CLIENT_KEY_BYTES = 30;
    private static final int SUBSCRIPTION_KEY_BYTES = ID_BYTES + 20;
    private static final int USER_VALUE_BYTES = 200;
    private static final int CLIENT_VALUE_BYTES = 24;
    private static final int CONNECTION_VALUE_BYTES = 150;
    private static final int SUBSCRIPTION_VALUE_BYTES = 8;
    private static final int ADMIT_PERCENT = 55;
    private static final int RELEASE_PERCENT = 30;

    final MemoryTable clients;
    final MemoryTable connections;
    final MemoryTable subscriptions;

    private final MemoryStore store;
    private final MemoryTable users;
    private final MemoryTable permissions;
    private final SplittableRandom random = new SplittableRandom(1);
    private final ByteSink results = new ByteSink();
    private final ByteSink doomedKeys = new ByteSink();
    private final RowVisitor collectKey = this::collectKey;
    private final byte[] filler = new byte[USER_VALUE_BYTES];
    private final byte[] rangeStart = new byte[ID_BYTES];
    private final byte[] rangeEnd = new byte[ID_BYTES + 1];
    private final byte[] subscriptionKey = new byte[SUBSCRIPTION_KEY_BYTES];
    private final Request[] batch = new Request[BATCH];
    private final int clientIds;

    private static final class Request {
        final ByteBuffer user = ByteBuffer.allocate(ID_BYTES);
        final ByteBuffer client = ByteBuffer.allocate(CLIENT_KEY_BYTES);
        final ByteBuffer connection = ByteBuffer.allocate(CLIENT_VALUE_BYTES);
        int dice;
    }

    /** The rows of users and permissions are hashed either way: they stand for the cache of disk rows. */
    WaveTables(MemoryStore store, boolean hashed, int devices) {
        this.store = store;
        users = store.createHashed();
        permissions = store.createHashed();
        clients = hashed ? store.createHashed() : store.createOrdered();
        connections = hashed ? store.createHashed() : store.createOrdered();
        subscriptions = hashed ? store.createHashed((key, offset, length) -> ID_BYTES) : store.createOrdered();
        // With this many IDs, admissions of absent ones balance the releases.
        clientIds = (int) ((long) devices * (ADMIT_PERCENT + RELEASE_PERCENT) / ADMIT_PERCENT);
        rangeEnd[ID_BYTES] = (byte) 0xFF;
        for (int i = 0; i < BATCH; i++) {
            batch[i] = new Request();
        }
        for (int user = 0; user < USERS; user++) {
            byte[] key = batch[0].user.putLong(0, user).array();
            for (MemoryTable table : List.of(users, permissions)) {
                table.put(key, 0, ID_BYTES, filler, 0, USER_VALUE_BYTES, results);
            }
        }
    }

    /** Admits a random device. About every second one also subscribes. */
    void connectOne() {
        results.truncate(0);
        Request request = draw(batch[0]);
        admit(request);
        while (random.nextInt(3) == 0) {
            subscribe(request);
        }
    }

    void runBatch(boolean prefetch) {
        results.truncate(0);
        for (Request request : batch) {
            draw(request);
        }
        if (prefetch) {
            prefetchBatch();
        }
        for (Request request : batch) {
            if (request.dice < ADMIT_PERCENT) {
                users.get(request.user.array(), 0, ID_BYTES, results);
                permissions.get(request.user.array(), 0, ID_BYTES, results);
                admit(request);
            } else if (request.dice < ADMIT_PERCENT + RELEASE_PERCENT) {
                release(request);
            } else {
                subscribe(request);
            }
        }
    }

    /** Looks up a batch of client IDs, about two thirds of which are present. */
    void readBatch(boolean prefetch) {
        results.truncate(0);
        for (Request request : batch) {
            drawClient(request);
            if (prefetch) {
                clients.willNeed(request.client.array(), 0, CLIENT_KEY_BYTES);
            }
        }
        store.prefetch();
        for (Request request : batch) {
            clients.get(request.client.array(), 0, CLIENT_KEY_BYTES, results);
        }
    }

    /** Two rounds, because the displaced connection is known only from the client's row. */
    private void prefetchBatch() {
        for (Request request : batch) {
            clients.willNeed(request.client.array(), 0, CLIENT_KEY_BYTES);
            if (request.dice < ADMIT_PERCENT) {
                users.willNeed(request.user.array(), 0, ID_BYTES);
                permissions.willNeed(request.user.array(), 0, ID_BYTES);
                connections.willNeed(request.connection.array(), 0, ID_BYTES);
            }
        }
        store.prefetch();
        for (Request request : batch) {
            int owner = results.size();
            if (clients.get(request.client.array(), 0, CLIENT_KEY_BYTES, results) != MemoryTable.ABSENT) {
                connections.willNeed(results.array(), owner, ID_BYTES);
                subscriptions.willNeed(results.array(), owner, ID_BYTES);
            }
        }
        store.prefetch();
    }

    private void admit(Request request) {
        byte[] connection = request.connection.array();
        int owner = results.size();
        if (clients.put(request.client.array(), 0, CLIENT_KEY_BYTES, connection, 0, CLIENT_VALUE_BYTES, results)
                != MemoryTable.ABSENT) {
            disconnect(owner);
        }
        connections.put(connection, 0, ID_BYTES, filler, 0, CONNECTION_VALUE_BYTES, results);
    }

    private void release(Request request) {
        int owner = results.size();
        if (clients.get(request.client.array(), 0, CLIENT_KEY_BYTES, results) != MemoryTable.ABSENT) {
            clients.remove(request.client.array(), 0, CLIENT_KEY_BYTES, results);
            disconnect(owner);
        }
    }

    private void subscribe(Request request) {
        int owner = results.size();
        if (clients.get(request.client.array(), 0, CLIENT_KEY_BYTES, results) != MemoryTable.ABSENT) {
            System.arraycopy(results.array(), owner, subscriptionKey, 0, ID_BYTES);
            writeDigits(random.nextInt(1_000_000), subscriptionKey, ID_BYTES, 6);
            subscriptions.put(subscriptionKey, 0, SUBSCRIPTION_KEY_BYTES, filler, 0, SUBSCRIPTION_VALUE_BYTES, results);
        }
    }

    private void disconnect(int ownerOffset) {
        System.arraycopy(results.array(), ownerOffset, rangeStart, 0, ID_BYTES);
        System.arraycopy(rangeStart, 0, rangeEnd, 0, ID_BYTES);
        if (connections.remove(rangeStart, 0, ID_BYTES, results) != CONNECTION_VALUE_BYTES) {
            throw new IllegalStateException("a client's connection is missing");
        }
        doomedKeys.truncate(0);
        subscriptions.scan(rangeStart, rangeEnd, null, collectKey);
        for (int at = 0; at < doomedKeys.size(); at += SUBSCRIPTION_KEY_BYTES) {
            subscriptions.remove(doomedKeys.array(), at, SUBSCRIPTION_KEY_BYTES, results);
        }
    }

    private boolean collectKey(byte[] row, int keyLength, int valueLength) {
        int at = doomedKeys.reserve(keyLength);
        System.arraycopy(row, 0, doomedKeys.array(), at, keyLength);
        return true;
    }

    private Request draw(Request request) {
        request.dice = random.nextInt(100);
        request.user.putLong(0, random.nextInt(USERS));
        request.connection.putLong(0, random.nextLong()).putLong(Long.BYTES, random.nextLong());
        drawClient(request);
        return request;
    }

    /** A client ID is a fixed prefix, nine digits and a fixed suffix. */
    private void drawClient(Request request) {
        writeDigits(random.nextInt(clientIds), request.client.array(), 7, 9);
    }

    private static void writeDigits(int number, byte[] target, int offset, int digits) {
        int rest = number;
        for (int i = digits - 1; i >= 0; i--) {
            target[offset + i] = (byte) ('0' + rest % 10);
            rest /= 10;
        }
    }
}
