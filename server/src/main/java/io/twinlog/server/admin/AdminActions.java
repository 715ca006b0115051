package io.twinlog.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.cluster.AdminResult;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.EpochBound;
import io.twinlog.cluster.Seat;
import io.twinlog.node.AdminHandler;
import io.twinlog.node.Node;
import io.twinlog.node.replica.EngineStatus;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Version;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import io.twinlog.server.security.CredentialReader;
import io.twinlog.server.storage.RocksStore;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.state.BackupProgress;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.StoredTime;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The node's side of {@link Command.Admin}. {@link Operator} is the other. */
public final class AdminActions implements AdminHandler {
    static final String STATUS = "status";
    static final String LOCKS = "locks";
    static final String LEASES = "leases";
    static final String VERIFY = "verify";
    static final String TRUST = "verify-trusting";
    static final String OBEYS_CREDENTIALS = "credentials-obeyed";
    static final String CONFIRM_CLOCK = "clock-confirm";
    static final String DECLARE_LOST = "seats-lost";
    static final String PREVAIL = "seats-prevail";
    static final String CHANGE_SEATS = "seats-change";
    static final String EDIT_SEATS = "seats-edit";
    static final String REPORT_BACKUP = BackupSource.PREFIX + "report";
    static final String BACKUP_CLOCK = BackupSource.PREFIX + "clock";

    /** Lists are made on the loop, so they must be short. */
    private static final int LISTED = 1000;

    private static final int ARGUMENT_CHARS = 16 << 10;

    /** The first {@link #LISTED}, and how many there are. */
    public record Locks(long epoch, long total, List<EngineStatus.LockView> locks) {}

    public record Leases(long epoch, long total, List<EngineStatus.LeaseView> leases) {}

    /** @param storedTime in Base64; empty if no row can expire */
    public record DiskClock(long epoch, String storedTime) {}

    public record Obeyed(boolean obeyed) {}

    public record Confirmed(boolean confirmed) {}

    /** @param wallMillis by the lock manager's clock */
    public record Reported(long wallMillis) {}

    public record Ordered(long epoch, String message) {}

    private final Node node;
    private final Supplier<NodeStatus> status;
    private final Executor loop;
    private final @Nullable BackupSource backups;
    private final @Nullable CredentialReader credentials;

    /**
     * @param tables null on a read replica, which serves no backups
     * @param credentials null on a node that asks for none
     */
    public AdminActions(
            Node node,
            Supplier<NodeStatus> status,
            Executor loop,
            @Nullable RocksStore tables,
            @Nullable CredentialReader credentials) {
        this.credentials = credentials;
        this.node = node;
        this.status = status;
        this.loop = loop;
        backups = tables == null
                ? null
                : new BackupSource(
                        tables,
                        node.cluster()::status,
                        node.cluster()::isReadyButForWrites,
                        node.integrity()::diskDoubt,
                        this::confirmDiskIndex,
                        () -> node.engine().memory().expiryClock().notedMillis(),
                        node.cluster()::featureLevel);
    }

    private void confirmDiskIndex(LongConsumer done) {
        MemoryState memory = node.engine().memory();
        node.engine()
                .whenCurrent(
                        memory,
                        () -> done.accept(
                                node.disk().entryCovering(memory.committed().publishedDiskIndex())));
    }

    @Override
    public void onClosed(ClientConnection connection) {
        if (backups != null) {
            backups.onClosed(connection);
        }
    }

    @Override
    public boolean isReport(Command.Admin command) {
        return List.of(STATUS, LOCKS, LEASES).contains(command.action());
    }

    @Override
    public void handle(ClientConnection connection, long sequence, Command.Admin command) {
        Failure.checkLimit(command.argument().length(), ARGUMENT_CHARS, "characters in an operator's request");
        if (backups != null
                && command.action().startsWith(BackupSource.PREFIX)
                && !List.of(REPORT_BACKUP, BACKUP_CLOCK).contains(command.action())) {
            if (!node.disk().site(node.cluster().clusterId()).phase().isWhole()) {
                throw ErrorCode.UNAVAILABLE.failure("this standby is still copying the primary's tables");
            }
            backups.handle(connection, sequence, command);
            return;
        }
        Consumer<Json.Output> answer = result -> send(connection, sequence, result);
        Consumer<AdminResult> ordered = result -> {
            if (result.done()) {
                answer.accept(Records.json(new Ordered(epoch(), result.message())));
            } else {
                ErrorCode code = result.underWay() ? ErrorCode.UNKNOWN_OUTCOME : ErrorCode.UNAVAILABLE;
                connection.send(new Reply.Failed(sequence, epoch(), code, result.message()));
            }
        };
        switch (command.action()) {
            case STATUS ->
                answer.accept(Records.json(
                        backups == null
                                ? status.get()
                                : status.get().withLevelAtMost(backups.highestLevelFor(connection))));
            case LOCKS ->
                answer.accept(Records.json(new Locks(
                        epoch(),
                        asLockManager().locks(),
                        node.engine().inspect().locks(LISTED))));
            case LEASES ->
                answer.accept(Records.json(new Leases(
                        epoch(),
                        asLockManager().leases(),
                        node.engine().inspect().leases(LISTED))));
            case OBEYS_CREDENTIALS -> {
                Input change = Json.parse(command.argument());
                Version version = change.field("version").checkText(Version::parse);
                boolean obeyed = credentials == null
                        || credentials.obey(change.field("name").text(), version);
                boolean isMeant = change.optional("address", meant -> node.isAt(meant.text()), true);
                answer.accept(Records.json(new Obeyed(obeyed && isMeant)));
            }
            case BACKUP_CLOCK -> {
                StoredTime time = node.disk().time();
                byte[] stored =
                        time == null ? new byte[0] : time.write(new ByteSink()).toByteArray();
                answer.accept(Records.json(
                        new DiskClock(node.disk().epoch(), Base64.getEncoder().encodeToString(stored))));
            }
            case REPORT_BACKUP -> {
                if (!node.engine().reportBackup(readProgress(Json.parse(command.argument()), connection.principal()))) {
                    throw ErrorCode.UNAVAILABLE.failure("this node is not the lock manager");
                }
                answer.accept(Records.json(new Reported(System.currentTimeMillis())));
            }
            case VERIFY -> node.integrity().verify(report -> answer.accept(Records.json(report)));
            case TRUST ->
                node.integrity()
                        .verifyTrusting(
                                Json.parse(command.argument())
                                        .allowOnly(List.of("seat"))
                                        .field("seat")
                                        .text(),
                                report -> answer.accept(Records.json(report)));
            case CONFIRM_CLOCK -> {
                var _ = asLockManager();
                answer.accept(Records.json(new Confirmed(node.engine().inspect().confirmClock())));
            }
            case DECLARE_LOST -> {
                Input order = Json.parse(command.argument()).allowOnly(List.of("seats", "epochAbove"));
                long epochAbove = order.optional("epochAbove", AdminActions::readEpochBound, 0L);
                node.cluster()
                        .seatCommands()
                        .declareLost(order.field("seats").list(this::knownSeat), epochAbove, ordered);
            }
            case PREVAIL -> ordered.accept(node.cluster().seatCommands().prevail());
            case CHANGE_SEATS -> node.cluster().seatCommands().changeSeats(readSeats(seats(command)), ordered);
            case EDIT_SEATS -> {
                Input edit = Json.parse(command.argument()).allowOnly(List.of("from", "gone", "seats", "staying"));
                var _ = edit.field("gone").list(this::formerSeat);
                node.cluster()
                        .seatCommands()
                        .changeSeats(
                                edit.field("from").list(Input::text),
                                readSeats(edit.field("seats")),
                                edit.optional("staying", names -> names.list(Input::text), List.of()),
                                ordered);
            }
            default -> throw ErrorCode.BAD_REQUEST.failure("there is no action " + Failure.quote(command.action()));
        }
    }

    /** The JSON is made off the loop: the first of each kind takes Jackson longer than an election timeout allows. */
    private void send(ClientConnection connection, long sequence, Json.Output result) {
        long epoch = epoch();
        var _ = CompletableFuture.supplyAsync(() -> Json.text(result).getBytes(UTF_8))
                .thenAcceptAsync(json -> connection.send(new Reply.Done(sequence, epoch, 0, json)), loop);
    }

    /** It gives ages, so that the sender's clock need not agree with the cluster's. */
    private BackupProgress readProgress(Input report, String credential) {
        long now = System.currentTimeMillis();
        long follower = BackupProgress.idOf(
                credential, report.optional("follower", id -> id.integer(Long.MIN_VALUE, Long.MAX_VALUE), 0L));
        return new BackupProgress(
                Map.of(
                        follower,
                        report.optional("followed", version -> version.checkText(Version::parse), Version.ZERO)),
                report.optional("fullAgeMs", age -> now - age.integer(0, now), 0L),
                report.optional("continuousAgeMs", age -> now - age.integer(0, now), 0L));
    }

    public static long readEpochBound(Input bound) {
        try {
            return EpochBound.checked(bound.integer(1, Long.MAX_VALUE));
        } catch (IllegalArgumentException e) {
            throw bound.bad(String.valueOf(e.getMessage()));
        }
    }

    private long epoch() {
        return node.engine().epoch();
    }

    private EngineStatus asLockManager() {
        EngineStatus status = node.engine().status();
        if (!status.isLockManager()) {
            throw ErrorCode.UNAVAILABLE.failure("only the lock manager knows this, and this node is not it");
        }
        return status;
    }

    private static Input seats(Command.Admin command) {
        return Json.parse(command.argument()).allowOnly(List.of("seats")).field("seats");
    }

    /** A node that has rebooted may wait for a seat that was removed, if its settings still list it. */
    private String knownSeat(Input name) {
        ClusterStatus status = node.cluster().status();
        if (status.seats().stream().noneMatch(seat -> seat.name().equals(name.text()))
                && !status.awaitedSeats().contains(name.text())) {
            throw name.bad("there is no seat " + Failure.quote(name.text()));
        }
        return name.text();
    }

    private String formerSeat(Input name) {
        if (!node.cluster().wasSeat(name.text())) {
            throw ErrorCode.BAD_REQUEST.failure("there is no seat " + Failure.quote(name.text()));
        }
        return name.text();
    }

    private static List<Seat> readSeats(Input seats) {
        try {
            return Seat.checkedList(seats.list(seat -> new Seat(
                    seat.allowOnly(List.of("name", "address")).field("name").text(),
                    seat.field("address").text())));
        } catch (IllegalArgumentException e) {
            throw seats.bad(String.valueOf(e.getMessage()));
        }
    }
}
