package io.twinlog.bench.wave;

import io.twinlog.bench.load.Words;
import io.twinlog.bench.wave.DeviceCall.Kind;

/** One attempt of a {@link DeviceCall}: all that its arguments and the reading of its result need. */
record DeviceOrder(
        Kind kind, int device, int generation, long connection, Tenancy tenancy, int user, int fillerBytes, int topic) {
    private static final Kind[] KINDS = Kind.values();

    void pack(Words to) {
        to.put(pair(kind.ordinal(), topic))
                .put(pair(device, generation))
                .put(connection)
                .put(pair(user, fillerBytes))
                .put(tenancy.id);
    }

    static DeviceOrder unpack(Words from, Tenancies tenancies) {
        long kindAndTopic = from.next();
        long deviceAndGeneration = from.next();
        long connection = from.next();
        long userAndFiller = from.next();
        return new DeviceOrder(
                KINDS[first(kindAndTopic)],
                first(deviceAndGeneration),
                (int) deviceAndGeneration,
                connection,
                tenancies.get(from.nextInt()),
                first(userAndFiller),
                (int) userAndFiller,
                (int) kindAndTopic);
    }

    private static long pair(int first, int second) {
        return (long) first << Integer.SIZE | Integer.toUnsignedLong(second);
    }

    private static int first(long pair) {
        return (int) (pair >> Integer.SIZE);
    }
}
