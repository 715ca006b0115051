package io.twinlog.bench.wave;

/**
 * What the store holds for one device, unless its tenancy has lapsed.
 *
 * @param topics a bit for each subscription
 */
record DeviceState(long owner, Tenancy holder, int topics) {
    DeviceState {
        topics = owner == Devices.NOBODY ? 0 : topics;
    }

    /** What follows if a call is applied. */
    DeviceState after(DeviceCall.Kind kind, long connection, Tenancy tenancy, int topic) {
        return switch (kind) {
            case ADMIT -> new DeviceState(connection, tenancy, 0);
            case RELEASE -> new DeviceState(Devices.NOBODY, holder, 0);
            case SUBSCRIBE -> new DeviceState(owner, holder, topics | 1 << topic);
        };
    }

    boolean explains(DeviceCall call) {
        return isExact(call) || (holder.mayHaveLapsed() && fitsLapse(call));
    }

    /** Whether the user was rightly denied is for {@link Suspensions} to say. */
    private boolean isExact(DeviceCall call) {
        Answer answer = call.answer();
        if (!answer.applied()) {
            return call.kind == DeviceCall.Kind.ADMIT || call.connection != owner;
        }
        return switch (call.kind) {
            case ADMIT ->
                answer.previous() == owner
                        && (owner == Devices.NOBODY || answer.previousBroker() == holder.broker)
                        && (answer.subscriptions() == Integer.bitCount(topics)
                                || answer.subscriptions() == Answer.NOT_TOLD);
            case RELEASE -> call.connection == owner && answer.subscriptions() == Integer.bitCount(topics);
            case SUBSCRIBE -> call.connection == owner && answer.subscriptions() == (topics >> call.topic & 1);
        };
    }

    /** The rows of a lease that has ended go one by one, so any of them may be missing. */
    private boolean fitsLapse(DeviceCall call) {
        Answer answer = call.answer();
        return call.kind == DeviceCall.Kind.ADMIT
                ? answer.previous() == owner || answer.previous() == Devices.NOBODY
                : !answer.applied() || call.connection == owner;
    }

    @Override
    public String toString() {
        return "the owner was %d of broker %d, with subscriptions %s"
                .formatted(owner, holder.broker, Integer.toBinaryString(topics));
    }
}
