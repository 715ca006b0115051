package io.twinlog.peers;

import io.aeron.ExclusivePublication;
import io.aeron.Image;
import io.aeron.Publication;
import io.aeron.cluster.codecs.CloseReason;
import io.aeron.cluster.service.ClientSession;
import io.aeron.cluster.service.Cluster;
import io.aeron.cluster.service.ClusteredService;
import io.aeron.logbuffer.Header;
import io.twinlog.bench.claim.Claims;
import io.twinlog.bench.load.Names;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of the Aeron peer: three flat tables. Every message starts with a long. In a request it is a {@link
 * ClaimOperation}, and items of a fixed size follow.
 *
 * <ul>
 *   <li>A claim is a user, a client ID, a connection ID and a record. The reply has the position before the first
 *       claim, and for each a byte that says whether there was an old record, and room for that record.
 *   <li>A listing gives the offset at which to start. The reply has the next such offset or zero, and then rows.
 * </ul>
 */
final class AeronTables implements ClusteredService {
    static final int HEAD = Long.BYTES;
    static final int CLIENT_AT = Names.USER_NAME_BYTES;
    static final int CONNECTION_AT = CLIENT_AT + Claims.CLIENT_ID_BYTES;
    static final int RECORD_AT = CONNECTION_AT + Names.CONNECTION_ID_BYTES;
    static final int MOST_MESSAGE_BYTES = 400 << 10;

    private static final int LOOKAHEAD = 32;
    private static final ClaimOperation[] OPERATIONS = ClaimOperation.values();

    private final FlatTable users;
    private final FlatTable clients;
    private final FlatTable connections;
    private final int claimBytes;
    private final UnsafeBuffer reply = new UnsafeBuffer(ByteBuffer.allocateDirect(MOST_MESSAGE_BYTES));
    private final int[] userHomes = new int[LOOKAHEAD];
    private final int[] clientHomes = new int[LOOKAHEAD];
    private final int[] connectionHomes = new int[LOOKAHEAD];
    private @Nullable Cluster cluster;
    private volatile boolean leads;
    private long position;

    @SuppressWarnings("unused") // Storing what was prefetched keeps the compiler from dropping the loads.
    private long prefetched;

    AeronTables(int userCount, int devices, int userBytes, int recordBytes) {
        users = new FlatTable(userCount, Names.USER_NAME_BYTES, userBytes);
        clients = new FlatTable(devices, Claims.CLIENT_ID_BYTES, recordBytes);
        connections = new FlatTable(devices, Names.CONNECTION_ID_BYTES, Claims.CLIENT_ID_BYTES);
        claimBytes = RECORD_AT + recordBytes;
    }

    boolean leads() {
        return leads;
    }

    @Override
    public void onSessionMessage(
            @Nullable ClientSession session, long timestamp, DirectBuffer in, int offset, int length, Header header) {
        int from = offset + HEAD;
        int replyBytes = switch (OPERATIONS[(int) in.getLong(offset)]) {
            case PUT_USERS -> putUsers(in, from, offset + length);
            case COUNT_USERS -> throw new IllegalArgumentException("every member has every user that is logged");
            case CLAIM -> claim(in, from, (length - HEAD) / claimBytes);
            case LIST_CLIENTS -> list(clients, in.getInt(from));
            case LIST_CONNECTIONS -> list(connections, in.getInt(from));
        };
        while (session != null && isBusy(session.offer(reply, 0, replyBytes))) {
            Objects.requireNonNull(cluster).idleStrategy().idle();
        }
    }

    static boolean isBusy(long offered) {
        return offered == Publication.BACK_PRESSURED || offered == Publication.ADMIN_ACTION;
    }

    private int putUsers(DirectBuffer in, int from, int to) {
        for (int at = from; at < to; at += users.keyBytes + users.valueBytes) {
            users.put(users.find(users.home(in, at), in, at), in, at, at + users.keyBytes);
        }
        return HEAD;
    }

    private int claim(DirectBuffer in, int from, int count) {
        reply.putLong(0, position);
        position += count;
        int out = HEAD;
        for (int i = 0; i < count; i++, out += 1 + clients.valueBytes) {
            int at = from + i * claimBytes;
            int ahead = i % LOOKAHEAD;
            if (ahead == 0) {
                lookAhead(in, at, Math.min(LOOKAHEAD, count - i));
            }
            reply.putByte(out, (byte) 0);
            if (!users.isUsed(users.find(userHomes[ahead], in, at))) {
                continue;
            }
            int client = clients.find(clientHomes[ahead], in, at + CLIENT_AT);
            if (clients.isUsed(client)) {
                reply.putByte(out, (byte) 1);
                reply.putBytes(out + 1, clients.slots, client + clients.keyBytes, clients.valueBytes);
            }
            clients.put(client, in, at + CLIENT_AT, at + RECORD_AT);
            int connection = connections.find(connectionHomes[ahead], in, at + CONNECTION_AT);
            connections.put(connection, in, at + CONNECTION_AT, at + CLIENT_AT);
        }
        return out;
    }

    /** Overlaps the cache misses of the next claims. */
    private void lookAhead(DirectBuffer in, int from, int count) {
        for (int i = 0, at = from; i < count; i++, at += claimBytes) {
            userHomes[i] = users.home(in, at);
            clientHomes[i] = clients.home(in, at + CLIENT_AT);
            connectionHomes[i] = connections.home(in, at + CONNECTION_AT);
        }
        long touched = 0;
        for (int i = 0; i < count; i++) {
            touched += users.touch(userHomes[i], users.keyBytes)
                    + clients.touch(clientHomes[i], clients.slotBytes)
                    + connections.touch(connectionHomes[i], connections.slotBytes);
        }
        prefetched = touched;
    }

    private int list(FlatTable table, int from) {
        int rowBytes = table.keyBytes + table.valueBytes;
        int out = HEAD;
        int slot = from;
        for (; slot < table.slots.capacity() && out + rowBytes <= MOST_MESSAGE_BYTES; slot += table.slotBytes) {
            if (table.isUsed(slot)) {
                reply.putBytes(out, table.slots, slot, rowBytes);
                out += rowBytes;
            }
        }
        reply.putLong(0, slot % table.slots.capacity());
        return out;
    }

    @Override
    public void onStart(Cluster started, @Nullable Image snapshot) {
        cluster = started;
    }

    @Override
    public void onRoleChange(Cluster.Role role) {
        leads = role == Cluster.Role.LEADER;
    }

    @Override
    public void onSessionOpen(ClientSession session, long timestamp) {}

    @Override
    public void onSessionClose(ClientSession session, long timestamp, CloseReason reason) {}

    @Override
    public void onTimerEvent(long correlationId, long timestamp) {}

    @Override
    public void onTakeSnapshot(ExclusivePublication snapshot) {}

    @Override
    public void onTerminate(Cluster ended) {}
}
