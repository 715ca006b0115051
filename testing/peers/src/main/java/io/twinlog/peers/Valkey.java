package io.twinlog.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.twinlog.bench.claim.Claim;
import io.twinlog.bench.claim.ClaimStore;
import io.twinlog.bench.load.Names;
import io.twinlog.launcher.FreePorts;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import redis.clients.jedis.Connection;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.Pipeline;
import redis.clients.jedis.Protocol.Command;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.params.ScanParams;
import redis.clients.jedis.resps.ScanResult;

/**
 * A Valkey primary with replicas and no disk. A batch of claims is one {@code MULTI}, then one {@code WAIT} for a
 * majority. {@code MULTI} cannot branch, so the user is read and not acted on; a Lua script could, and is slower.
 */
final class Valkey implements ClaimStore {
    private static final String HOST = "127.0.0.1";
    private static final int TIMEOUT_MS = 30_000;
    private static final int BATCH = 512;
    private static final byte USER = 'u';
    private static final byte CLIENT = 'c';
    private static final byte CONNECTION = 'n';
    private static final byte[] GET = bytes("GET");
    private static final byte[] ZERO = bytes("0");

    private final int port;
    private final int replicasInMajority;
    private final List<Batcher> brokers;

    Valkey(Servers servers, int nodes, int brokerCount) {
        port = FreePorts.find(nodes);
        replicasInMajority = nodes / 2;
        for (int node = 0; node < nodes; node++) {
            List<String> command = new ArrayList<>(List.of("valkey-server", "--bind", HOST, "--save", ""));
            command.addAll(List.of(
                    "--port",
                    Integer.toString(port + node),
                    "--dir",
                    servers.folderOf(node).toString()));
            command.addAll(List.of("--repl-diskless-sync-delay", "0", "--client-output-buffer-limit", "replica 0 0 0"));
            command.addAll(
                    node == 0 ? List.of("--io-threads", "4") : List.of("--replicaof", HOST, Integer.toString(port)));
            servers.start(node, new ProcessBuilder(command));
        }
        servers.await(() -> onlineReplicas() == nodes - 1);
        brokers = Stream.generate(() -> new Batcher(1, BATCH, Link::new))
                .limit(brokerCount)
                .toList();
    }

    private long onlineReplicas() {
        try (Jedis jedis = connect()) {
            return jedis.info("replication")
                    .lines()
                    .filter(line -> line.contains("state=online"))
                    .count();
        } catch (JedisException notListening) {
            return -1;
        }
    }

    private Jedis connect() {
        return new Jedis(HOST, port, TIMEOUT_MS);
    }

    @Override
    public void loadUsers(int count, IntFunction<byte[]> profile) {
        try (Jedis jedis = connect();
                Pipeline pipeline = jedis.pipelined()) {
            for (int user = 0; user < count; user++) {
                pipeline.set(key(USER, bytes(Names.name(user))), profile.apply(user));
            }
        }
    }

    @Override
    public void send(Claim claim) {
        brokers.get(claim.broker()).send(claim);
    }

    private final class Link implements Batcher.Link {
        private final Connection connection = connect().getConnection();

        @Override
        public List<Batcher.Reply> exchange(List<Claim> batch) {
            connection.sendCommand(Command.MULTI);
            for (Claim claim : batch) {
                byte[] clientId = bytes(claim.clientId());
                connection.sendCommand(Command.GETRANGE, key(USER, bytes(claim.userName())), ZERO, ZERO);
                connection.sendCommand(Command.SET, key(CLIENT, clientId), claim.record(), GET);
                connection.sendCommand(Command.SET, key(CONNECTION, claim.connectionId()), clientId);
            }
            connection.sendCommand(Command.EXEC);
            connection.sendCommand(Command.WAIT, bytes(Integer.toString(replicasInMajority)), ZERO);
            List<?> answers = connection.getMany(3 * batch.size() + 3);
            if (!(answers.get(answers.size() - 2) instanceof List<?> results)
                    || !(answers.getLast() instanceof Long copies && copies >= replicasInMajority)) {
                throw new JedisException("the batch ended in " + answers.subList(answers.size() - 2, answers.size()));
            }
            List<Batcher.Reply> replies = new ArrayList<>(batch.size());
            for (int i = 0; i < batch.size(); i++) {
                replies.add(new Batcher.Reply(Claim.NO_POSITION, (byte[]) results.get(3 * i + 1)));
            }
            return replies;
        }

        @Override
        public void close() {
            connection.close();
        }
    }

    @Override
    public long scanClients(BiConsumer<String, byte[]> each) {
        scan(CLIENT, (key, value) -> each.accept(new String(key, ISO_8859_1), value));
        return Peer.EPOCH;
    }

    @Override
    public void scanConnections(long epoch, BiConsumer<byte[], String> each) {
        scan(CONNECTION, (key, value) -> each.accept(key, new String(value, ISO_8859_1)));
    }

    private void scan(byte table, BiConsumer<byte[], byte[]> each) {
        ScanParams page = new ScanParams().match(new byte[] {table, '*'}).count(10_000);
        try (Jedis jedis = connect()) {
            ScanResult<byte[]> result = null;
            do {
                result = jedis.scan(
                        result == null ? ScanParams.SCAN_POINTER_START_BINARY : result.getCursorAsBytes(), page);
                byte[][] keys = result.getResult().toArray(byte[][]::new);
                List<byte[]> values = keys.length == 0 ? List.of() : jedis.mget(keys);
                for (int i = 0; i < keys.length; i++) {
                    each.accept(Arrays.copyOfRange(keys[i], 1, keys[i].length), values.get(i));
                }
            } while (!result.isCompleteIteration());
        }
    }

    private static byte[] key(byte table, byte[] name) {
        byte[] key = new byte[1 + name.length];
        key[0] = table;
        System.arraycopy(name, 0, key, 1, name.length);
        return key;
    }

    private static byte[] bytes(String text) {
        return text.getBytes(ISO_8859_1);
    }

    @Override
    public void close() {
        brokers.forEach(Batcher::close);
    }
}
