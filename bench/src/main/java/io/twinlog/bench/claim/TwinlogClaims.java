package io.twinlog.bench.claim;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.BOOL;
import static io.twinlog.protocol.ColumnType.BYTES;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.bench.load.Call;
import io.twinlog.bench.load.Clients;
import io.twinlog.bench.load.Errand;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.Names;
import io.twinlog.bench.load.TableLoader;
import io.twinlog.bench.load.Words;
import io.twinlog.client.Arguments;
import io.twinlog.client.Callback;
import io.twinlog.client.Options;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Version;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The claim transaction on Twinlog: users on disk, and the other two tables in memory. */
public final class TwinlogClaims implements ClaimStore {
    private final Clients clients;
    private final int userBytes;
    private final TableDefinition users;
    private final TableDefinition owners;
    private final TableDefinition connections;
    private final RowStep claimStep;
    private final ClaimValues values;
    private final List<ClaimErrand> errands;
    private final Prepared program;

    public TwinlogClaims(Supplier<Options> cluster, LoadOptions options) {
        clients = new Clients(cluster, options);
        userBytes = options.userBytes;
        String prefix = Objects.requireNonNullElse(options.tablePrefix, "claim_");
        users = diskTable(prefix + "users")
                .key("name", STRING)
                .column("enabled", BOOL)
                .column("filler", BYTES)
                .build();
        owners = memoryTable(prefix + "clients")
                .key("id", STRING)
                .column("record", BYTES)
                .unordered()
                .build();
        connections = memoryTable(prefix + "connections")
                .key("id", BYTES)
                .column("client", STRING)
                .unordered()
                .build();

        Steps steps = new Steps();
        steps.get(users.name(), with("name", arg(0)))
                .expect(with("enabled", true))
                .quiet();
        claimStep = steps.put(owners.name(), with("id", arg(1)).and("record", arg(2)));
        steps.put(connections.name(), with("id", arg(3)).and("client", arg(1))).quiet();
        program = steps.prepare();
        values = ClaimValues.of(options);
        errands = IntStream.range(0, options.brokers)
                .mapToObj(broker -> new ClaimErrand(clients.broker(broker)))
                .toList();
    }

    @Override
    public void loadUsers(int count, IntFunction<byte[]> profile) {
        TableLoader loader = new TableLoader(clients.operator(), _ -> {});
        loader.createEmpty(List.of(users, owners, connections));
        loader.fill(
                users,
                0,
                count,
                userBytes,
                null,
                (row, user) -> row.add(Names.name(user)).add(true).add(profile.apply(user)));
    }

    @Override
    public void send(Claim claim) {
        Call.ship(claim, errands.get(claim.broker()));
    }

    @Override
    public long scanClients(BiConsumer<String, byte[]> each) {
        long epoch = clients.epoch();
        clients.forEachRow(owners.name(), epoch, row -> each.accept(row.getString("id"), row.getBytes("record")));
        return epoch;
    }

    @Override
    public void scanConnections(long epoch, BiConsumer<byte[], String> each) {
        clients.forEachRow(connections.name(), epoch, row -> each.accept(row.getBytes("id"), row.getString("client")));
    }

    @Override
    public void close() {
        clients.close();
    }

    private record Order(int user, int device, long number) {}

    private final class ClaimErrand implements Errand<Claim, Order> {
        private final Twinlog client;

        ClaimErrand(Twinlog client) {
            this.client = client;
        }

        @Override
        public Twinlog client() {
            return client;
        }

        @Override
        public void packOrder(Claim claim, Words to) {
            to.put(claim.user).put(claim.device).put(claim.number);
        }

        @Override
        public Order unpackOrder(Words from) {
            return new Order(from.nextInt(), from.nextInt(), from.next());
        }

        @Override
        public void run(Order order, Callback callback) {
            Arguments arguments = Call.reusedArguments()
                    .add(Names.name(order.user))
                    .add(values.clientId(order.device))
                    .add(values.record(order.device, order.number))
                    .add(values.connectionId(order.device));
            client.run(program, arguments, callback);
        }

        @Override
        public void packAnswer(Order order, Result result, Words to) {
            byte[] displaced =
                    result.row(claimStep).map(row -> row.getBytes("record")).orElse(null);
            to.put(result.epoch()).put(result.version().position()).put(values.writerOf(displaced, order.device));
        }

        @Override
        public void unpackAnswer(Words from, Claim claim) {
            claim.version = new Version(from.next(), from.next());
            claim.previous = from.next();
        }
    }
}
