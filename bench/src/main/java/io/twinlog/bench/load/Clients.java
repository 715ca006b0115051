package io.twinlog.bench.load;

import io.twinlog.client.Callback;
import io.twinlog.client.Options;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A benchmark's clients of a Twinlog cluster: one for each broker, and one for loading and checking. */
public final class Clients implements AutoCloseable {
    /** Connects a client from where the broker of that number stands. */
    public interface Placement {
        Placement ANYWHERE = (client, _) -> client.connect();

        Twinlog connect(Options client, int broker);
    }

    private final Twinlog operator;
    private final List<Twinlog> brokers;

    /** The brokers' clients retry no refusal, because the lanes do that, and count them. */
    public Clients(Supplier<Options> cluster, LoadOptions options) {
        options.validate();
        Duration deadline = Duration.ofMillis(options.deadlineMs);
        operator = cluster.get().timeout(deadline).connect();
        brokers = IntStream.range(0, options.brokers)
                .mapToObj(broker -> options.placement.connect(
                        cluster.get().timeout(deadline).retryRefusals(false), broker))
                .toList();
    }

    public Twinlog operator() {
        return operator;
    }

    public Twinlog broker(int number) {
        return brokers.get(number);
    }

    /** The cluster's epoch, as the lock manager has it now. */
    public long epoch() {
        operator.tables().schema();
        return operator.epoch();
    }

    /** Every row of the table. Throws {@link TwinlogException.WrongEpoch} in any other epoch. */
    public void forEachRow(String table, long epoch, Consumer<Row> each) {
        operator.inEpoch(epoch)
                .reads()
                .list(Scan.of(table).limit(Limits.SCAN_ROWS))
                .forEach(each);
    }

    /** Fails the call, or gives its result to a reader that makes it succeed. */
    public static Callback answering(Call call, Consumer<Result> reader) {
        return (result, error) -> {
            if (result == null) {
                call.fail(failure(Objects.requireNonNull(error)));
                return;
            }
            try {
                reader.accept(result);
            } catch (RuntimeException e) {
                call.garbled(e);
            }
        };
    }

    public static Failure failure(Throwable error) {
        return TwinlogException.unwrap(error) instanceof TwinlogException known
                ? known.code().failure(known.detail())
                : ErrorCode.UNKNOWN_OUTCOME.failure(error.toString());
    }

    @Override
    public void close() {
        brokers.forEach(Twinlog::close);
        operator.close();
    }
}
