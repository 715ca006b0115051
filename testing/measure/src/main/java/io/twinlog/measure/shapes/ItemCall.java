package io.twinlog.measure.shapes;

import io.twinlog.bench.load.KeyedCall;
import io.twinlog.client.Result;
import io.twinlog.measure.shapes.Shape.Operation;
import io.twinlog.protocol.ErrorCode;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One operation on an item, whose number is the call's key, and what the store answered. */
final class ItemCall extends KeyedCall {
    static final int NO_COUNTER = -1;

    private final ItemTraffic traffic;
    private final int client;
    final Operation operation;

    /** That a put writes, or that a find looks for. */
    long revision;

    int child;
    int account;
    int counter = NO_COUNTER;

    /** The highest count that the lane had heard when it sent this. */
    long countFloor;

    @Nullable
    BiConsumer<ItemCall, Result> reader;

    /** The revision of the row that the call found. */
    long found;

    /** A bit for each child that it found; for a delete, their number. */
    long foundChildren;

    long foundCount;

    ItemCall(ItemTraffic traffic, int client, Operation operation, int item) {
        super(item);
        this.traffic = traffic;
        this.client = client;
        this.operation = operation;
    }

    @Override
    public int broker() {
        return client;
    }

    @Override
    protected boolean send() {
        traffic.send(this);
        return true;
    }

    @Override
    protected long prefetch() {
        return traffic.items.revision(key);
    }

    @Override
    protected void read(Result result) {
        Objects.requireNonNull(reader).accept(this, result);
    }

    @Override
    protected void check() {
        traffic.answered(this);
    }

    @Override
    protected void judge() {
        traffic.items.judge(this);
    }

    @Override
    protected boolean attemptFailed(ErrorCode code) {
        traffic.failed(this, code);
        return code.retryable();
    }

    @Override
    public String toString() {
        return Shape.words(operation) + " of item " + key;
    }
}
