package io.twinlog.bench.wave;

import io.twinlog.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/** How devices' calls reach the store. Every call is tied to the epoch of its tenancy. */
interface Gateway {
    /** The current tenancy of this broker, or of another if it is dead. Null while it waits for a new one. */
    @Nullable
    Tenancy tenancy(int broker);

    void send(DeviceCall call);

    /** Hears every failure, since some mean that the tenancy is over. */
    void failed(Tenancy tenancy, ErrorCode code);

    /** A call that failed because its tenancy is over is tried again under the next. */
    static boolean mayRetry(ErrorCode code) {
        return code.retryable() || endsTenancy(code);
    }

    static boolean endsTenancy(ErrorCode code) {
        return code == ErrorCode.WRONG_EPOCH || code == ErrorCode.ERASED || code == ErrorCode.LEASE_ENDED;
    }
}
