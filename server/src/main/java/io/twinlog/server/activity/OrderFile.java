package io.twinlog.server.activity;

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
    private static final long PATIENCE_MILLIS = 1000;

    private final @Nullable Path file;
    private final List<AuditNote> orders = new ArrayList<>();
    private CompletableFuture<?> lastWrite = CompletableFuture.completedFuture(true);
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

    /** Completes once it is on disk, or that has failed or taken too long. */
    synchronized CompletableFuture<?> keep(AuditNote order) {
        boolean isRefusal = !order.refusal().isEmpty();
        long alike = orders.stream()
                .filter(kept -> kept.refusal().isEmpty() != isRefusal)
                .count();
        if (alike < (isRefusal ? MOST_REFUSALS : MOST_ORDERS)) {
            orders.add(order);
        }
        return store();
    }

    synchronized void forget(AuditNote order) {
        if (orders.remove(order)) {
            var _ = store();
        }
    }

    private CompletableFuture<?> store() {
        Path target = file;
        if (target != null && !isWriteQueued && !isClosed) {
            isWriteQueued = true;
            lastWrite = lastWrite.thenRunAsync(
                    () -> write(target), Thread.ofPlatform().name("orders").daemon()::start);
        }
        return lastWrite.thenApply(_ -> true).completeOnTimeout(false, PATIENCE_MILLIS, TimeUnit.MILLISECONDS);
    }

    private synchronized List<AuditNote> takeForWrite() {
        isWriteQueued = false;
        return orders();
    }

    private void write(Path target) {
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
        } catch (IOException refused) {
            LOG.warn("Cannot keep this node's orders in {}: {}", target, refused.toString());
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
