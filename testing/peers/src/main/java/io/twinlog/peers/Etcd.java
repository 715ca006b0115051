package io.twinlog.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.etcd.jetcd.ByteSequence;
import io.etcd.jetcd.Client;
import io.etcd.jetcd.KV;
import io.etcd.jetcd.KeyValue;
import io.etcd.jetcd.kv.GetResponse;
import io.etcd.jetcd.kv.PutResponse;
import io.etcd.jetcd.maintenance.StatusResponse;
import io.etcd.jetcd.op.Cmp;
import io.etcd.jetcd.op.CmpTarget;
import io.etcd.jetcd.op.Op;
import io.etcd.jetcd.options.GetOption;
import io.etcd.jetcd.options.OptionsUtil;
import io.etcd.jetcd.options.PutOption;
import io.twinlog.bench.claim.Claim;
import io.twinlog.bench.claim.ClaimStore;
import io.twinlog.bench.load.Names;
import io.twinlog.launcher.FreePorts;
import io.twinlog.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** etcd without fsync, since claims go to memory in the other stores, and with every client connected to the leader. */
final class Etcd implements ClaimStore {
    private static final ByteSequence USER = text("u/");
    private static final ByteSequence CLIENT = text("c/");
    private static final ByteSequence CONNECTION = text("n/");
    private static final PutOption RETURN_OLD = PutOption.builder().withPrevKV().build();
    private static final int OPERATIONS_PER_TRANSACTION = 128;
    private static final int PAGE = 5000;

    private final List<Client> brokers;

    Etcd(Servers servers, int nodes, int brokerCount) {
        int port = FreePorts.find(2 * nodes);
        IntFunction<String> clientUrl = node -> "http://127.0.0.1:" + (port + 2 * node);
        IntFunction<String> peerUrl = node -> "http://127.0.0.1:" + (port + 2 * node + 1);
        String members = IntStream.range(0, nodes)
                .mapToObj(node -> "n" + node + "=" + peerUrl.apply(node))
                .collect(Collectors.joining(","));
        for (int node = 0; node < nodes; node++) {
            servers.start(
                    node,
                    new ProcessBuilder(
                            "etcd",
                            "--name=n" + node,
                            "--data-dir=" + servers.folderOf(node).resolve("data"),
                            "--listen-client-urls=" + clientUrl.apply(node),
                            "--advertise-client-urls=" + clientUrl.apply(node),
                            "--listen-peer-urls=" + peerUrl.apply(node),
                            "--initial-advertise-peer-urls=" + peerUrl.apply(node),
                            "--initial-cluster=" + members,
                            "--quota-backend-bytes=8589934592",
                            "--backend-batch-limit=200",
                            "--unsafe-no-fsync"));
        }
        List<String> leader = new ArrayList<>();
        servers.await(() -> IntStream.range(0, nodes)
                .mapToObj(clientUrl)
                .filter(Etcd::leads)
                .anyMatch(leader::add));
        brokers = Stream.generate(() -> connect(leader.getFirst()))
                .limit(brokerCount)
                .toList();
    }

    private static Client connect(String url) {
        return Client.builder().endpoints(url).build();
    }

    private static boolean leads(String url) {
        try (Client client = connect(url)) {
            return client.getMaintenanceClient()
                    .statusMember(url)
                    .orTimeout(2, TimeUnit.SECONDS)
                    .thenApply((StatusResponse status) ->
                            status.getLeader() == status.getHeader().getMemberId())
                    .exceptionally(_ -> false)
                    .join();
        }
    }

    private KV store(int broker) {
        return brokers.get(broker).getKVClient();
    }

    @Override
    public void loadUsers(int count, IntFunction<byte[]> profile) {
        for (int first = 0; first < count; first += OPERATIONS_PER_TRANSACTION) {
            Op[] puts = IntStream.range(first, Math.min(count, first + OPERATIONS_PER_TRANSACTION))
                    .mapToObj(user -> Op.put(
                            USER.concat(text(Names.name(user))),
                            ByteSequence.from(profile.apply(user)),
                            PutOption.DEFAULT))
                    .toArray(Op[]::new);
            store(0).txn().Then(puts).commit().join();
        }
    }

    @Override
    public void send(Claim claim) {
        ByteSequence clientId = text(claim.clientId());
        var _ = store(claim.broker())
                .txn()
                .If(new Cmp(USER.concat(text(claim.userName())), Cmp.Op.GREATER, CmpTarget.version(0)))
                .Then(
                        Op.put(CLIENT.concat(clientId), ByteSequence.from(claim.record()), RETURN_OLD),
                        Op.put(CONNECTION.concat(ByteSequence.from(claim.connectionId())), clientId, PutOption.DEFAULT))
                .commit()
                .whenComplete((response, error) -> {
                    if (error != null) {
                        claim.fail(ErrorCode.UNKNOWN_OUTCOME.failure(error.toString()));
                    } else if (!response.isSucceeded()) {
                        claim.fail(ErrorCode.CONDITION_FAILED.failure("no such user"));
                    } else {
                        PutResponse put = response.getPutResponses().getFirst();
                        byte[] old =
                                put.hasPrevKv() ? put.getPrevKv().getValue().getBytes() : null;
                        claim.succeed(Peer.EPOCH, response.getHeader().getRevision(), old);
                    }
                });
    }

    @Override
    public long scanClients(BiConsumer<String, byte[]> each) {
        scan(CLIENT, (key, value) -> each.accept(key.toString(ISO_8859_1), value.getBytes()));
        return Peer.EPOCH;
    }

    @Override
    public void scanConnections(long epoch, BiConsumer<byte[], String> each) {
        scan(CONNECTION, (key, value) -> each.accept(key.getBytes(), value.toString(ISO_8859_1)));
    }

    private void scan(ByteSequence table, BiConsumer<ByteSequence, ByteSequence> each) {
        GetOption page = GetOption.builder()
                .withRange(OptionsUtil.prefixEndOf(table))
                .withLimit(PAGE)
                .build();
        ByteSequence from = table;
        for (boolean more = true; more; ) {
            GetResponse response = store(0).get(from, page).join();
            for (KeyValue row : response.getKvs()) {
                each.accept(row.getKey().substring(table.size()), row.getValue());
                from = row.getKey().concat(ByteSequence.from(new byte[1]));
            }
            more = response.isMore();
        }
    }

    private static ByteSequence text(String text) {
        return ByteSequence.from(text, ISO_8859_1);
    }

    @Override
    public void close() {
        brokers.forEach(Client::close);
    }
}
