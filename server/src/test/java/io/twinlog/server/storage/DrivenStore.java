package io.twinlog.server.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** A real store, with the test's thread as its loop. */
final class DrivenStore implements AutoCloseable {
    final RocksStore store;
    final List<Store.Fault> faults = new ArrayList<>();

    private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();

    DrivenStore(Path data, StoreKind kind) {
        this(data, kind, () -> {});
    }

    /** @param afterWork runs on the store's own thread, each time that it has finished a piece of work */
    DrivenStore(Path data, StoreKind kind, Runnable afterWork) {
        Executor loop = task -> {
            afterWork.run();
            tasks.add(task);
        };
        store = new RocksStore(data, kind, 16 << 20, loop, (_, fault, _) -> faults.add(fault));
    }

    static byte[] bytes(String text) {
        return text.getBytes(UTF_8);
    }

    void runUntil(BooleanSupplier condition) {
        try {
            while (!condition.getAsBoolean()) {
                Runnable task = tasks.poll(30, TimeUnit.SECONDS);
                assertThat(task).as("the store's next callback").isNotNull();
                task.run();
            }
        } catch (InterruptedException e) {
            throw new AssertionError(e);
        }
    }

    <T> T await(Consumer<Consumer<T>> call) {
        List<T> result = new ArrayList<>();
        int earlierFaults = faults.size();
        call.accept(result::add);
        runUntil(() -> !result.isEmpty() || faults.size() > earlierFaults);
        assertThat(faults).hasSize(earlierFaults);
        return result.getFirst();
    }

    void awaitDone(Consumer<Runnable> call) {
        this.<Boolean>await(done -> call.accept(() -> done.accept(true)));
    }

    Store.Fault awaitFault() {
        runUntil(() -> !faults.isEmpty());
        return faults.getFirst();
    }

    void write(WriteBatch batch, boolean sync) {
        awaitDone(done -> store.write(batch, sync, done));
    }

    void put(String key, String value, boolean sync) {
        write(new WriteBatch().put(bytes(key), bytes(value)), sync);
    }

    Optional<String> get(String key) {
        return this.<List<Optional<byte[]>>>await(done -> store.get(List.of(bytes(key)), done))
                .getFirst()
                .map(value -> new String(value, UTF_8));
    }

    Store.Page scan(String from, String to, int maxRows, int maxBytes) {
        return await(done -> store.scan(bytes(from), bytes(to), maxRows, maxBytes, done));
    }

    List<byte[]> checkpointParts() {
        return partsOf(await(store::checkpoint));
    }

    List<byte[]> partsOf(Store.Checkpoint checkpoint) {
        List<byte[]> parts = new ArrayList<>();
        while (true) {
            byte[] part = await(done -> checkpoint.read(parts.size(), done));
            if (part.length == 0) {
                checkpoint.release();
                return parts;
            }
            parts.add(part);
        }
    }

    @Override
    public void close() throws IOException {
        store.close();
        tasks.forEach(Runnable::run);
    }
}
