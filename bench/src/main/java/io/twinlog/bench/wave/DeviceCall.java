package io.twinlog.bench.wave;

import io.twinlog.bench.load.KeyedCall;
import io.twinlog.protocol.ErrorCode;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An admission, a release or a subscribe. */
final class DeviceCall extends KeyedCall {
    enum Kind {
        ADMIT,
        RELEASE,
        SUBSCRIBE
    }

    private final DeviceTraffic traffic;
    final Kind kind;
    final int device;
    int generation;
    long connection;
    int broker;
    Tenancy tenancy;
    int user;
    int fillerBytes;
    int topic;

    /** For a displaced device that comes back: a bit for each subscription to make again. */
    int topicsToRestore;

    private @Nullable Answer answer;

    DeviceCall(DeviceTraffic traffic, Kind kind, int device, Tenancy tenancy) {
        super(device);
        this.traffic = traffic;
        this.kind = kind;
        this.device = device;
        this.tenancy = tenancy;
    }

    DeviceOrder order() {
        return new DeviceOrder(kind, device, generation, connection, tenancy, user, fillerBytes, topic);
    }

    void take(Answer given) {
        answer = given;
    }

    void succeed(Answer given) {
        take(given);
        succeed();
    }

    Answer answer() {
        return Objects.requireNonNull(answer);
    }

    @Override
    public int broker() {
        return broker;
    }

    @Override
    protected boolean send() {
        return traffic.send(this);
    }

    @Override
    protected long prefetch() {
        return traffic.devices.owner(device) + (traffic.ledger.isBusy(device) ? 1 : 0);
    }

    @Override
    protected void judge() {
        traffic.ledger.judge(this);
    }

    @Override
    protected void check() {
        ranAt(answer().version().epoch(), answer().version().position(), answer().applied());
        traffic.answered(this);
    }

    @Override
    protected boolean attemptFailed(ErrorCode code) {
        return traffic.failed(this, code);
    }

    @Override
    public String toString() {
        return kind + " of device " + device + " by connection " + connection;
    }
}
