package io.twinlog.cli;

import io.twinlog.cli.operate.CredentialsCommand;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.Seat;
import io.twinlog.launcher.Waiting;
import io.twinlog.launcher.command.EpochAboveOption;
import io.twinlog.launcher.command.Progress;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.admin.AdminActions;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "Change the seats of a live cluster, or declare some lost.",
        subcommands = {
            SeatsCommand.Add.class,
            SeatsCommand.Remove.class,
            SeatsCommand.Replace.class,
            SeatsCommand.Lost.class,
            SeatsCommand.Prevail.class
        })
final class SeatsCommand {
    private static final String SEAT = "NAME=HOST:PORT";
    private static final Duration EARLIER_CHANGE_LIMIT = Duration.ofSeconds(10);

    abstract static class Order extends ClientCommand {
        static AdminActions.Ordered await(CompletableFuture<AdminActions.Ordered> order) {
            try (Progress _ = new Progress(() -> "waiting for the cluster; 'twinlog status' shows each seat")) {
                return order.join();
            }
        }

        int report(AdminActions.Ordered done) {
            return report(Records.json(done), done.message());
        }

        int change(Twinlog db, List<String> leaving, List<String> joining) {
            Operator operator = new Operator(db);
            List<Seat> joiners = joining.isEmpty() ? List.of() : Seat.parseList(String.join(",", joining));
            NodeStatus status = settledStatus(operator, leaving.equals(Seat.names(joiners)));
            Map<String, Seat> seats = new LinkedHashMap<>();
            status.seats().forEach(seat -> seats.put(seat.name(), new Seat(seat.name(), seat.address())));

            List<String> gone =
                    leaving.stream().filter(name -> !seats.containsKey(name)).toList();
            leaving.forEach(seats::remove);
            List<String> staying = List.copyOf(seats.keySet());
            for (Seat seat : joiners) {
                if (seats.containsKey(seat.name()) && gone.size() < leaving.size()) {
                    throw ErrorCode.BAD_REQUEST.failure(
                            seat.name() + " has a seat already, so it cannot take another's place");
                }
                if (!seats.computeIfAbsent(seat.name(), _ -> seat).equals(seat)) {
                    throw ErrorCode.BAD_REQUEST.failure(
                            "the seat " + seat.name() + " exists at another address; 'seats replace' moves it");
                }
            }
            return report(await(operator.editSeats(status, gone, seats.values(), staying)));
        }

        /** @param isMove a cluster that waits for a seat has no lock manager until it knows where that seat has gone */
        private static NodeStatus settledStatus(Operator operator, boolean isMove) {
            Supplier<NodeStatus> ask = () -> operator.lockManagerStatus()
                    .exceptionallyCompose(none -> isMove ? operator.status() : CompletableFuture.failedFuture(none))
                    .join();
            AtomicReference<NodeStatus> status = new AtomicReference<>();
            if (!Waiting.until(
                    () -> status.updateAndGet(_ -> ask.get()).outgoingSeats().isEmpty(), EARLIER_CHANGE_LIMIT)) {
                throw ErrorCode.UNAVAILABLE.failure("the seats are still changing");
            }
            return Objects.requireNonNull(status.get());
        }
    }

    @Command(
            name = "add",
            description = "Add seats. Start their nodes first, with every seat, old and new, in --seats.")
    static final class Add extends Order {
        @Parameters(arity = "1..*", split = ",", paramLabel = SEAT)
        List<String> seats = List.of();

        @Override
        int run(Twinlog db) {
            return change(db, List.of(), seats);
        }
    }

    @Command(name = "remove", description = "Remove seats. Stop their nodes afterwards.")
    static final class Remove extends Order {
        @Parameters(arity = "1..*", split = ",", paramLabel = "NAME")
        List<String> names = List.of();

        @Override
        int run(Twinlog db) {
            return change(db, names, List.of());
        }
    }

    @Command(name = "replace", description = "Put a running node in the place of a seat, under its name or a new one.")
    static final class Replace extends Order {
        @Parameters(index = "0", paramLabel = "OLD")
        String old = "";

        @Parameters(index = "1", paramLabel = SEAT)
        String seat = "";

        @Override
        int run(Twinlog db) {
            return change(db, List.of(old), List.of(seat));
        }
    }

    @Command(
            name = "lost",
            description = {
                "Declare silent seats lost, so that the cluster stops waiting for them.",
                "If the memory group then has no majority, every memory table is emptied.",
                "If a waiting disk is an old copy, commits that only those seats hold are lost."
            })
    static final class Lost extends Order {
        @Mixin
        private EpochAboveOption epochAbove = new EpochAboveOption();

        @Parameters(arity = "1..*", split = ",", paramLabel = "NAME")
        List<String> names = List.of();

        @Option(
                names = "--confirm-credentials",
                description = "Then run 'credentials confirm', which needs the root token. If a waiting disk is an old"
                        + " copy, revoked tokens may work again.")
        boolean confirmCredentials;

        @Override
        int run(Twinlog db) throws InterruptedException {
            Map<String, Object> order = epochAbove.value() == 0
                    ? Map.of("seats", names)
                    : Map.of("seats", names, "epochAbove", epochAbove.value());
            AdminActions.Ordered done = await(new Operator(db).declareLost(Json.text(Records.json(order))));
            if (confirmCredentials) {
                new CredentialsCommand().confirm(options);
            }
            return report(done);
        }
    }

    @Command(
            name = "prevail",
            description = {
                "Keep the connected node's side of a fork, when the status asks for that choice.",
                "The other side's nodes exit, and keep their files. Its commits are no longer served."
            })
    static final class Prevail extends Order {
        @Override
        int run(Twinlog db) {
            if (options.addresses().size() != 1) {
                throw ErrorCode.BAD_REQUEST.failure("give --connect the address of one node, of the side to keep");
            }
            return report(await(new Operator(db.onNode(options.addresses().getFirst())).prevail()));
        }
    }
}
