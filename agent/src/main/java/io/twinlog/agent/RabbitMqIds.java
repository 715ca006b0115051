package io.twinlog.agent;

import io.twinlog.broker.Broker;
import io.twinlog.broker.Heirs;
import io.twinlog.broker.LastUsers;
import io.twinlog.broker.Login;
import io.twinlog.broker.policy.Rights;
import io.twinlog.protocol.Failure;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Says who may have a client ID. RabbitMQ gives an ID's session, with its subscriptions and messages, to whoever has the ID. */
record RabbitMqIds(
        Broker broker, String tables, LastUsers lastUsers, RabbitMqTopics topics, RabbitMqSessions sessions) {
    private static final CompletableFuture<Boolean> YES = CompletableFuture.completedFuture(true);
    private static final CompletableFuture<Boolean> NO = CompletableFuture.completedFuture(false);
    private static final String IS_ANOTHERS =
            "has another user's session, or has been used with other topics. Give its new user a pattern for it";
    private static final String IS_HIDDEN =
            "may have another user's session on a node of RabbitMQ that is down or starting";
    private static final String IS_STUCK =
            "has a session that may have a forbidden subscription, which RabbitMQ cannot remove. Delete its queues";

    /** Once it is true, the session has nothing that the user may not subscribe to. */
    CompletableFuture<Boolean> claim(LastUsers.Use use, Login login) {
        return Rounds.supply(() -> {
            RabbitMqSession session = sessions.find(use.vhost(), use.client());
            Rights rights = RabbitMqTopics.rightsOf(login, use.client());
            if (login.roles().isEmpty()) {
                return false;
            }
            Rights.Topics allowed =
                    sessions.allowedIn(session, topics.user(use.user()).join(), rights);
            if (!session.unlistable().isEmpty() && !hasAllItMayHave(use, allowed)) {
                boolean isItsOwn = login.claimant().isEntitled() || session.isStampedFor(use.user());
                return (isItsOwn && sessions.endIfIdle(session))
                        ? record(use, login, session).join()
                        : explained(NO, use, IS_STUCK).join();
            } else if (!record(use, login, session).join()) {
                return false;
            } else if (!sessions.removeForbidden(session, allowed)) {
                return sessions.endIfIdle(session)
                        || explained(NO, use, IS_STUCK).join();
            }
            sessions.stamp(session, use.user());
            return true;
        });
    }

    /** For a session whose subscriptions cannot be seen. */
    private boolean hasAllItMayHave(LastUsers.Use use, Rights.Topics allowed) {
        return lastUsers.topicsOf(use.client(), use.vhost()).join().areWithin(allowed)
                && !RoutingKeys.mayReachBeyond(allowed, topics.dollarRules().join());
    }

    private CompletableFuture<Boolean> record(LastUsers.Use use, Login login, RabbitMqSession session) {
        boolean isEntitled = login.claimant().isEntitled();
        if (session.owner().isPresent()) {
            return isEntitled || session.isStampedFor(use.user())
                    ? lastUsers.claim(use, _ -> YES)
                    : explained(NO, use, IS_ANOTHERS);
        }
        return lastUsers.claim(
                use,
                last -> (last == null ? YES : explained(isInSight(session), use, IS_HIDDEN))
                        .thenCompose(isInSight -> !isInSight ? NO : isEntitled ? YES : mayTake(use, last, session)));
    }

    /** Whether no node hides a stamp of this session. The order matters, since a node may return between any two calls. */
    private CompletableFuture<Boolean> isInSight(RabbitMqSession session) {
        RabbitMqManagement management = sessions.management();
        return Rounds.supply(() -> (!management.hasStoppedNode() || sessions.isStored(session))
                && !management.isRecovering(session.vhost())
                && sessions.find(session.vhost(), session.client()).owner().isEmpty());
    }

    private CompletableFuture<Boolean> mayTake(
            LastUsers.Use use, LastUsers.@Nullable Last last, RabbitMqSession session) {
        if (last != null && last.isUnknown()) {
            return inherits(use);
        }
        return Rounds.supply(() -> sessions.isStored(session)).thenCompose(isStored -> {
            if (last == null) {
                return isStored ? inherits(use) : YES;
            }
            return explained(isStored ? NO : mayFollow(last, use), use, IS_ANOTHERS);
        });
    }

    private CompletableFuture<Boolean> inherits(LastUsers.Use use) {
        return explained(
                new Heirs(broker.db(), tables)
                        .findAsync(use.client())
                        .thenApply(heir -> heir.isFor(use.client(), use.user())),
                use,
                "has a session whose owner is unknown. Say who gets it with: twinlog sessions assign");
    }

    /**
     * Another RabbitMQ may have a session. The user needs all that this may have, and no more than the last user, who could otherwise
     * not have the ID back.
     */
    private CompletableFuture<Boolean> mayFollow(LastUsers.Last last, LastUsers.Use use) {
        Rights.Topics own = use.topics();
        if (!last.topics().areWithin(own)) {
            return NO;
        }
        return topics.user(last.user()).thenApply(user -> {
            if (user.login().roles().isEmpty()) {
                return own.equals(Rights.Topics.ALL) || last.topics().cover(own);
            }
            Rights.Topics others =
                    RabbitMqTopics.rightsOf(user.login(), use.client()).subscribe();
            return own.cover(others) && others.cover(own);
        });
    }

    private CompletableFuture<Boolean> explained(CompletableFuture<Boolean> verdict, LastUsers.Use use, String why) {
        return verdict.thenApply(passes -> {
            if (!passes) {
                broker.noteUnavailable(
                        new IllegalStateException("the client ID " + Failure.quote(use.client()) + " " + why));
            }
            return passes;
        });
    }
}
