package io.twinlog.bench.claim;

import io.twinlog.bench.load.Call;
import io.twinlog.bench.load.Names;
import io.twinlog.client.Callback;
import io.twinlog.client.Result;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One claim transaction. */
public final class Claim extends Call {
    /** The position to give for a store whose answers carry no version. */
    public static final long NO_POSITION = 0;

    /** Finds the displaced record in the result of a Twinlog program. */
    interface Reader {
        byte @Nullable [] oldRecordIn(Result result);
    }

    private final ClaimTraffic traffic;
    private final int broker;
    private final int user;
    final int device;
    final long number;
    Version floor = Version.ZERO;
    Version version = Version.ZERO;

    /** The number of the claim that this one displaced, {@link Chains#NOBODY}, or -1 for a record that none wrote. */
    long previous;

    private byte @Nullable [] oldRecord;
    private @Nullable Reader reader;

    Claim(ClaimTraffic traffic, int broker, int user, int device, long number) {
        this.traffic = traffic;
        this.broker = broker;
        this.user = user;
        this.device = device;
        this.number = number;
    }

    @Override
    public int broker() {
        return broker;
    }

    public String userName() {
        return Names.name(user);
    }

    public String clientId() {
        return traffic.names.clientId(device, 0);
    }

    /** Unlike that of any other claim. */
    public byte[] record() {
        return traffic.record(device, number);
    }

    /** One for each device: a claim deletes nothing, so IDs that were never reused would fill any store. */
    public byte[] connectionId() {
        return traffic.names.connectionId(device, device);
    }

    /** @param epoch one, for a store that has none */
    public void succeed(long epoch, long position, byte @Nullable [] displaced) {
        version = new Version(epoch, position);
        oldRecord = displaced;
        succeed();
    }

    Callback readBy(Reader given) {
        reader = given;
        return this;
    }

    @Override
    protected void read(Result result) {
        version = result.version();
        oldRecord = Objects.requireNonNull(reader).oldRecordIn(result);
    }

    @Override
    protected long prefetch() {
        return traffic.chains.prefetch(device) + version.position() + (oldRecord == null ? 0 : oldRecord.length);
    }

    @Override
    protected boolean send() {
        traffic.chains.sent(this);
        traffic.store.send(this);
        return true;
    }

    @Override
    protected void check() {
        previous = oldRecord == null ? Chains.NOBODY : traffic.names.connectionIn(oldRecord, device);
        if (oldRecord != null && !Arrays.equals(oldRecord, traffic.record(device, previous))) {
            previous = -1;
        }
        traffic.chains.answered(this);
    }

    @Override
    protected boolean attemptFailed(ErrorCode code) {
        traffic.chains.failed(this, code.outcome());
        return code.retryable();
    }

    @Override
    public String toString() {
        return "claim " + number + " of device " + device + " at version " + version;
    }
}
