package io.twinlog.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.core.StateMachineAdapter;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The state machine of the SOFAJRaft peer: three hash maps. An entry is a {@link ClaimOperation}, then its items. */
final class JraftTables extends StateMachineAdapter {
    /** The leader's wait for one entry. */
    static final class Pending implements Closure {
        final CompletableFuture<byte[]> reply = new CompletableFuture<>();

        @Override
        public void run(Status status) {
            reply.complete(new byte[0]);
        }
    }

    private static final int EXPECTED_ROWS = 2_000_000;

    private final Map<String, byte[]> users = new HashMap<>();
    private final Map<String, byte[]> clients = HashMap.newHashMap(EXPECTED_ROWS);
    private final Map<String, byte[]> connections = HashMap.newHashMap(EXPECTED_ROWS);
    private long position;

    @Override
    public void onApply(Iterator entries) {
        for (; entries.hasNext(); entries.next()) {
            ByteBuffer data = entries.getData().duplicate();
            byte[] entry = new byte[data.remaining()];
            data.get(entry);
            ByteSink reply = new ByteSink().writeBoolean(true);
            apply(new ByteSource(entry), reply, entries.done() != null);
            if (entries.done() instanceof Pending pending) {
                pending.reply.complete(reply.toByteArray());
            }
        }
    }

    private void apply(ByteSource in, ByteSink reply, boolean replying) {
        ClaimOperation operation = in.readEnum(ClaimOperation.values());
        switch (operation) {
            case PUT_USERS -> {
                while (in.hasRemaining()) {
                    users.put(key(in), in.readBytes());
                }
            }
            case COUNT_USERS -> reply.writeVarLong(users.size());
            case CLAIM -> {
                while (in.hasRemaining()) {
                    claim(in, reply, replying);
                }
            }
            case LIST_CLIENTS, LIST_CONNECTIONS -> {
                if (replying) {
                    (operation == ClaimOperation.LIST_CLIENTS ? clients : connections)
                            .forEach((key, value) ->
                                    reply.writeBytes(key.getBytes(ISO_8859_1)).writeBytes(value));
                }
            }
        }
    }

    private void claim(ByteSource in, ByteSink reply, boolean replying) {
        boolean known = users.get(key(in)) != null;
        byte[] clientId = in.readBytes();
        byte[] record = in.readBytes();
        String connectionId = key(in);
        position++;
        String client = new String(clientId, ISO_8859_1);
        byte[] old = known ? clients.get(client) : null;
        if (replying) {
            reply.writeVarLong(position).writeBytes(old == null ? new byte[0] : old);
        }
        if (known) {
            store(clients, client, old, record);
            store(connections, connectionId, connections.get(connectionId), clientId);
        }
    }

    /** Overwrites where it can: millions of old entries that point at new arrays make every collection long. */
    private static void store(Map<String, byte[]> table, String key, byte @Nullable [] old, byte[] value) {
        if (old != null && old.length == value.length) {
            System.arraycopy(value, 0, old, 0, value.length);
        } else {
            table.put(key, value);
        }
    }

    private static String key(ByteSource in) {
        return new String(in.readBytes(), ISO_8859_1);
    }
}
