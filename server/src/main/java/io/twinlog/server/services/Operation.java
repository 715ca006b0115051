package io.twinlog.server.services;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Problem;
import io.twinlog.server.security.Delegation;
import io.twinlog.server.security.Mandate;
import io.twinlog.transactions.state.AuditWords;
import java.util.List;
import java.util.function.Function;

/**
 * One thing that a {@link Service} does. Its arguments are a JSON object, which over HTTP has the variables of the path, the parameters
 * of the query and the fields of the body.
 *
 * @param answer a record
 * @param target what the audit trail says of some arguments. It must leave secrets out
 * @param work it may block
 */
public record Operation<T>(
        String name,
        Effect effect,
        Route route,
        Class<T> answer,
        Function<Input, String> target,
        Function<Invocation, T> work) {
    public enum Effect {
        READS,
        CHANGES,
        /** It takes or gives a password, so neither its request nor its answer may be kept. */
        CHANGES_SECRET
    }

    /** @param fields those that the body may have */
    public record Route(String method, String path, List<String> parameters, List<String> fields) {}

    /** Takes an entry for the audit trail. It does not fail. */
    interface Trail {
        /** @param refusal empty if the operation was done */
        void note(AuditWords words, String refusal);
    }

    T run(Invocation call, Trail trail) {
        AuditWords words = new AuditWords(name, target.apply(call.arguments()));
        T result;
        try {
            result = run(call);
        } catch (RuntimeException failure) {
            Problem.of(failure)
                    .filter(problem -> isWorthANote(problem.code(), call.delegation() != null))
                    .ifPresent(problem -> trail.note(words, problem.code().label() + ": " + problem.message()));
            throw failure;
        }
        if (effect != Effect.READS) {
            trail.note(words, "");
        }
        return result;
    }

    /** The store itself notes a missing right on a table. Under a mandate, another tenant's user is refused as a missing one. */
    private boolean isWorthANote(ErrorCode code, boolean hasMandate) {
        return switch (code) {
            case FORBIDDEN -> hasMandate;
            case CONDITION_FAILED -> hasMandate && effect != Effect.READS;
            case UNKNOWN_OUTCOME -> effect != Effect.READS;
            default -> false;
        };
    }

    private T run(Invocation call) {
        Delegation delegation = call.delegation();
        if (delegation != null
                && effect != Effect.READS
                && !delegation.mandate().mayChange()) {
            throw ErrorCode.FORBIDDEN.failure("a credential with " + delegation.mandate() + " may change nothing");
        }
        try {
            return work.apply(call);
        } catch (IllegalArgumentException wrong) {
            throw ErrorCode.BAD_REQUEST.failure(String.valueOf(wrong.getMessage()));
        }
    }

    String action() {
        return Mandate.ACTION_PREFIX + name;
    }
}
