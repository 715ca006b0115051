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
import java.util.Optional;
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
    private static final int BAD_REQUEST = 400;
    private static final int NOT_FOUND = 404;
    private static final int HAS_CRASHED = 500;

    /** RabbitMQ takes 8,000 in a request's first line. */
    private static final int MOST_PATH_CHARS = 7950;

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

    /** Without the agent's own, which has a connection while it changes a binding. See {@link RabbitMqVisitors}. */
    Set<Connected> connected() {
        return list(
                        "connections" + CURRENT + "user,vhost",
                        row -> new Connected(
                                row.path("user").asText(), row.path("vhost").asText()))
                .stream()
                .filter(connected -> !isOwnUser(connected.user))
                .collect(Collectors.toSet());
    }

    /** The names of a user's connections. This list is current on every release. */
    Set<String> connectionsOf(String name) {
        return Set.copyOf(list(
                "connections/username/" + escape(name), row -> row.path("name").asText()));
    }

    /**
     * @param device null unless it is known to speak MQTT
     * @param isBlank whether RabbitMQ says neither its protocol nor its client ID, as when its statistics are off
     */
    record Described(String name, Connected connected, RabbitMqLogins.@Nullable Device device, boolean isBlank) {}

    /** The connections that have statistics, or all if those are off. */
    List<Described> described() {
        return list("connections?columns=name,user,vhost,protocol,client_properties.client_id", row -> {
            String client = row.at("/client_properties/client_id").textValue();
            String protocol = row.path("protocol").textValue();
            String itsUser = row.path("user").asText();
            return new Described(
                    row.path("name").asText(),
                    new Connected(itsUser, row.path("vhost").asText()),
                    client == null || (protocol != null && !protocol.contains("MQTT"))
                            ? null
                            : new RabbitMqLogins.Device(itsUser, client),
                    client == null && protocol == null);
        });
    }

    void closeConnection(String name) {
        delete("connections/" + escape(name) + "?disable_stats=true");
    }

    void closeConnectionsOf(String name) {
        delete("connections/username/" + escape(name));
    }

    /** Before Khepri, RabbitMQ shows no binding of such a node's queues. */
    boolean hasStoppedNode() {
        return list("nodes" + CURRENT + "running", row -> row.path("running").asBoolean())
                .contains(false);
    }

    /** A node counts as running before the virtual host has its queues and bindings back there. */
    boolean isRecovering(String vhost) {
        return call(
                "GET",
                "vhosts/" + escape(vhost) + CURRENT + "cluster_state",
                "",
                Set.of(NOT_FOUND),
                answer -> answer.statusCode() != NOT_FOUND
                        && JSON.readTree(answer.body())
                                .path("cluster_state")
                                .valueStream()
                                .anyMatch(state -> state.asText().equals("stopped")));
    }

    List<Queue> queues() {
        return list("queues" + OF_A_QUEUE, RabbitMqManagement::queueIn);
    }

    boolean hasLastingQueue(String vhost, String name) {
        return call(
                "GET",
                "queues/" + escape(vhost) + "/" + escape(name) + OF_A_QUEUE,
                "",
                Set.of(NOT_FOUND),
                answer -> answer.statusCode() != NOT_FOUND
                        && queueIn(JSON.readTree(answer.body())).isLasting());
    }

    /** Gives whether it is gone. It stays if it has a message or a consumer, or is of a kind that RabbitMQ cannot delete on those terms. */
    boolean deleteIfIdle(String vhost, String queue) {
        String path = "queues/" + escape(vhost) + "/" + escape(queue) + "?if-empty=true&if-unused=true";
        return call("DELETE", path, "", Set.of(BAD_REQUEST, HAS_CRASHED), HttpResponse::statusCode) / 100 == 2;
    }

    private static Queue queueIn(JsonNode row) {
        return new Queue(
                row.path("vhost").asText(),
                row.path("name").asText(),
                row.path("exclusive").asBoolean(),
                row.path("auto_delete").asBoolean());
    }

    /** Empty if RabbitMQ cannot write the list, as when one binding has both arguments and a tilde, or a key that is no text. */
    Optional<List<Binding>> bindingsOf(String vhost, String exchange) {
        return bindingsIfListable("exchanges/" + escape(vhost) + "/" + escape(exchange) + "/bindings/source");
    }

    /** The same, for one queue. */
    Optional<List<Binding>> bindingsOfQueue(String vhost, String queue) {
        return bindingsIfListable("queues/" + escape(vhost) + "/" + escape(queue) + "/bindings");
    }

    List<Binding> stampsOf(String vhost, String queue) {
        return bindingsAt(pathOfBindings(vhost, EXCHANGE_OF_STAMPS, queue));
    }

    /** The first levels of the {@code $} topics that have been used. A mark binds an exchange to itself, and so routes nothing. */
    List<String> marksIn(String vhost) {
        return bindingsAt(pathOfMarks(vhost)).stream().map(Binding::key).toList();
    }

    void mark(String vhost, String level) {
        ObjectNode binding = JsonNodeFactory.instance.objectNode().put("routing_key", level);
        var _ = call("POST", pathOfMarks(vhost), binding.toString(), Set.of(NOT_FOUND), HttpResponse::statusCode);
    }

    private static String pathOfMarks(String vhost) {
        return "bindings/" + escape(vhost) + "/e/" + EXCHANGE_OF_STAMPS + "/e/" + EXCHANGE_OF_STAMPS;
    }

    /** None if the virtual host is missing. */
    private List<Binding> bindingsAt(String path) {
        return call("GET", path, "", Set.of(NOT_FOUND), RabbitMqManagement::bindingsIn);
    }

    private Optional<List<Binding>> bindingsIfListable(String path) {
        return call(
                "GET",
                path,
                "",
                Set.of(NOT_FOUND, HAS_CRASHED),
                answer -> answer.statusCode() == HAS_CRASHED ? Optional.empty() : Optional.of(bindingsIn(answer)));
    }

    private static List<Binding> bindingsIn(HttpResponse<byte[]> answer) throws IOException {
        return answer.statusCode() == NOT_FOUND ? List.of() : rowsIn(answer, RabbitMqManagement::bindingIn);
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
                Set.of(NOT_FOUND),
                HttpResponse::statusCode);
    }

    /**
     * The ID is decoded twice. So its first letter can be escaped, without which {@code .}, {@code ..}, {@code null} and
     * {@code undefined} would mean something else.
     *
     * @return false if it is still there, as when its key is too long for a request
     */
    boolean unbind(Binding binding) {
        String bindings = pathOfBindings(binding.vhost, binding.exchange, binding.queue);
        String id = binding.id.matches("[.a-z].*")
                ? "%%%02X%s".formatted((int) binding.id.charAt(0), binding.id.substring(1))
                : binding.id;
        String path = bindings + "/" + escape(id);
        return (path.length() <= MOST_PATH_CHARS
                        && call("DELETE", path, "", Set.of(BAD_REQUEST, NOT_FOUND), HttpResponse::statusCode) / 100
                                == 2)
                || bindingsIfListable(bindings)
                        .filter(left -> !left.contains(binding))
                        .isPresent();
    }

    private static String pathOfBindings(String vhost, String exchange, String queue) {
        return "bindings/" + escape(vhost) + "/e/" + escape(exchange) + "/q/" + escape(queue);
    }

    private <T> List<T> list(String path, Function<JsonNode, T> read) {
        return call("GET", path, "", Set.of(), answer -> rowsIn(answer, read));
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
        var _ = call("DELETE", path, "", Set.of(NOT_FOUND), HttpResponse::statusCode);
    }

    private interface Reader<T> {
        T read(HttpResponse<byte[]> answer) throws IOException;
    }

    private <T> T call(String method, String path, String body, Set<Integer> expected, Reader<T> reader) {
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
            if (answer.statusCode() / 100 != 2 && !expected.contains(answer.statusCode())) {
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
