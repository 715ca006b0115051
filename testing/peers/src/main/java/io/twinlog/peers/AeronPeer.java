package io.twinlog.peers;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.aeron.Aeron;
import io.aeron.driver.MediaDriver;
import io.twinlog.bench.claim.Claim;
import io.twinlog.bench.claim.ClaimStore;
import io.twinlog.bench.claim.Claims;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.Names;
import io.twinlog.launcher.FreePorts;
import io.twinlog.peers.AeronSetup.Port;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Starts the {@link AeronMember}s, and is their client. All brokers share a few sessions, which fills its packets. */
final class AeronPeer implements ClaimStore {
    private static final int SESSIONS = 3;
    private static final int MOST_ROW_BYTES = 60_000;
    private static final int MOST_KEY_BYTES = 80;

    private final LoadOptions options;
    private final MediaDriver driver;
    private final Aeron aeron;
    private final List<AeronSession> sessions;

    AeronPeer(Servers servers, int nodes, LoadOptions options) {
        this.options = options;
        LoadOptions.require("for Aeron, --user-bytes", options.userBytes, 0, MOST_ROW_BYTES);
        LoadOptions.require("for Aeron, --connection-bytes", options.connectionBytes, 0, MOST_ROW_BYTES);
        long tableBytes = (long) FlatTable.slotsFor(options.devices) * (options.connectionBytes + MOST_KEY_BYTES)
                + (long) FlatTable.slotsFor(options.users) * (options.userBytes + MOST_KEY_BYTES);
        LoadOptions.require("for Aeron, the bytes of the tables", (double) tableBytes, 0, Integer.MAX_VALUE);
        int firstPort = FreePorts.find(nodes * Port.values().length);
        servers.startJvms(
                AeronMember.class,
                nodes,
                firstPort,
                tableBytes,
                List.of(
                        "-XX:+UseParallelGC",
                        "-Xmn256m",
                        "-Dagrona.disable.bounds.checks=true",
                        "--add-opens=java.base/java.util.zip=ALL-UNNAMED"),
                List.of(options.users, options.devices, options.userBytes, options.connectionBytes));
        driver = MediaDriver.launch(AeronSetup.mediaDriver(servers.folderOf(nodes), AeronSession::idleStrategy)
                .termBufferSparseFile(true));
        aeron = Aeron.connect(new Aeron.Context().aeronDirectoryName(driver.aeronDirectoryName()));
        String endpoints = IntStream.range(0, nodes)
                .mapToObj(member -> member + "=" + AeronSetup.address(firstPort, member, Port.INGRESS))
                .collect(Collectors.joining(","));
        sessions = Stream.generate(() -> new AeronSession(aeron, endpoints, options.connectionBytes))
                .limit(SESSIONS)
                .toList();
    }

    private static ByteBuffer request(ClaimOperation operation, int itemBytes) {
        return ByteBuffer.allocate(AeronTables.HEAD + itemBytes)
                .order(ByteOrder.nativeOrder())
                .putLong(operation.ordinal());
    }

    @Override
    @SuppressWarnings("ByteBufferBackingArray") // The request is allocated here, with no offset.
    public void loadUsers(int count, IntFunction<byte[]> profile) {
        int userBytes = Names.USER_NAME_BYTES + options.userBytes;
        int batch = (AeronTables.MOST_MESSAGE_BYTES - AeronTables.HEAD) / userBytes;
        for (int first = 0; first < count; first += batch) {
            int end = Math.min(count, first + batch);
            ByteBuffer request = request(ClaimOperation.PUT_USERS, (end - first) * userBytes);
            IntStream.range(first, end)
                    .forEach(user ->
                            request.put(Names.name(user).getBytes(ISO_8859_1)).put(profile.apply(user)));
            sessions.getFirst().ask(request.array());
        }
    }

    @Override
    public void send(Claim claim) {
        sessions.get(claim.broker() % SESSIONS).send(claim);
    }

    @Override
    public long scanClients(BiConsumer<String, byte[]> each) {
        list(
                ClaimOperation.LIST_CLIENTS,
                Claims.CLIENT_ID_BYTES,
                options.connectionBytes,
                (key, value) -> each.accept(new String(key, ISO_8859_1), value));
        return Peer.EPOCH;
    }

    @Override
    public void scanConnections(long epoch, BiConsumer<byte[], String> each) {
        list(
                ClaimOperation.LIST_CONNECTIONS,
                Names.CONNECTION_ID_BYTES,
                Claims.CLIENT_ID_BYTES,
                (key, value) -> each.accept(key, new String(value, ISO_8859_1)));
    }

    private void list(ClaimOperation operation, int keyBytes, int valueBytes, BiConsumer<byte[], byte[]> each) {
        int next = 0;
        do {
            byte[] page = sessions.getFirst()
                    .ask(request(operation, Integer.BYTES).putInt(next).array());
            next = (int) ByteBuffer.wrap(page).order(ByteOrder.nativeOrder()).getLong();
            for (int at = AeronTables.HEAD; at < page.length; at += keyBytes + valueBytes) {
                each.accept(
                        Arrays.copyOfRange(page, at, at + keyBytes),
                        Arrays.copyOfRange(page, at + keyBytes, at + keyBytes + valueBytes));
            }
        } while (next != 0);
    }

    @Override
    public void close() {
        sessions.forEach(AeronSession::close);
        aeron.close();
        driver.close();
    }
}
