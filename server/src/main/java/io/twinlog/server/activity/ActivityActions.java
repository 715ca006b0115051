package io.twinlog.server.activity;

import static io.twinlog.server.security.OwnActivity.REPORTS;
import static io.twinlog.server.security.OwnActivity.SLOW_CALLS;
import static io.twinlog.server.security.OwnActivity.TOP;

import io.twinlog.node.AdminHandler;
import io.twinlog.node.Node;
import io.twinlog.node.activity.Activity;
import io.twinlog.node.activity.ClientId;
import io.twinlog.node.activity.ConnectionView;
import io.twinlog.node.sessions.Worker;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.activity.ClientList.Client;
import io.twinlog.server.activity.ClientList.Protocol;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import io.twinlog.transactions.admission.ClientConnection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.Stream;

/** One node's side of {@link ActivityReports}. It passes any other action on. */
public final class ActivityActions implements AdminHandler {
    static final String CLOSE_CLIENT = "close-client";

    private static final int ARGUMENT_CHARS = 1 << 10;

    private static final int MOST_AT_ONCE = 16;

    public record Closed(boolean closed) {}

    private final Node node;
    private final Answering answering;
    private final HttpClients http;
    private final AdminHandler others;
    private final Activity activity;
    private final Semaphore places = new Semaphore(MOST_AT_ONCE);
    private final ReportRates rates = new ReportRates();

    public ActivityActions(Node node, Executor loop, HttpClients http, AdminHandler others) {
        this.node = node;
        this.answering = new Answering(node, loop);
        this.http = http;
        this.others = others;
        this.activity = node.activity();
    }

    @Override
    public void handle(ClientConnection connection, long sequence, Command.Admin command) {
        if (!REPORTS.contains(command.action()) && !command.action().equals(CLOSE_CLIENT)) {
            others.handle(connection, sequence, command);
            return;
        }
        Failure.checkLimit(command.argument().length(), ARGUMENT_CHARS, "characters in an operator's request");
        Input wish = Json.parse(command.argument());
        if (command.action().equals(CLOSE_CLIENT)) {
            answering.send(connection, sequence, close(wish.field("client").checkText(ClientId::parse)));
            return;
        }
        Viewer viewer = new Viewer(node.cluster().name(), connection, wish.optional("credential", Input::text, ""));
        int limit = Math.toIntExact(wish.optional("limit", most -> most.integer(1, SlowLog.MOST_LINES), 1L));
        long overMs = wish.optional("overMs", least -> least.integer(0, Long.MAX_VALUE), 0L);
        takePlace(connection);
        CompletableFuture<?> report = switch (command.action()) {
            case TOP -> CompletableFuture.supplyAsync(() -> Top.of(activity.recentSamples(), viewer));
            case SLOW_CALLS ->
                CompletableFuture.supplyAsync(() -> SlowLog.of(activity.slowCalls.all(), viewer, overMs, limit));
            default -> onWorkers(Worker::connections).thenApplyAsync(sessions -> clients(sessions, viewer, limit));
        };
        answering.send(connection, sequence, report.whenComplete((_, _) -> places.release()));
    }

    /** Half of the places are left to administrators. */
    private void takePlace(ClientConnection connection) {
        boolean isBarred = !connection.isAdmin()
                && (places.availablePermits() <= MOST_AT_ONCE / 2
                        || !rates.take(connection.principal(), System.nanoTime()));
        if (isBarred || !places.tryAcquire()) {
            throw ErrorCode.OVERLOADED.failure("this node is asked for too many reports of its activity");
        }
    }

    private ClientList clients(List<List<ConnectionView>> sessions, Viewer viewer, int limit) {
        return ClientList.of(
                Stream.concat(
                                shown(sessions.stream().flatMap(List::stream), Protocol.BINARY, viewer),
                                shown(http.views().stream(), Protocol.HTTP, viewer))
                        .toList(),
                limit);
    }

    private static Stream<Client> shown(Stream<ConnectionView> views, Protocol protocol, Viewer viewer) {
        return views.filter(view -> viewer.sees(view.origin())).map(view -> Client.of(view, protocol, viewer));
    }

    private CompletableFuture<Closed> close(ClientId id) {
        if (!id.node().equals(node.cluster().name())) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "this node is " + node.cluster().name() + ", not " + Failure.quote(id.node()));
        }
        return onWorkers(worker -> worker.close(id.connection()))
                .thenApply(found -> new Closed(found.contains(true) || http.close(id.connection())));
    }

    private <T> CompletableFuture<List<T>> onWorkers(Function<Worker, T> task) {
        List<CompletableFuture<T>> results = node.workers().stream()
                .map(worker -> CompletableFuture.supplyAsync(() -> task.apply(worker), worker::execute))
                .toList();
        return CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> results.stream().map(CompletableFuture::join).toList());
    }

    @Override
    public boolean isReport(Command.Admin command) {
        return REPORTS.contains(command.action()) || others.isReport(command);
    }

    @Override
    public void onClosed(ClientConnection connection) {
        others.onClosed(connection);
    }
}
