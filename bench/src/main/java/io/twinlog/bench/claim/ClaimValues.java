package io.twinlog.bench.claim;

import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.Names;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** What claims write, and the way back from a record to the claim that wrote it. */
record ClaimValues(Names names, int recordBytes) {
    static ClaimValues of(LoadOptions options) {
        return new ClaimValues(
                new Names(options.seed, Claims.CLIENT_ID_BYTES, Claims.CLIENT_ID_BYTES), options.connectionBytes);
    }

    String clientId(int device) {
        return names.clientId(device, 0);
    }

    byte[] record(int device, long number) {
        return names.record(device, number, recordBytes);
    }

    byte[] connectionId(int device) {
        return names.connectionId(device, device);
    }

    /** The number of the claim that wrote it, {@link Chains#NOBODY} for no record, or -1 for one that none wrote. */
    long writerOf(byte @Nullable [] record, int device) {
        if (record == null) {
            return Chains.NOBODY;
        }
        long number = names.connectionIn(record, device);
        return Arrays.equals(record, record(device, number)) ? number : -1;
    }
}
