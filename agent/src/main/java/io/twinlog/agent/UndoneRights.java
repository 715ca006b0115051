package io.twinlog.agent;

import static io.twinlog.agent.RabbitMqTopics.ANY_CLIENT;

import io.twinlog.broker.Broker;
import io.twinlog.broker.Login;
import io.twinlog.broker.Logins;
import io.twinlog.broker.policy.Rights;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.admin.SiteStatus;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a forced switch of sites has taken from RabbitMQ's connections, by undoing the old site's last commits. The {@link LossFeed}
 * has seen most of those, and they are run backwards. An answer that was read ahead of the feed is asked again. Safe on any thread.
 */
final class UndoneRights {
    private static final int MOST_CHANGES = 10_000;
    private static final int MOST_ANSWERS = 250_000;

    private record Seen(WatchEvent.Change change, BiConsumer<Losses, WatchEvent.Change> note) {
        void undoIn(Losses losses) {
            note.accept(losses, new WatchEvent.Change(change.version(), change.newRow(), change.oldRow(), null));
        }
    }

    /** @param readBy it rests on no later commit */
    private record Answer(Version readBy, Login login, Rights rights) {}

    private final Broker broker;
    private final ArrayDeque<Seen> changes = new ArrayDeque<>();
    private final ArrayDeque<Answer> answers = new ArrayDeque<>();

    /** Every change after this that the feed has seen is kept. */
    private Version changesSince = Version.ZERO;
    /** So is every answer that was read after this and ahead of the feed. */
    private Version answersSince = Version.ZERO;
    /** How far a watch had got at the old site, until that switch has been judged. */
    private @Nullable Version leftAt;

    UndoneRights(Broker broker) {
        this.broker = broker;
    }

    /** @param now an earlier agent may have given answers up to here */
    synchronized void onNewFeed(Version after, Version now) {
        changes.clear();
        changesSince = after;
        answersSince = now;
        leftAt = null;
    }

    synchronized void onChange(WatchEvent.Change change, BiConsumer<Losses, WatchEvent.Change> note) {
        changes.add(new Seen(change, note));
        if (changes.size() > MOST_CHANGES) {
            changesSince = later(changesSince, changes.remove().change.version());
        }
    }

    /** RabbitMQ has been told what this login may do, or may be at any time. */
    void onAnswer(Login login) {
        Answer answer = new Answer(broker.logins().readThrough(), login, login.rightsAs(ANY_CLIENT));
        synchronized (this) {
            answers.add(answer);
            if (answers.size() > MOST_ANSWERS) {
                answersSince = later(answersSince, answers.remove().readBy);
            }
        }
    }

    private static Version later(Version one, Version other) {
        return Collections.max(List.of(one, other));
    }

    /** Both watches have got so far. */
    synchronized void onProgress(Version through) {
        while (leftAt == null && !answers.isEmpty() && answers.element().readBy.compareTo(through) <= 0) {
            answers.remove();
        }
    }

    /** A watch that had got so far goes on at the start of another site. */
    synchronized void onSwitch(Version through) {
        leftAt = leftAt == null ? through : Collections.min(List.of(leftAt, through));
    }

    /** @param through both watches have got so far */
    synchronized boolean isDueAt(Version through) {
        return leftAt != null && Generations.of(through.epoch()) > Generations.of(leftAt.epoch());
    }

    /** Asks the new site, and blocks meanwhile. It stays due until the result has been run. */
    Consumer<Losses> judge() {
        List<Answer> asked;
        synchronized (this) {
            asked = List.copyOf(answers);
        }
        SiteStatus site = new Operator(broker.db()).lockManagerStatus().join().site();
        Version kept = site == null || site.lastCommit() == null ? Version.ZERO : Version.parse(site.lastCommit());
        Set<String> losers = ConcurrentHashMap.newKeySet();
        Rounds.forEach(asked, answer -> {
            if (!holds(answer)) {
                losers.add(answer.login.user());
            }
        });
        return losses -> {
            losers.forEach(losses::noteEnded);
            undoAfter(kept, losses);
        };
    }

    private boolean holds(Answer answer) {
        Logins logins = broker.logins();
        Login again = logins.followAgain(answer.login);
        try {
            return again.verdict().join() == Login.Verdict.ACCEPTED
                    && again.rightsAs(ANY_CLIENT).equals(answer.rights);
        } finally {
            logins.end(again);
        }
    }

    /** The newest goes first, so that the losses begin from what the connections have. */
    private synchronized void undoAfter(Version kept, Losses losses) {
        Version left = leftAt;
        leftAt = null;
        if (left == null) {
            return;
        } else if ((Generations.of(kept.epoch()) & ~1) != Generations.of(left.epoch())
                || kept.compareTo(changesSince) < 0
                || left.compareTo(answersSince) < 0) {
            losses.noteGap();
        }
        changes.reversed().stream()
                .filter(seen -> seen.change.version().compareTo(kept) > 0
                        && Generations.of(seen.change.version().epoch()) == Generations.of(left.epoch()))
                .forEach(seen -> seen.undoIn(losses));
    }
}
