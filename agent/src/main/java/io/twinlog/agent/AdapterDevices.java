package io.twinlog.agent;

import io.twinlog.agent.AdapterLink.Reply;
import io.twinlog.broker.Broker;
import io.twinlog.broker.Connection;
import io.twinlog.broker.ConnectionListener;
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
    private final Map<String, Device> admissions = new HashMap<>();

    /** What waits for the key of the tickets. Devices must reach the broker in the order in which they came. */
    private final Queue<Waiting> keyless = new ArrayDeque<>();

    private record Waiting(Consumer<Tickets> begin, Reply reply) {}

    private long lastAdmission;

    AdapterDevices(AdapterLink link, Broker broker, TicketKey ticketKey, OpenConnections everyones) {
        this.link = link;
        this.broker = broker;
        this.ticketKey = ticketKey;
        this.everyones = everyones;
    }

    void admit(Request request, Duration waited, Reply reply) {
        long cameAt = System.nanoTime() - waited.toNanos();
        withDevice(
                false,
                reply,
                device -> device.answerWith(
                        broker.admit(request, Duration.ofNanos(System.nanoTime() - cameAt), device), reply));
    }

    void resume(String ticket, boolean sharesTopics, Reply reply) {
        withDevice(sharesTopics, reply, device -> device.resume(ticket, reply));
    }

    void check(Request request, Reply reply) {
        withDevice(true, reply, device -> device.check(request, reply));
    }

    void take(String admission, Duration waited, Reply reply) {
        // After a pause, its withdrawal may be among the lines that are being read.
        link.onThread(() -> {
            Device device = admissions.get(admission);
            if (device == null || device.hasAskedForId) {
                reply.fail(new CancellationException("this socket has no such admission that waits for its ID"));
            } else {
                device.take(admission, waited, reply);
            }
        });
    }

    /** Returns false if it is too late for that. The connection must then be released. */
    boolean withdraw(String admission) {
        Device device = admissions.remove(admission);
        if (device != null) {
            device.release(() -> {});
        }
        return device != null;
    }

    /** Empty unless this socket has been given the connection, and has not released it. */
    Optional<Connection> held(String connection) {
        return holderOf(connection).map(device -> device.connection);
    }

    void release(String connection, Reply reply) {
        reply.exempt();
        holderOf(connection)
                .ifPresentOrElse(
                        device -> device.release(() -> reply.send(json -> json.writeBooleanField("released", true))),
                        () -> reply.send(json -> json.writeBooleanField("released", false)));
    }

    void releaseAll() {
        admissions.clear();
        List.copyOf(devices).forEach(device -> device.release(() -> {}));
    }

    private Optional<Device> holderOf(String connection) {
        return everyones.holderOf(connection) instanceof Device device && device.isHeldBy(this)
                ? Optional.of(device)
                : Optional.empty();
    }

    /** The key comes first, so that nobody is displaced by a connection that then cannot have a ticket. */
    private void withDevice(boolean sharesTopics, Reply reply, Consumer<Device> action) {
        CompletableFuture<Tickets> tickets = ticketKey.tickets();
        Consumer<Tickets> begin = known -> {
            if (link.isOpen()) {
                action.accept(new Device(known, sharesTopics));
            }
        };
        if (tickets.state() == CompletableFuture.State.SUCCESS && keyless.isEmpty()) {
            begin.accept(tickets.resultNow());
        } else {
            keyless.add(new Waiting(begin, reply));
            link.when(
                    tickets,
                    known -> keyless.remove().begin.accept(known),
                    error -> keyless.remove().reply.refuse(error));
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

        private @Nullable Connection connection;
        private int indexInDevices = devices.size();
        private CompletableFuture<?> gone = DONE;
        private String connectionId = "";
        private boolean hasAskedForId;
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
            link.when(
                    checking.checked(),
                    _ -> {
                        String admission = Long.toString(++lastAdmission);
                        admissions.put(admission, this);
                        reply.sendWhenRead(Answers.checked(admission, checking, topicsOf(checking)), () -> {});
                    },
                    error -> refuse(reply, error));
        }

        void take(String admission, Duration waited, Reply reply) {
            Connection checked = Objects.requireNonNull(connection);
            hasAskedForId = true;
            checked.backdate(waited);
            link.when(
                    checked.takeId(),
                    _ -> {
                        admissions.remove(admission);
                        accept(checked, reply);
                    },
                    error -> {
                        admissions.remove(admission);
                        refuse(reply, error);
                    });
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
            link.when(call, opened -> accept(opened, reply), error -> refuse(reply, error));
        }

        private void accept(Connection accepted, Reply reply) {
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
            reply.sendWhenRead(
                    json -> {
                        Answers.admitted(broker.name(), accepted, standingOf(accepted))
                                .writeTo(json);
                        if (hasAskedForId) {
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

        boolean isHeldBy(AdapterDevices socket) {
            return connection != null && AdapterDevices.this.equals(socket);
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
