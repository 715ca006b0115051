package io.twinlog.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.server.security.Tokens;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * RabbitMQ's management interface. Its calls block.
 *
 * <p>RabbitMQ asks the agent who may use that interface, so the agent makes up an administrator that lives only in its own memory.
 */
final class RabbitMqManagement {
    /** @param isExclusive whether only its connection may change its bindings */
    record Queue(String vhost, String name, boolean isExclusive, boolean deletesItself) {
        /** Whether it outlasts its connection. */
        boolean isLasting() {
            return !isExclusive && !deletesItself;
        }
    }

    /**
     * @param id tells it from the other bindings of its exchange and queue
     * @param owner the user that it names, if it is a stamp
     */
    record Binding(
            String vhost,
            String exchange,
            String queue,
            String key,
            String id,
            @Nullable String owner) {}

    /** Every virtual host has it, and it takes a name of any length as an argument. */
    static final String EXCHANGE_OF_STAMPS = "amq.match";

    private static final String STAMP = "twinlog-owner";

    private static final ObjectReader JSON = new ObjectMapper().readerFor(JsonNode.class);
    private static final Duration PATIENCE = Duration.ofMinutes(1);
    private static final int MOST_CALLS_AT_ONCE = 32;
    private static final int NOT_FOUND = 404;

    /** The lists with statistics are five seconds behind. */
    private static final String CURRENT = "?disable_stats=true&columns=";

    private static final String OF_A_QUEUE = CURRENT + "vhost,name,auto_delete,exclusive";

    private final URI api;
    private final String user = "twinlog-agent-" + UUID.randomUUID();
    private final String password = Tokens.generate();
    private final Semaphore calls = new Semaphore(MOST_CALLS_AT_ONCE, true);
    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();

    RabbitMqManagement(URI api) {
        this.api = api;
    }

    boolean isOwnUser(String name) {
        return name.equals(user);
    }

    boolean isOwnPassword(byte[] given) {
        return MessageDigest.isEqual(given, password.getBytes(UTF_8));
    }

    /** In a path, these would mean something else. */
    static boolean canName(String user) {
        return !Set.of("", ".", "..").contains(user);
    }

    /** A user that has connections to a virtual host. */
    record Connected(String user, String vhost) {}

    /** Without the agent's own, which has a connection while it changes a binding. */
    Set<Connected> connected() {
        return list(
                        "connections" + CURRENT + "user,vhost",
                        row -> new Connected(
                                row.path("user").asText(), row.path("vhost").asText()))
                .stream()
                .filter(connected -> !isOwnUser(connected.user))
                .collect(Collectors.toSet());
    }

    Set<String> connectedUsers() {
        return connected().stream().map(Connected::user).collect(Collectors.toSet());
    }

    /** A single connection can be closed only once it has statistics, and only those have its client ID. */
    void closeConnectionsOf(String name) {
        delete("connections/username/" + escape(name));
    }

    List<Queue> queues() {
        return list("queues" + OF_A_QUEUE, RabbitMqManagement::queueIn);
    }

    boolean hasLastingQueue(String vhost, String name) {
        return call(
                "GET",
                "queues/" + escape(vhost) + "/" + escape(name) + OF_A_QUEUE,
                "",
                true,
                answer -> answer.statusCode() != NOT_FOUND
                        && queueIn(JSON.readTree(answer.body())).isLasting());
    }

    private static Queue queueIn(JsonNode row) {
        return new Queue(
                row.path("vhost").asText(),
                row.path("name").asText(),
                row.path("exclusive").asBoolean(),
                row.path("auto_delete").asBoolean());
    }

    List<Binding> bindingsOf(String vhost, String exchange) {
        return list(
                "exchanges/" + escape(vhost) + "/" + escape(exchange) + "/bindings/source",
                RabbitMqManagement::bindingIn);
    }

    List<Binding> bindingsOfQueue(String vhost, String queue) {
        return bindingsAt("queues/" + escape(vhost) + "/" + escape(queue) + "/bindings");
    }

    /** The first levels of the {@code $} topics that have been used. A mark binds an exchange to itself, and so routes nothing. */
    List<String> marksIn(String vhost) {
        return bindingsAt(pathOfMarks(vhost)).stream().map(Binding::key).toList();
    }

    void mark(String vhost, String level) {
        ObjectNode binding = JsonNodeFactory.instance.objectNode().put("routing_key", level);
        var _ = call("POST", pathOfMarks(vhost), binding.toString(), true, HttpResponse::statusCode);
    }

    private static String pathOfMarks(String vhost) {
        return "bindings/" + escape(vhost) + "/e/" + EXCHANGE_OF_STAMPS + "/e/" + EXCHANGE_OF_STAMPS;
    }

    /** None if the virtual host is missing. */
    private List<Binding> bindingsAt(String path) {
        return call(
                "GET",
                path,
                "",
                true,
                answer -> answer.statusCode() == NOT_FOUND ? List.of() : rowsIn(answer, RabbitMqManagement::bindingIn));
    }

    private static Binding bindingIn(JsonNode row) {
        String exchange = row.path("source").asText();
        return new Binding(
                row.path("vhost").asText(),
                exchange,
                row.path("destination").asText(),
                row.path("routing_key").asText(),
                row.path("properties_key").asText(),
                exchange.equals(EXCHANGE_OF_STAMPS)
                        ? row.path("arguments").path(STAMP).textValue()
                        : null);
    }

    void stamp(String vhost, String queue, String owner) {
        ObjectNode binding = JsonNodeFactory.instance.objectNode().put("routing_key", STAMP);
        binding.putObject("arguments").put(STAMP, owner);
        var _ = call(
                "POST",
                pathOfBindings(vhost, EXCHANGE_OF_STAMPS, queue),
                binding.toString(),
                true,
                HttpResponse::statusCode);
    }

    /** The ID is decoded twice. That lets the keys {@code .} and {@code ..} through, which in a path would mean something else. */
    void unbind(Binding binding) {
        delete(pathOfBindings(binding.vhost, binding.exchange, binding.queue) + "/"
                + escape(binding.id.replace(".", "%2E")));
    }

    private static String pathOfBindings(String vhost, String exchange, String queue) {
        return "bindings/" + escape(vhost) + "/e/" + escape(exchange) + "/q/" + escape(queue);
    }

    private <T> List<T> list(String path, Function<JsonNode, T> read) {
        return call("GET", path, "", false, answer -> rowsIn(answer, read));
    }

    private static <T> List<T> rowsIn(HttpResponse<byte[]> answer, Function<JsonNode, T> read) throws IOException {
        List<T> all = new ArrayList<>();
        MappingIterator<JsonNode> rows = JSON.readValues(answer.body());
        while (rows.hasNextValue()) {
            all.add(read.apply(rows.nextValue()));
        }
        return all;
    }

    private void delete(String path) {
        var _ = call("DELETE", path, "", true, HttpResponse::statusCode);
    }

    private interface Reader<T> {
        T read(HttpResponse<byte[]> answer) throws IOException;
    }

    private <T> T call(String method, String path, String body, boolean mayBeMissing, Reader<T> reader) {
        HttpRequest request = HttpRequest.newBuilder(api.resolve(path))
                .method(method, HttpRequest.BodyPublishers.ofString(body))
                .header("Content-Type", "application/json")
                .header(
                        "Authorization",
                        "Basic " + Base64.getEncoder().encodeToString((user + ":" + password).getBytes(UTF_8)))
                .header("X-Reason", "Twinlog: a right of this user has ended")
                .timeout(PATIENCE)
                .build();
        calls.acquireUninterruptibly();
        try {
            HttpResponse<byte[]> answer = http.send(request, HttpResponse.BodyHandlers.ofByteArray());
            if (answer.statusCode() / 100 != 2 && !(mayBeMissing && answer.statusCode() == NOT_FOUND)) {
                throw new IOException("status " + answer.statusCode() + " for " + method + " " + path);
            }
            return reader.read(answer);
        } catch (IOException failure) {
            throw new UncheckedIOException(
                    "RabbitMQ's management interface at " + api + " cannot be used: " + failure, failure);
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
            throw new CancellationException("the agent is stopping");
        } finally {
            calls.release();
        }
    }

    private static String escape(String segment) {
        return URLEncoder.encode(segment, UTF_8).replace("+", "%20").replace("*", "%2A");
    }
}
