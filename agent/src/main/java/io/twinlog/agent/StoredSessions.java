package io.twinlog.agent;

import io.twinlog.broker.SessionAudit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Runs the {@link SessionAudit} for one adapter, from its first request {@code stored} until its socket closes. */
final class StoredSessions implements AutoCloseable {
    private final SessionAudit audit;
    private final Consumer<String> ask;
    private final Map<String, CompletableFuture<Boolean>> questions = new ConcurrentHashMap<>();
    private final ExecutorService listings =
            Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
    private final Thread audits;
    /** Whether a page has failed since the last complete list. Belongs to the thread of the listings. */
    private boolean hasGap;

    /** @param ask asks the adapter whether it has a session for a client ID */
    StoredSessions(SessionAudit audit, Consumer<String> ask) {
        this.audit = audit;
        this.ask = ask;
        this.audits = Thread.ofVirtual().unstarted(() -> audit.repeat(() -> audit.forgetEnded(this::isStored)));
    }

    /** Pages are listed in their order. It gives whether the list is now complete. */
    CompletableFuture<Boolean> list(List<String> clientIds, boolean isLast) {
        if (audits.getState() == Thread.State.NEW) {
            audits.start();
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    boolean hadGap = hasGap;
                    hasGap = true;
                    audit.list(clientIds, isLast && !hadGap);
                    hasGap = hadGap && !isLast;
                    return isLast && !hadGap;
                },
                listings);
    }

    private boolean isStored(String clientId) {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        questions.put(clientId, answer);
        ask.accept(clientId);
        try {
            return answer.get();
        } catch (InterruptedException | ExecutionException socketHasClosed) {
            Thread.currentThread().interrupt();
            return true;
        }
    }

    void onAnswer(String clientId, boolean isStored) {
        CompletableFuture<Boolean> answer = questions.remove(clientId);
        if (answer != null) {
            answer.complete(isStored);
        }
    }

    @Override
    public void close() {
        audits.interrupt();
        listings.shutdownNow();
    }
}
