package io.twinlog.agent;

import io.twinlog.agent.AdapterLink.Reply;
import io.twinlog.broker.Broker;
import io.twinlog.broker.BrokerVersions;
import io.twinlog.broker.Cause;
import io.twinlog.broker.Connection;
import io.twinlog.broker.ConnectionListener;
import io.twinlog.broker.Connector;
import io.twinlog.broker.Handshake;
import io.twinlog.broker.Receipts;
import io.twinlog.broker.Request;
import io.twinlog.broker.Resumption;
import io.twinlog.server.json.Json;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The devices of one adapter's socket, each from its first request to its release. All on the agent's thread. */
final class AdapterDevices {
    private static final CompletableFuture<Boolean> DONE = CompletableFuture.completedFuture(true);

    private final AdapterLink link;
    private final Broker broker;
    private final TicketKey ticketKey;
    private final OpenConnections everyones;
    private final SharedTopics sharedTopics = new SharedTopics();
    private final List<Device> devices = new ArrayList<>();

    /** Those that were checked, until they have their IDs or are withdrawn. */
    private final Map<String, Device.Admission> admissions = new HashMap<>();

    /** What waits for the key of the tickets. Devices must reach the broker in the order in which they came. */
    private final Queue<Waiting> keyless = new ArrayDeque<>();

    private record Waiting(Consumer<Tickets> begin, Consumer<Throwable> refuse) {}

    private long lastAdmission;
    private int version = BrokerVersions.UNNAMED;

    /** Set once an adapter of an earlier version has had a device. */
    private @Nullable Runnable forgetOlder;

    AdapterDevices(AdapterLink link, Broker broker, TicketKey ticketKey, OpenConnections everyones) {
        this.link = link;
        this.broker = broker;
        this.ticketKey = ticketKey;
        this.everyones = everyones;
    }

    void setVersion(int ofAdapter) {
        version = ofAdapter;
    }

    void admit(Request request, Duration waited, Reply reply) {
        long cameAt = System.nanoTime() - waited.toNanos();
        withNewDevice(
                request,
                false,
                reply,
                device -> device.answerWith(
                        broker.admit(request, Duration.ofNanos(System.nanoTime() - cameAt), device), reply));
    }

    void resume(String ticket, boolean sharesTopics, Reply reply) {
        withDevice(sharesTopics, reply::refuse, device -> device.resume(ticket, reply));
    }

    void check(Request request, Reply reply) {
        withNewDevice(request, true, reply, device -> device.check(request, reply));
    }

    void take(String admission, Duration waited, Reply reply) {
        // After a pause, its withdrawal may be among the lines that are being read.
        link.onThread(() -> {
            Device.Admission checked = admissions.get(admission);
            if (checked == null || checked.vetted.isDone()) {
                reply.fail(new CancellationException("this socket has no such admission that waits for its ID"));
            } else {
                checked.take(waited, reply);
            }
        });
    }

    /** Returns false if it is too late for that. The connection must then be released. */
    boolean withdraw(String admission, Cause why) {
        Device.Admission checked = admissions.remove(admission);
        if (checked != null) {
            checked.withdraw(why);
        }
        return checked != null;
    }

    /** Empty unless this socket has been given the connection, and has not released it. */
    Optional<Connection> held(String connection) {
        return holderOf(connection).map(device -> device.connection);
    }

    /** The adapter has obeyed the verdict on the session of a connection that it {@linkplain #held holds}. */
    CompletableFuture<?> record(Connection held, List<String> sharing) {
        return holderOf(held.id())
                .map(device -> device.admission)
                .<CompletableFuture<?>>map(admission -> admission.onSettled(sharing))
                .orElseGet(() -> recordFor(held, sharing));
    }

    private static CompletableFuture<?> recordFor(Connection held, List<String> sharing) {
        return held.session().record(sharing);
    }

    /** From now on only the adapter knows which of them are open. If it dies, none is left. */
    String lendReceipts(String connection) {
        return holderOf(connection).map(Device::lendReceipts).orElse("");
    }

    /** @param receipts null if the adapter keeps none, or the device had left when it got them */
    void release(String connection, @Nullable String receipts, Cause why, Reply reply) {
        reply.exempt();
        holderOf(connection)
                .ifPresentOrElse(
                        device -> {
                            device.noteEnd(why);
                            Json.Output answer = device.takeBack(receipts)
                                    .map(flaw -> Answers.error("bad_request", null, flaw))
                                    .orElse(json -> json.writeBooleanField("released", true));
                            device.release(() -> reply.send(answer));
                        },
                        () -> reply.send(json -> json.writeBooleanField("released", false)));
    }

    void releaseAll() {
        Optional.ofNullable(forgetOlder).ifPresent(Runnable::run);
        admissions.clear();
        List.copyOf(devices).forEach(device -> {
            device.noteEnd(Cause.BROKER_STOPPED);
            device.release(() -> {});
        });
    }

    private Optional<Device> holderOf(String connection) {
        return everyones.holderOf(connection) instanceof Device device && device.isHeldBy(this)
                ? Optional.of(device)
                : Optional.empty();
    }

    /** An adapter that is too old keeps the devices that it has, so that their users' changes still reach them. */
    private void withNewDevice(Request request, boolean sharesTopics, Reply reply, Consumer<Device> action) {
        Consumer<Throwable> refuse = error -> {
            broker.endings().noteRefusal(request, null, error);
            reply.refuse(error);
        };
        withDevice(
                sharesTopics,
                refuse,
                device -> broker.versions()
                        .refusalOf("the adapter", version)
                        .ifPresentOrElse(
                                refusal -> device.release(() -> refuse.accept(refusal)), () -> action.accept(device)));
    }

    /** The key comes first, so that nobody is displaced by a connection that then cannot have a ticket. */
    private void withDevice(boolean sharesTopics, Consumer<Throwable> refuse, Consumer<Device> action) {
        CompletableFuture<Tickets> tickets = ticketKey.tickets();
        Consumer<Tickets> begin = known -> {
            if (link.isOpen()) {
                if (version < BrokerVersions.CURRENT && forgetOlder == null) {
                    forgetOlder = broker.noteOlderAdapter();
                }
                action.accept(new Device(known, sharesTopics));
            }
        };
        if (tickets.state() == CompletableFuture.State.SUCCESS && keyless.isEmpty()) {
            begin.accept(tickets.resultNow());
        } else {
            keyless.add(new Waiting(begin, refuse));
            link.when(
                    tickets,
                    known -> keyless.remove().begin.accept(known),
                    error -> keyless.remove().refuse.accept(error));
        }
    }

    private final class Device implements ConnectionListener, OpenConnections.Holder {
        private static final int RELEASED = -1;

        private final Tickets tickets;
        private final boolean sharesTopics;

        /** Completes on the agent's thread once the adapter has its answer, so that no event comes first. */
        private CompletableFuture<Boolean> answered = new CompletableFuture<>();

        /** The call that is to give it its connection. */
        private @Nullable CompletableFuture<Connection> opening;

        /** From its {@code check} until its session is recorded. */
        private @Nullable Admission admission;

        private @Nullable Connection connection;
        private int indexInDevices = devices.size();
        private CompletableFuture<?> gone = DONE;
        private String connectionId = "";
        private String lentReceipts = "";
        private boolean hasUntoldChange;
        private boolean isClosed;

        Device(Tickets tickets, boolean sharesTopics) {
            this.tickets = tickets;
            this.sharesTopics = sharesTopics;
            devices.add(this);
        }

        void check(Request request, Reply reply) {
            Connection checking = broker.connectKnownUser(request, this);
            connection = checking;
            admission = new Admission(reply, request.keepsSession());
            new Handshake(checking, admission, link::onThread).start();
        }

        /**
         * Stands for the adapter in the handshake. An answer asks the adapter for a step, and its next request says that it has done
         * that: {@code take} follows its own checks, and {@code record} the settling of the session.
         */
        private final class Admission implements Connector {
            private final String name = Long.toString(++lastAdmission);
            private final CompletableFuture<Boolean> vetted = new CompletableFuture<>();
            private final CompletableFuture<List<String>> settled = new CompletableFuture<>();
            private final CompletableFuture<Boolean> recorded = new CompletableFuture<>();

            /** What its {@code check} or {@code take} is still owed. */
            private @Nullable Reply owed;

            private final boolean keepsSession;
            private boolean hasId;

            Admission(Reply toCheck, boolean keepsSession) {
                this.keepsSession = keepsSession;
                owed = toCheck;
            }

            private Reply takeOwed() {
                Reply reply = Objects.requireNonNull(owed);
                owed = null;
                return reply;
            }

            @Override
            public CompletableFuture<?> vet(Connection checked) {
                admissions.put(name, this);
                takeOwed().sendWhenRead(Answers.checked(name, checked, topicsOf(checked)), () -> {});
                return vetted;
            }

            void take(Duration waited, Reply reply) {
                owed = reply;
                Objects.requireNonNull(connection).backdate(waited);
                vetted.complete(true);
            }

            void withdraw(Cause why) {
                noteEnd(why);
                release(() -> {});
            }

            @Override
            public CompletableFuture<?> settleSession(Connection taken) {
                admissions.remove(name);
                hasId = true;
                if (!keepsSession && !taken.session().hasHolders()) {
                    // The adapter need not send a record.
                    taken.noteAccepted();
                }
                handOver(taken, takeOwed());
                return settled;
            }

            CompletableFuture<?> onSettled(List<String> sharing) {
                settled.complete(sharing);
                return recorded;
            }

            @Override
            public CompletableFuture<?> recordSession(Connection taken) {
                return recordFor(taken, settled.resultNow());
            }

            @Override
            public void accept() {
                admission = null;
                recorded.complete(true);
            }

            /** Once the adapter has the connection, it is the one to release that. */
            @Override
            public void refuse(Throwable cause) {
                recorded.completeExceptionally(cause);
                if (!hasId) {
                    admissions.remove(name);
                    release(() -> {});
                }
                if (owed != null) {
                    takeOwed().refuse(cause);
                }
            }
        }

        void resume(String ticket, Reply reply) {
            Resumption earlier = tickets.redeem(ticket).orElse(null);
            if (earlier == null) {
                release(() -> {});
                reply.send(Answers.error(
                        "denied", "bad_ticket", "this broker's agent did not issue the ticket in this cluster"));
                return;
            }
            connectionId = earlier.standing().connection();
            gone = everyones.take(connectionId, this);
            if (!gone.isDone()) {
                reply.exempt();
            }
            link.when(
                    gone,
                    _ -> answerWith(
                            indexInDevices == RELEASED
                                    ? CompletableFuture.failedFuture(withdrawal())
                                    : broker.resume(earlier, this),
                            reply),
                    error -> refuse(reply, error));
        }

        void answerWith(CompletableFuture<Connection> call, Reply reply) {
            opening = call;
            link.when(call, opened -> handOver(opened, reply), error -> refuse(reply, error));
        }

        private void handOver(Connection accepted, Reply reply) {
            if (indexInDevices == RELEASED) {
                reply.refuse(withdrawal());
                return;
            }
            opening = null;
            connection = accepted;
            if (connectionId.isEmpty()) {
                connectionId = accepted.id();
                var _ = everyones.take(connectionId, this);
            }
            boolean awaitsRecord = admission != null;
            reply.sendWhenRead(
                    json -> {
                        Answers.admitted(broker.name(), accepted, standingOf(accepted))
                                .writeTo(json);
                        if (awaitsRecord) {
                            json.writeBooleanField(
                                    "hasSessions", accepted.session().hasHolders());
                        }
                    },
                    () -> {
                        answered.complete(true);
                        answered = DONE;
                    });
        }

        private static CancellationException withdrawal() {
            return new CancellationException("the connection was given up");
        }

        private void refuse(Reply reply, Throwable error) {
            release(() -> {});
            reply.refuse(error);
        }

        private Json.Output standingOf(Connection open) {
            return Answers.standing(open, tickets, topicsOf(open));
        }

        private Json.Output topicsOf(Connection open) {
            return sharesTopics
                    ? sharedTopics.of(open.login())
                    : json -> Answers.topics(open.login().computeRights()).writeTo(json);
        }

        String lendReceipts() {
            Receipts receipts = Objects.requireNonNull(connection).receipts();
            String open = receipts.text();
            if (!open.isEmpty()) {
                lentReceipts = open;
                receipts.replaceWith("");
            }
            return lentReceipts;
        }

        /** Gives what is wrong with the first that cannot be read. The others count all the same. */
        Optional<String> takeBack(@Nullable String given) {
            boolean areUnused = version > BrokerVersions.UNNAMED && !lentReceipts.isEmpty();
            return given == null && !areUnused
                    ? Optional.empty()
                    : Objects.requireNonNull(connection)
                            .receipts()
                            .replaceWithReadable(given == null ? lentReceipts : given);
        }

        boolean isHeldBy(AdapterDevices socket) {
            return connection != null && AdapterDevices.this.equals(socket);
        }

        void noteEnd(Cause why) {
            if (connection != null) {
                connection.noteEnd(why);
            }
        }

        /** @param onGone runs once Twinlog has forgotten the connection */
        void release(Runnable onGone) {
            if (indexInDevices != RELEASED) {
                Device last = devices.removeLast();
                if (indexInDevices < devices.size()) {
                    last.indexInDevices = indexInDevices;
                    devices.set(indexInDevices, last);
                }
                indexInDevices = RELEASED;
                if (connection != null) {
                    gone = everyones.release(CompletableFuture.completedFuture(connection));
                } else if (opening != null) {
                    gone = everyones.release(opening);
                }
                connection = null;
            }
            var _ = gone.thenRun(() -> link.onThread(() -> {
                everyones.forget(connectionId, this);
                onGone.run();
            }));
        }

        @Override
        public CompletableFuture<?> giveUp() {
            CompletableFuture<Boolean> givenUp = new CompletableFuture<>();
            if (connection != null) {
                connection.noteResumedElsewhere();
            }
            release(() -> givenUp.complete(true));
            return givenUp;
        }

        @Override
        public void onClose(Why why) {
            tell(open -> {
                isClosed = true;
                link.out.write(Answers.close(connectionId, open, why));
            });
        }

        /** However many changes come while the adapter is behind, it is told once, of the latest. */
        @Override
        public void onChanged() {
            tell(_ -> {
                if (!hasUntoldChange) {
                    hasUntoldChange = true;
                    link.out.tellWhenRead(() -> {
                        hasUntoldChange = false;
                        ifOpen(this::tellRights);
                    });
                }
            });
        }

        /** A user that was just revoked keeps its stored subscriptions. */
        private void tellRights(Connection open) {
            if (open.login().roles().isPresent()) {
                link.out.write(Answers.changed(standingOf(open)));
            }
        }

        private void tell(Consumer<Connection> event) {
            link.onThread(() -> {
                if (answered.isDone()) {
                    ifOpen(event);
                } else {
                    var _ = answered.thenRun(() -> ifOpen(event));
                }
            });
        }

        private void ifOpen(Consumer<Connection> event) {
            if (connection != null && !isClosed) {
                event.accept(connection);
            }
        }
    }
}
