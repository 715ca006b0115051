package io.twinlog.bench.claim;

import io.twinlog.bench.load.Call;
import io.twinlog.bench.load.Names;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import org.jspecify.annotations.Nullable;

/** One claim transaction. */
public final class Claim extends Call {
    /** The position to give for a store whose answers carry no version. */
    public static final long NO_POSITION = 0;

    private final ClaimTraffic traffic;
    private final int broker;
    final int user;
    final int device;
    final long number;
    Version floor = Version.ZERO;
    Version version = Version.ZERO;

    /** The number of the claim that this one displaced, {@link Chains#NOBODY}, or -1 for a record that none wrote. */
    long previous = Chains.NOBODY;

    private byte @Nullable [] oldRecord;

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
        return traffic.values.clientId(device);
    }

    /** Unlike that of any other claim. */
    public byte[] record() {
        return traffic.values.record(device, number);
    }

    /** One for each device: a claim deletes nothing, so IDs that were never reused would fill any store. */
    public byte[] connectionId() {
        return traffic.values.connectionId(device);
    }

    /** @param epoch one, for a store that has none */
    public void succeed(long epoch, long position, byte @Nullable [] displaced) {
        version = new Version(epoch, position);
        oldRecord = displaced;
        succeed();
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
        if (oldRecord != null) {
            previous = traffic.values.writerOf(oldRecord, device);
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
