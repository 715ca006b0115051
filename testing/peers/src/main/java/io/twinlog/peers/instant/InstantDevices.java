package io.twinlog.peers.instant;

import io.twinlog.bench.load.Names;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Results;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/** The right answers to the wave's and the claim's programs, from 16 bytes for each client ID. Thread-safe. */
final class InstantDevices {
    enum Program {
        CLAIM,
        ADMIT,
        RELEASE_OR_SUBSCRIBE,
        OTHER
    }

    // The steps that return something, by their numbers in the benchmarks' programs.
    private static final int CLAIM_PUT = 1;
    private static final int ADMIT_PUT = 3;
    private static final int ADMIT_DELETE = 6;
    private static final int RELEASE_DELETE = 4;
    private static final int SUBSCRIBE_PUT = 2;

    private static final long NOBODY = 0;
    private static final long LOCKED = -1;
    private static final int TOPIC_BITS = 8;
    private static final long TOPICS = (1 << TOPIC_BITS) - 1;

    /** The id of the table that every returned row is said to be from. */
    volatile int clientsTable;

    private final Names names;
    private final AtomicLong position = new AtomicLong();

    /** For each client ID its owner, which is also its lock, and then its broker and a bit for each topic. */
    private final AtomicLongArray state;

    InstantDevices(Names names, int clientIds) {
        this.names = names;
        state = new AtomicLongArray(2 * clientIds);
    }

    /** Writes the step results, and returns the answer's position. */
    long run(Program program, byte[] encoded, ByteSink result) {
        ByteSource arguments = new ByteSource(encoded);
        if (program == Program.CLAIM) {
            Values.skip(arguments);
        }
        Value clientId = Values.read(arguments);
        byte[] record = ((Value.Bytes) Values.read(arguments)).value();
        int device = (int) names.deviceIn(record);
        Call call = new Call(clientId, device, names.connectionIn(record, device), lock(device), clientsTable, result);
        boolean wrote = switch (program) {
            case CLAIM -> call.claim(record.length);
            case ADMIT -> call.admit(arguments);
            default -> arguments.hasRemaining() ? call.subscribe(arguments) : call.release();
        };
        long at = wrote ? position.incrementAndGet() : position.get();
        state.setRelease(2 * device, call.owner);
        return at;
    }

    private long lock(int device) {
        long owner = state.getAndSet(2 * device, LOCKED);
        while (owner == LOCKED) {
            Thread.onSpinWait();
            owner = state.getAndSet(2 * device, LOCKED);
        }
        return owner;
    }

    /** Each of its transactions returns whether it wrote. */
    private final class Call {
        private final Value clientId;
        private final int device;
        private final long connection;
        private final int table;
        private final ByteSink result;
        private final long rest;
        long owner;

        Call(Value clientId, int device, long connection, long owner, int table, ByteSink result) {
            this.clientId = clientId;
            this.device = device;
            this.connection = connection;
            this.owner = owner;
            this.table = table;
            this.result = result;
            rest = state.getPlain(2 * device + 1);
        }

        boolean claim(int recordBytes) {
            writeRow(CLAIM_PUT, owner != NOBODY, List.of(Value.of(names.record(device, owner, recordBytes))));
            owner = connection;
            return true;
        }

        boolean admit(ByteSource arguments) {
            Values.skip(arguments);
            if (Names.numberOf(((Value.Text) Values.read(arguments)).value()) < 0) {
                return false;
            }
            Value oldConnection = Value.of(names.connectionId(device, owner));
            writeRow(ADMIT_PUT, owner != NOBODY, List.of(oldConnection, Value.of(rest >> TOPIC_BITS)));
            if (owner != NOBODY) {
                Results.writeCount(result, ADMIT_DELETE, Long.bitCount(rest & TOPICS));
            }
            owner = connection;
            state.setPlain(2 * device + 1, ((Value.Int64) Values.read(arguments)).value() << TOPIC_BITS);
            return true;
        }

        boolean release() {
            if (owner != connection) {
                return false;
            }
            Results.writeCount(result, RELEASE_DELETE, Long.bitCount(rest & TOPICS));
            owner = NOBODY;
            return true;
        }

        boolean subscribe(ByteSource arguments) {
            if (owner != connection) {
                return false;
            }
            Values.skip(arguments);
            String filter = ((Value.Text) Values.read(arguments)).value();
            long topic = 1L << (filter.charAt(filter.indexOf('/') + 1) - '0');
            writeRow(SUBSCRIBE_PUT, (rest & topic) != 0, List.of(Value.of(true)));
            state.setPlain(2 * device + 1, rest | topic);
            return true;
        }

        private void writeRow(int step, boolean found, List<Value> columns) {
            if (!found) {
                Results.writeNoRow(result, step, table);
                return;
            }
            ByteSink body = new ByteSink().writeVarLong(0);
            columns.forEach(column -> Values.write(column, body));
            Results.beginRow(result, step, table)
                    .writeBytes(Keys.encode(List.of(clientId)))
                    .writeBytes(body.array(), 0, body.size());
        }
    }
}
