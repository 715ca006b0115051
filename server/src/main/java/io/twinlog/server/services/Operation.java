package io.twinlog.server.services;

import io.twinlog.client.Twinlog;
import io.twinlog.node.activity.AuditQueue.Refusal;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Outcome;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Problem;
import io.twinlog.server.security.Delegation;
import io.twinlog.server.security.Mandate;
import io.twinlog.transactions.state.AuditWords;
import io.twinlog.transactions.state.ChangeNote;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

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

    /** An answer that can say that its change found nothing to act on. */
    public interface MayMiss {
        /** Empty if something was changed. */
        String whyMissed();
    }

    /** Takes entries for the audit trail. It does not fail. */
    interface Trail {
        ChangeNote forCommit(AuditWords words);

        /**
         * For a change whose commit has no note.
         *
         * @param doubt empty if it is known to have been made
         */
        void noteChange(AuditWords words, String doubt);

        /** For what cost no commit, and so must be rationed. It waits until the entry would outlast the process. */
        void noteRefusal(Refusal kind, AuditWords words, String why);
    }

    T run(Twinlog db, @Nullable Delegation delegation, Input arguments, Trail trail) {
        AuditWords words = new AuditWords(name, target.apply(arguments));
        Invocation call = new Invocation(db, delegation, arguments, new CommitNote(db, () -> trail.forCommit(words)));
        T result;
        try {
            result = run(call);
        } catch (RuntimeException failure) {
            Problem.of(failure).ifPresent(problem -> note(problem, call, words, trail));
            throw failure;
        }
        if (result instanceof MayMiss answer && !answer.whyMissed().isEmpty()) {
            trail.noteRefusal(kindOfFailure(), words, answer.whyMissed());
        } else if (lacksItsNote(call)) {
            trail.noteChange(words, "");
        }
        return result;
    }

    /** The store itself notes a missing right on a table. Under a mandate, any lasting error may be how another tenant's user is hidden. */
    private void note(Problem problem, Invocation call, AuditWords words, Trail trail) {
        String why = problem.code().label() + ": " + problem.message();
        if (problem.code().outcome() == Outcome.UNKNOWN) {
            if (lacksItsNote(call)) {
                trail.noteChange(words, why);
            }
        } else if (call.delegation() != null && !problem.code().retryable()) {
            trail.noteRefusal(problem.code() == ErrorCode.FORBIDDEN ? Refusal.DENIED : kindOfFailure(), words, why);
        }
    }

    private boolean lacksItsNote(Invocation call) {
        return effect != Effect.READS && !call.note().isAttached();
    }

    Refusal kindOfFailure() {
        return effect == Effect.READS ? Refusal.FAILED_READ : Refusal.FAILED_CHANGE;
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
