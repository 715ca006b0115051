package io.twinlog.server.json;

import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.util.Optional;

/**
 * An error for a caller, whether this side or the cluster found it.
 *
 * @param epoch zero if no node answered
 */
public record Problem(long epoch, ErrorCode code, String message) {
    /** Empty if the error is not an answer but a bug. */
    public static Optional<Problem> of(Throwable error) {
        return switch (TwinlogException.unwrap(error)) {
            case TwinlogException answer -> Optional.of(new Problem(answer.epoch(), answer.code(), answer.detail()));
            case Failure failure -> Optional.of(new Problem(0, failure.code(), failure.getMessage()));
            default -> Optional.empty();
        };
    }

    public Problem inEpoch(long known) {
        return new Problem(known, code, message);
    }

    public Json.Output json() {
        return Json.object(out -> {
            out.writeNumberField("epoch", epoch);
            out.writeObjectFieldStart("error");
            out.writeStringField("code", code.label());
            out.writeStringField("message", message);
            out.writeBooleanField("retryable", code.retryable());
            out.writeStringField("outcome", Json.label(code.outcome()));
            out.writeEndObject();
        });
    }
}
