package io.twinlog.bench.tables;

import static io.twinlog.bench.tables.WaveTables.ADMIT_PERCENT;
import static io.twinlog.bench.tables.WaveTables.ID_BYTES;
import static io.twinlog.bench.tables.WaveTables.RELEASE_PERCENT;
import static io.twinlog.core.memory.MemoryTable.ABSENT;
import static io.twinlog.core.memory.TableAccess.BUSY;

import io.twinlog.core.memory.MemoryTable;
import io.twinlog.core.memory.RowKey;
import io.twinlog.core.memory.RowVisitor;
import io.twinlog.core.memory.TableAccess;
import io.twinlog.protocol.ByteSink;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The reads and writes that the reconnect wave asks of its tables, as one worker makes them: it prefetches a batch, and
 * releases its latches after every few calls. Devices and users are drawn uniformly, the worst case for the caches.
 */
final class WaveWorker {
    static final int BATCH = 64;

    private static final int CALLS_PER_RELEASE = 8;
    private static final int SUBSCRIPTION_KEY_BYTES = ID_BYTES + 20;
    private static final int CLIENT_VALUE_BYTES = 24;
    private static final int CONNECTION_VALUE_BYTES = 150;
    private static final int SUBSCRIPTION_VALUE_BYTES = 8;
    private static final int TENANTS = 1000;
    private static final int SIMILAR_BYTES = 100;

    long calls;
    long retries;

    private final WaveTables tables;
    private final TableAccess access;
    private final SplittableRandom random;
    private final ByteSink results = new ByteSink();
    private final UndoableWrites writes;
    private final ByteSink doomedKeys = new ByteSink();
    private final RowVisitor collectKey = this::collectKey;
    private final byte[] filler = new byte[CONNECTION_VALUE_BYTES];
    private final byte[] rangeStart = new byte[ID_BYTES];
    private final byte[] rangeEnd = new byte[ID_BYTES + 1];
    private final byte[] subscriptionKey = new byte[SUBSCRIPTION_KEY_BYTES];
    private final RowKey key = new RowKey();
    private final Call[] batch = new Call[BATCH];

    private final class Call {
        final ByteBuffer userId = ByteBuffer.allocate(ID_BYTES);
        final ByteBuffer connectionId = ByteBuffer.allocate(CLIENT_VALUE_BYTES);
        final RowKey user = new RowKey(userId.array());
        final RowKey connection = new RowKey(connectionId.array(), 0, ID_BYTES);
        final RowKey client = new RowKey(new byte[tables.keys == WaveTables.Keys.SIMILAR ? 30 + SIMILAR_BYTES : 30]);
        final RowKey owner = new RowKey();
        int dice;
    }

    WaveWorker(WaveTables tables, TableAccess access, long seed) {
        this.tables = tables;
        this.access = access;
        this.random = new SplittableRandom(seed);
        this.writes = new UndoableWrites(access, access != tables.store.access(), results);
        rangeEnd[ID_BYTES] = (byte) 0xFF;
        Arrays.setAll(batch, _ -> new Call());
    }

    /** Admits a random device. About every second one also subscribes. For the sole owner. */
    void connectOne() {
        results.truncate(0);
        writes.begin();
        Call call = draw(batch[0]);
        admit(call);
        while (random.nextInt(3) == 0) {
            subscribe(call);
        }
    }

    /** @param otherWorkNanos how long each call also computes, while it holds its latches */
    @SuppressWarnings("ThreadPriorityCheck") // The holder of a latch may be waiting for this core.
    void runBatch(boolean prefetch, int otherWorkNanos) {
        results.truncate(0);
        for (Call call : batch) {
            draw(call);
        }
        if (prefetch) {
            prefetchBatch();
        }
        for (Call call : batch) {
            writes.begin();
            while (!run(call)) {
                writes.undo();
                access.releaseLatches();
                retries++;
                Thread.yield();
            }
            if (otherWorkNanos > 0) {
                compute(otherWorkNanos);
            }
            if (++calls % CALLS_PER_RELEASE == 0) {
                access.releaseLatches();
            }
        }
    }

    /** Looks up a batch of client IDs, about two thirds of which are present. */
    void readBatch(boolean prefetch) {
        results.truncate(0);
        for (Call call : batch) {
            drawClient(call);
            if (prefetch) {
                access.willNeed(tables.clients, call.client);
            }
        }
        access.prefetch();
        for (Call call : batch) {
            access.get(tables.clients, call.client, false, results);
        }
    }

    /** Two rounds, because the displaced connection is known only from the client's row. */
    private void prefetchBatch() {
        for (Call call : batch) {
            access.willNeed(tables.clients, call.client);
            if (call.dice < ADMIT_PERCENT) {
                access.willNeed(tables.users, call.user);
                access.willNeed(tables.permissions, call.user);
                access.willNeed(tables.connections, call.connection);
            }
        }
        access.prefetch();
        for (Call call : batch) {
            int owner = results.size();
            if (access.peek(tables.clients, call.client, results) != ABSENT) {
                call.owner.set(results.array(), owner, ID_BYTES, RowKey.UNHASHED);
                access.willNeed(tables.connections, call.owner);
                access.willNeed(tables.subscriptions, call.owner);
            }
        }
        access.prefetch();
    }

    /** Like the methods below, returns false if it met a latch. */
    private boolean run(Call call) {
        if (call.dice < ADMIT_PERCENT) {
            return access.get(tables.users, call.user, false, results) != BUSY
                    && access.get(tables.permissions, call.user, false, results) != BUSY
                    && admit(call);
        }
        return call.dice < ADMIT_PERCENT + RELEASE_PERCENT ? release(call) : subscribe(call);
    }

    private boolean admit(Call call) {
        int owner = results.size();
        int outcome = writes.put(tables.clients, call.client, call.connectionId.array(), CLIENT_VALUE_BYTES);
        return outcome != BUSY
                && (outcome == ABSENT || disconnect(owner))
                && writes.put(tables.connections, call.connection, filler, CONNECTION_VALUE_BYTES) != BUSY;
    }

    private boolean release(Call call) {
        int owner = results.size();
        int outcome = access.get(tables.clients, call.client, true, results);
        return outcome < 0
                ? outcome == ABSENT
                : writes.remove(tables.clients, call.client) != BUSY && disconnect(owner);
    }

    private boolean subscribe(Call call) {
        int owner = results.size();
        int outcome = access.get(tables.clients, call.client, false, results);
        if (outcome < 0) {
            return outcome == ABSENT;
        }
        System.arraycopy(results.array(), owner, subscriptionKey, 0, ID_BYTES);
        writeDigits(random.nextInt(1_000_000), subscriptionKey, ID_BYTES, 6);
        key.set(subscriptionKey, 0, SUBSCRIPTION_KEY_BYTES, RowKey.UNHASHED);
        return writes.put(tables.subscriptions, key, filler, SUBSCRIPTION_VALUE_BYTES) != BUSY;
    }

    private boolean disconnect(int ownerOffset) {
        System.arraycopy(results.array(), ownerOffset, rangeStart, 0, ID_BYTES);
        System.arraycopy(rangeStart, 0, rangeEnd, 0, ID_BYTES);
        int outcome = writes.remove(tables.connections, key.set(rangeStart, 0, ID_BYTES, RowKey.UNHASHED));
        if (outcome == ABSENT) {
            throw new IllegalStateException("a client's connection is missing");
        }
        doomedKeys.truncate(0);
        if (outcome == BUSY
                || access.scan(tables.subscriptions, rangeStart, rangeEnd, null, true, collectKey) == BUSY) {
            return false;
        }
        MemoryTable subscriptions = tables.subscriptions;
        for (int at = 0; at < doomedKeys.size(); at += SUBSCRIPTION_KEY_BYTES) {
            key.set(doomedKeys.array(), at, SUBSCRIPTION_KEY_BYTES, RowKey.UNHASHED);
            if (writes.remove(subscriptions, key) != SUBSCRIPTION_VALUE_BYTES) {
                throw new IllegalStateException("a subscription that was scanned for writing could not be deleted");
            }
        }
        return true;
    }

    private boolean collectKey(byte[] row, int keyLength, int valueLength) {
        doomedKeys.writeRaw(row, 0, keyLength);
        return true;
    }

    private Call draw(Call call) {
        call.dice = random.nextInt(100);
        call.userId.putLong(0, random.nextInt(WaveTables.USERS));
        long first = tables.keys == WaveTables.Keys.ASCENDING ? System.nanoTime() : random.nextLong();
        call.connectionId.putLong(0, first).putLong(Long.BYTES, random.nextLong());
        drawClient(call);
        return call;
    }

    private void drawClient(Call call) {
        int number = random.nextInt(tables.clientIds);
        if (tables.keys == WaveTables.Keys.SIMILAR) {
            writeDigits(number % TENANTS, call.client.array(), 3, 4);
            writeDigits(number, call.client.array(), 7 + SIMILAR_BYTES, 9);
        } else {
            writeDigits(number, call.client.array(), 7, 9);
        }
    }

    private static void compute(int nanos) {
        long start = System.nanoTime();
        while (System.nanoTime() - start < nanos) {
            Thread.onSpinWait();
        }
    }

    private static void writeDigits(int number, byte[] target, int offset, int digits) {
        int rest = number;
        for (int i = digits - 1; i >= 0; i--) {
            target[offset + i] = (byte) ('0' + rest % 10);
            rest /= 10;
        }
    }
}
