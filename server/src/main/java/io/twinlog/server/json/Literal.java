package io.twinlog.server.json;

import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Value;
import org.jspecify.annotations.Nullable;

/** A place in a JSON transaction that holds one of its arguments, and how it is read there. */
public record Literal(Input place, Kind kind) {
    /** @param type null where no column says what is wanted, and for a lease */
    public record Kind(@Nullable ColumnType type, boolean isLease) {
        static final Kind LEASE = new Kind(null, true);

        Value read(Input input) {
            return isLease ? input.checkText(LeaseId::parse).toValue() : ValueJson.read(input, type);
        }
    }
}
