package io.twinlog.server.activity;

import io.twinlog.node.activity.AuditQueue;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import io.twinlog.server.storage.Folders;
import io.twinlog.transactions.state.AuditNote;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's orders and refusals in its data folder until the audit trail has them, since the gravest come while nothing can commit.
 * Safe on any thread.
 */
public final class OrderFile implements AutoCloseable {
    /** A hidden file does not keep a folder from being empty. */
    public static final String NAME = ".audit-orders";

    private static final Logger LOG = LoggerFactory.getLogger(OrderFile.class);
    private static final int MOST_ORDERS = 100;

    /** They have room of their own, so that a flood keeps no order out. */
    private static final int MOST_REFUSALS = 900;

    /** No answer waits longer for a disk that hangs. */
    static final long PATIENCE_MILLIS = 1000;

    private final @Nullable Path file;
    private final List<AuditNote> orders = new ArrayList<>();
    private CompletableFuture<Boolean> lastWrite = CompletableFuture.completedFuture(false);
    private boolean isWriteQueued;
    private boolean isClosed;

    /** @param data null for a node that has no folder, and so keeps nothing */
    public OrderFile(@Nullable Path data) {
        file = data == null ? null : data.resolve(NAME);
        try {
            if (file != null && Folders.exists(file)) {
                orders.addAll(new ByteSource(Files.readAllBytes(file)).readList(AuditNote::read));
            }
        } catch (IOException | MalformedException unreadable) {
            LOG.warn("The audit trail may lack the orders in {}, which cannot be read", file, unreadable);
        }
    }

    synchronized List<AuditNote> orders() {
        return List.copyOf(orders);
    }

    /** Says whether it is on disk. It says no if that takes too long. */
    synchronized CompletableFuture<Boolean> keep(AuditNote order) {
        long alike = orders.stream()
                .filter(kept -> isRefusal(kept) == isRefusal(order))
                .count();
        if (isClosed || alike >= (isRefusal(order) ? MOST_REFUSALS : MOST_ORDERS)) {
            return CompletableFuture.completedFuture(false);
        }
        orders.add(order);
        return store();
    }

    private static boolean isRefusal(AuditNote note) {
        return !note.refusal().isEmpty() || note.action().equals(AuditQueue.MORE_REFUSALS);
    }

    synchronized void forget(AuditNote order) {
        if (orders.remove(order)) {
            var _ = store();
        }
    }

    private CompletableFuture<Boolean> store() {
        Path target = file;
        if (target != null && !isWriteQueued && !isClosed) {
            isWriteQueued = true;
            lastWrite = lastWrite.thenApplyAsync(
                    _ -> write(target), Thread.ofPlatform().name("orders").daemon()::start);
        }
        return lastWrite.copy().completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private synchronized List<AuditNote> takeForWrite() {
        isWriteQueued = false;
        return orders();
    }

    private boolean write(Path target) {
        List<AuditNote> all = takeForWrite();
        try {
            if (all.isEmpty()) {
                Files.deleteIfExists(target);
                Folders.sync(target.toAbsolutePath().resolveSibling(""));
            } else {
                Path draft = Files.write(
                        target.resolveSibling(NAME + ".new"),
                        new ByteSink().writeList(all, AuditNote::write).toByteArray());
                Folders.sync(draft);
                Folders.rename(draft, target);
            }
            return true;
        } catch (IOException refused) {
            LOG.warn("Cannot keep this node's orders in {}: {}", target, refused.toString());
            return false;
        }
    }

    /** Lets the last write end, so that none comes after the folder has been given up. */
    @Override
    public void close() {
        CompletableFuture<?> last;
        synchronized (this) {
            isClosed = true;
            last = store();
        }
        last.join();
    }
}
