package io.twinlog.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.map.IMap;
import com.hazelcast.partition.PartitionService;
import io.twinlog.bench.claim.Claim;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The claim on Hazelcast's maps, which is not atomic. Users are read from the member's own copy. A batch then takes one
 * entry processor for each partition, and beside those one write of all its connections.
 */
final class HazelcastTables {
    static final String USERS = "users";

    /** @param displaced the record of an earlier claim of the same client ID in the same batch */
    private record Waiting(String clientId, byte @Nullable [] displaced) {}

    private final PartitionService partitions;
    private final Map<String, byte[]> users;
    private final IMap<String, byte[]> clients;
    private final IMap<String, byte[]> connections;

    HazelcastTables(HazelcastInstance member) {
        partitions = member.getPartitionService();
        users = member.getReplicatedMap(USERS);
        clients = member.getMap("clients");
        connections = member.getMap("connections");
    }

    /** Blocks until the backups have the request's writes. Any number of threads may call it. */
    byte[] apply(byte[] request) {
        ByteSource in = new ByteSource(request);
        ByteSink reply = new ByteSink().writeBoolean(true);
        switch (in.readEnum(ClaimOperation.values())) {
            case PUT_USERS -> {
                Map<String, byte[]> batch = new HashMap<>();
                while (in.hasRemaining()) {
                    batch.put(key(in), in.readBytes());
                }
                users.putAll(batch);
            }
            case COUNT_USERS -> reply.writeVarLong(users.size());
            case CLAIM -> claim(in, reply);
            case LIST_CLIENTS -> list(clients, reply);
            case LIST_CONNECTIONS -> list(connections, reply);
        }
        return reply.toByteArray();
    }

    private void claim(ByteSource in, ByteSink reply) {
        Map<Integer, RecordSwap> swaps = new HashMap<>();
        Map<String, byte[]> newConnections = new HashMap<>();
        List<Waiting> claims = new ArrayList<>();
        while (in.hasRemaining()) {
            if (users.get(key(in)) == null) {
                throw new IllegalArgumentException("a claim names no user");
            }
            String clientId = key(in);
            RecordSwap swap =
                    swaps.computeIfAbsent(partitions.getPartition(clientId).getPartitionId(), _ -> new RecordSwap());
            claims.add(new Waiting(clientId, swap.records.put(clientId, in.readBytes())));
            newConnections.put(key(in), clientId.getBytes(ISO_8859_1));
        }
        CompletableFuture<Void> connected =
                connections.setAllAsync(newConnections).toCompletableFuture();
        Map<String, byte[]> old = HashMap.newHashMap(claims.size());
        swaps.values().stream()
                .map(swap -> clients.submitToKeys(swap.records.keySet(), swap).toCompletableFuture())
                .toList()
                .forEach(swapped -> old.putAll(swapped.join()));
        connected.join();
        for (Waiting claim : claims) {
            byte[] displaced = claim.displaced != null ? claim.displaced : old.get(claim.clientId);
            reply.writeVarLong(Claim.NO_POSITION).writeBytes(displaced == null ? new byte[0] : displaced);
        }
    }

    /** The map's own iterator takes minutes over partitions as large as these. */
    private static void list(IMap<String, byte[]> table, ByteSink reply) {
        for (Map.Entry<String, byte[]> row : table.entrySet()) {
            reply.writeBytes(row.getKey().getBytes(ISO_8859_1)).writeBytes(row.getValue());
        }
    }

    private static String key(ByteSource in) {
        return new String(in.readBytes(), ISO_8859_1);
    }
}
