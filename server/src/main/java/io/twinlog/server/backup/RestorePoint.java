package io.twinlog.server.backup;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Version;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;

/** A restore stops before the first commit that is later than this version, or than this time. */
public record RestorePoint(Version version, long millis) {
    public static final RestorePoint LATEST = new RestorePoint(new Version(Long.MAX_VALUE, 0), Long.MAX_VALUE);

    public static RestorePoint of(Version version) {
        return new RestorePoint(version, LATEST.millis);
    }

    /** Takes a version, or a time in ISO 8601 with its offset. */
    public static RestorePoint parse(String text) {
        try {
            return text.contains("-")
                    ? new RestorePoint(
                            LATEST.version,
                            OffsetDateTime.parse(text).toInstant().toEpochMilli())
                    : of(Version.parse(text));
        } catch (DateTimeParseException | ArithmeticException | Failure neither) {
            throw new IllegalArgumentException(
                    Failure.quote(text)
                            + " is neither a version, such as 3.48211, nor a time with its zone, such as 2027-01-08T14:30:00Z",
                    neither);
        }
    }

    boolean isTime() {
        return millis != LATEST.millis;
    }

    @Override
    public String toString() {
        return isTime() ? Instant.ofEpochMilli(millis).toString() : "version " + version;
    }
}
