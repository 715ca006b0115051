package io.twinlog.bench.wave;

import io.twinlog.bench.load.Call;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An admission, a release or a subscribe. */
final class DeviceCall extends Call {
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

    // Kept by the ledger, for each attempt.
    long sentTurn;
    long answeredTurn;
    Version floor = Version.ZERO;
    boolean open;

    @Nullable
    DeviceCall nextSent;

    private @Nullable Answer answer;

    DeviceCall(DeviceTraffic traffic, Kind kind, int device, Tenancy tenancy) {
        this.traffic = traffic;
        this.kind = kind;
        this.device = device;
        this.tenancy = tenancy;
    }

    void succeed(Answer given) {
        answer = given;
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
    protected void check() {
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
