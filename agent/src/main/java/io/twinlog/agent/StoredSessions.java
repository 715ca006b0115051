package io.twinlog.agent;

import io.twinlog.broker.SessionAudit;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Runs the {@link SessionAudit} for one adapter, from its first request {@code stored} until its socket closes. */
final class StoredSessions implements AutoCloseable {
    private final SessionAudit audit;
    private final BiConsumer<String, Boolean> ask;
    private final Map<String, CompletableFuture<Messages.Audited>> questions = new ConcurrentHashMap<>();
    private final ExecutorService listings =
            Executors.newSingleThreadExecutor(Thread.ofVirtual().factory());
    private final Thread audits;
    /** Whether a page has failed since the last complete list. Belongs to the thread of the listings. */
    private boolean hasGap;

    /** An adapter of release 0.6 takes each session that it is asked about for an ended one, and erases what is left of it. */
    private volatile boolean auditsAll;

    /** @param ask asks the adapter whether it has a session for a client ID, and says whether that is a plain one */
    StoredSessions(SessionAudit audit, BiConsumer<String, Boolean> ask) {
        this.audit = audit;
        this.ask = ask;
        this.audits = Thread.ofVirtual().unstarted(() -> audit.repeat(() -> audit.check(this::stampOf)));
    }

    /** Pages are listed in their order. It gives whether the list is now complete. */
    CompletableFuture<Boolean> list(Messages.Stored page) {
        boolean isLast = page.isComplete();
        auditsAll = page.auditsAll();
        if (audits.getState() == Thread.State.NEW) {
            audits.start();
        }
        return CompletableFuture.supplyAsync(
                () -> {
                    boolean hadGap = hasGap;
                    hasGap = true;
                    audit.list(page.clients(), isLast && !hadGap, page.stamps()::get);
                    hasGap = hadGap && !isLast;
                    return isLast && !hadGap;
                },
                listings);
    }

    private @Nullable String stampOf(String clientId, boolean isPlain) {
        if (isPlain && !auditsAll) {
            return "";
        }
        CompletableFuture<Messages.Audited> answer = new CompletableFuture<>();
        questions.put(clientId, answer);
        ask.accept(clientId, isPlain);
        try {
            return answer.get().isStored() ? answer.get().stamp() : null;
        } catch (InterruptedException | ExecutionException socketHasClosed) {
            Thread.currentThread().interrupt();
            return "";
        }
    }

    void onAnswer(Messages.Audited audited) {
        CompletableFuture<Messages.Audited> answer = questions.remove(audited.client());
        if (answer != null) {
            answer.complete(audited);
        }
    }

    @Override
    public void close() {
        audits.interrupt();
        listings.shutdownNow();
    }
}
