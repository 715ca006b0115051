package io.twinlog.agent;

import io.twinlog.broker.SessionAudit;
import io.twinlog.server.json.Json;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves an adapter's requests about sessions that have no connection, and runs its {@link SessionAudit} from its first request
 * {@code stored} until its socket closes.
 */
final class StoredSessions implements AutoCloseable {
    /** No broker waits this long for the answer. */
    private static final long SEARCH_SECONDS = 60;

    private final SessionAudit audit;
    private final Consumer<Json.Output> events;
    private final Map<String, CompletableFuture<Messages.Audited>> questions = new ConcurrentHashMap<>();
    private final Map<String, CompletableFuture<Messages.Audited>> searches = new ConcurrentHashMap<>();
    private final Thread audits;

    /** Gives whether no page has failed since the last complete list. */
    private CompletableFuture<Boolean> isWhole = CompletableFuture.completedFuture(true);

    private Runnable stopFollowingMoves = () -> {};
    private Runnable stopFinding = () -> {};

    /** @param events tells the adapter something, from any thread */
    StoredSessions(SessionAudit audit, Consumer<Json.Output> events) {
        this.audit = audit;
        this.events = events;
        this.audits = Thread.ofVirtual().unstarted(() -> audit.repeat(() -> audit.check(this::stampOf)));
    }

    CompletableFuture<Json.Output> serve(Messages.OnSessions call) {
        return switch (call) {
            case Messages.Stored page ->
                list(page).thenApply(isComplete -> json -> json.writeBooleanField("complete", isComplete));
            case Messages.Stamp(var clients, var others) ->
                audit.stampsForAsync(clients, others)
                        .thenApply(stamps -> json -> Answers.writeList(
                                "stamps", clients.stream().map(stamps::get).toList(), json));
            case Messages.AskFate(String client, String stamp, var others) ->
                audit.fateOf(client, stamp, others)
                        .thenApply(fate -> json -> json.writeStringField("fate", Json.label(fate)));
            case Messages.Audited answer -> {
                Objects.requireNonNullElseGet(
                                (answer.isFound() ? searches : questions).remove(answer.client()),
                                CompletableFuture<Messages.Audited>::new)
                        .complete(answer);
                yield CompletableFuture.completedFuture(json -> {});
            }
        };
    }

    /** Pages are listed in their order. It gives whether the list is now complete. */
    private CompletableFuture<Boolean> list(Messages.Stored page) {
        if (page.wantsMoves()) {
            stopFollowingMoves.run();
            stopFollowingMoves = audit.followMoves(
                    page.otherBrokers(), client -> events.accept(Answers.aboutSession("moved", client)));
        }
        if (page.finds()) {
            stopFinding = audit.findWith(this::find);
        }
        if (audits.getState() == Thread.State.NEW) {
            audits.start();
        }
        CompletableFuture<Boolean> listed = isWhole.thenCompose(wasWhole -> audit.listAsync(
                        page.clients(), page.isComplete() && wasWhole, page.stamps()::get, page.otherBrokers())
                .thenApply(done -> wasWhole));
        isWhole = listed.handle((wasWhole, error) -> error == null && (wasWhole || page.isComplete()));
        return listed.thenApply(wasWhole -> wasWhole && page.isComplete());
    }

    private CompletableFuture<Optional<String>> find(String clientId) {
        CompletableFuture<Messages.Audited> answer = searches.computeIfAbsent(
                clientId, _ -> new CompletableFuture<Messages.Audited>().orTimeout(SEARCH_SECONDS, TimeUnit.SECONDS));
        events.accept(Answers.aboutSession("find", clientId));
        return answer.whenComplete((_, _) -> searches.remove(clientId, answer))
                .thenApply(found -> found.isStored() ? Optional.of(found.stamp()) : Optional.empty());
    }

    private @Nullable String stampOf(String clientId, boolean isPlain) {
        CompletableFuture<Messages.Audited> answer = new CompletableFuture<>();
        questions.put(clientId, answer);
        events.accept(Answers.audit(clientId, isPlain));
        try {
            return answer.get().isStored() ? answer.get().stamp() : null;
        } catch (InterruptedException | ExecutionException socketHasClosed) {
            Thread.currentThread().interrupt();
            return "";
        }
    }

    @Override
    public void close() {
        audits.interrupt();
        stopFinding.run();
        stopFollowingMoves.run();
    }
}
