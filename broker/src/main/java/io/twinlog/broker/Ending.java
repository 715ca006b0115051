package io.twinlog.broker;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A refusal or a disconnection of a device, as its broker remembers it.
 *
 * @param cause the {@linkplain Cause#label label}, which may be one of a later release
 * @param user the name that it gave
 * @param tenant null if it has none, or its login failed
 * @param age by the broker's steady clock
 */
public record Ending(
        Kind kind,
        String cause,
        String message,
        String user,
        @Nullable String tenant,
        @Nullable String address,
        Duration age) {
    public enum Kind {
        REFUSAL,
        DISCONNECTION
    }
}
