package io.twinlog.faults.recorders;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.checker.features.Connection;
import io.twinlog.checker.features.Connection.Login;
import io.twinlog.checker.features.SessionChecker.Visit;
import io.twinlog.checker.features.Span;
import java.io.IOException;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** A broker without a network: it keeps its devices' connections by the agent's protocol, and records what becomes of each. */
final class Adapter {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final JsonNode NO_ANSWER = JSON.valueToTree(Map.of("error", Map.of("code", Connection.UNAVAILABLE)));

    /** @param number its place among the connections */
    private record Device(int number, String ticket) {}

    private final String broker;
    private final LongSupplier clock;
    private final List<Connection> connections = new ArrayList<>();
    private final SessionStore sessions = new SessionStore();
    private final Map<String, Device> live = new HashMap<>();
    private final Map<Long, Consumer<JsonNode>> unanswered = new HashMap<>();
    private @Nullable SocketChannel socket;
    private CompletableFuture<Void> reading = CompletableFuture.allOf();
    private long requests;

    Adapter(String broker, LongSupplier clock) {
        this.broker = broker;
        this.clock = clock;
    }

    /** Connects to a new agent once the last has gone, and resumes every device. Returns false if none listens yet. */
    boolean attach(Path path) {
        reading.join();
        try {
            SocketChannel channel = SocketChannel.open(UnixDomainSocketAddress.of(path));
            synchronized (this) {
                socket = channel;
                reading = CompletableFuture.runAsync(
                        () -> read(channel), Thread.ofPlatform().name(broker).daemon()::start);
                List.copyOf(live.keySet()).forEach(id -> resume(id, channel));
            }
            return true;
        } catch (IOException notYet) {
            return false;
        }
    }

    synchronized List<Connection> connections() {
        return List.copyOf(connections);
    }

    synchronized List<Visit> visits() {
        return sessions.visits();
    }

    /** @param stay after which the device leaves by itself, or null if it never does */
    synchronized void admit(String client, Login login, SessionStore.Wish wish, @Nullable Duration stay) {
        if (socket == null) {
            return;
        }
        int number = connections.size();
        Connection asked = Connection.asked(broker, client, login, clock.getAsLong());
        connections.add(asked);
        Map<String, Object> request = new HashMap<>(Map.of("op", "admit", "client", client));
        request.putAll(Map.of("user", login.user(), "password", login.password()));
        request.putAll(Map.of("cleanStart", wish.cleanStart(), "keepSession", wish.keepSession()));
        ask(request, answer -> {
            boolean stale = answer.path("staleSession").asBoolean();
            BiConsumer<Boolean, Span> visit = sessions.visit(client, wish, stale);
            Consumer<Boolean> letIn = accepted ->
                    visit.accept(accepted, new Span(asked.admission().start(), clock.getAsLong()));
            if (answer.has("error")) {
                connections.set(number, asked.ended(refusal(answer), clock.getAsLong()));
                letIn.accept(false);
                return;
            }
            String id = answer.path("connection").asText();
            connections.set(number, asked.admitted(id, clock.getAsLong()));
            expect(
                    live.put(id, new Device(number, answer.path("ticket").asText())) == null,
                    "two connections are called " + id);
            if (stale) {
                confirmDiscarded(id, letIn);
            } else {
                letIn.accept(true);
            }
            if (stay != null) {
                after(stay, () -> drop(id, Connection.LEFT));
            }
        });
    }

    private void confirmDiscarded(String id, Consumer<Boolean> letIn) {
        ask(Map.of("op", "discarded", "connection", id), answer -> {
            if (answer.has("error")) {
                drop(id, Connection.LEFT);
            }
            letIn.accept(live.containsKey(id));
        });
    }

    private synchronized void resume(String id, SocketChannel channel) {
        Device device = live.get(id);
        if (device == null || !channel.equals(socket)) {
            return;
        }
        ask(Map.of("op", "resume", "ticket", device.ticket()), answer -> {
            if (!answer.has("error")) {
                keepTicket(id, answer);
            } else if (refusal(answer).equals(Connection.UNAVAILABLE)) {
                after(Duration.ofMillis(500), () -> resume(id, channel));
            } else {
                drop(id, refusal(answer));
            }
        });
    }

    private void keepTicket(String id, JsonNode message) {
        if (live.computeIfPresent(
                        id,
                        (_, device) -> new Device(
                                device.number(), message.path("ticket").asText()))
                == null) {
            release(id);
        }
    }

    private synchronized void drop(String id, String why) {
        Device device = live.remove(id);
        if (device != null) {
            connections.set(device.number(), connections.get(device.number()).ended(why, clock.getAsLong()));
            release(id);
        }
    }

    private void release(String id) {
        ask(Map.of("op", "release", "connection", id), _ -> {});
    }

    private static String refusal(JsonNode answer) {
        JsonNode error = answer.path("error");
        return error.path(error.hasNonNull("reason") ? "reason" : "code").asText();
    }

    private static void after(Duration delay, Runnable task) {
        CompletableFuture.delayedExecutor(delay.toMillis(), TimeUnit.MILLISECONDS, Thread::startVirtualThread)
                .execute(task);
    }

    private void ask(Map<String, Object> fields, Consumer<JsonNode> onAnswer) {
        if (socket == null) {
            return;
        }
        unanswered.put(++requests, onAnswer);
        ObjectNode request = JSON.valueToTree(fields);
        try {
            socket.write(StandardCharsets.UTF_8.encode(request.put("id", requests) + "\n"));
        } catch (IOException agentHasGone) {
            // The reader finds that too, and ends the request.
        }
    }

    private void read(SocketChannel channel) {
        try (MappingIterator<JsonNode> messages =
                JSON.readerFor(JsonNode.class).readValues(Channels.newInputStream(channel))) {
            while (messages.hasNextValue()) {
                hear(messages.nextValue());
            }
        } catch (IOException agentHasGone) {
            // A kill may reset the socket, or cut a line short.
        } finally {
            detach();
        }
    }

    private synchronized void hear(JsonNode message) {
        String id = message.path("connection").asText();
        switch (message.path("event").asText()) {
            case "close" -> drop(id, message.path("why").asText());
            case "rights" -> keepTicket(id, message);
            default ->
                Objects.requireNonNull(unanswered.remove(message.path("id").asLong()), "an answer to no request")
                        .accept(message);
        }
    }

    private synchronized void detach() {
        socket = null;
        unanswered.values().forEach(onAnswer -> onAnswer.accept(NO_ANSWER));
        unanswered.clear();
    }
}
