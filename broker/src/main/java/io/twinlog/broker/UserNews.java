package io.twinlog.broker;

import io.twinlog.broker.policy.Policy;
import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Version;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Tells the logins what the watches on the users and the policies bring. Safe on any thread.
 *
 * <p>A group may have too many users to read them all again within a second, so its new policy is passed on as it is. That waits
 * until both watches have passed the change. By then the logins know which users have changed before it.
 */
final class UserNews {
    private record GroupChange(Version version, Subject group, Policy policy) {}

    private final Logins logins;
    private final Queue<GroupChange> waiting = new ArrayDeque<>();
    private Version usersThrough = Version.ZERO;
    private Version policiesThrough = Version.ZERO;
    /** Set while the watch on the users has yet to go on after a gap. */
    private @Nullable Version gapAfter;

    UserNews(Logins logins) {
        this.logins = logins;
    }

    TableWatch watch(Twinlog db, Users users) {
        logins.onNewClient(db, users);
        return new TableWatch(
                db,
                users.table(),
                List.of(),
                this::onUser,
                this::onUsersThrough,
                this::onUsersGap,
                this::onMissedChanges);
    }

    TableWatch watch(Twinlog db, Policies policies) {
        return new TableWatch(
                db,
                policies.table(),
                List.of(),
                change -> onPolicy(
                        change.version(),
                        new Subject(change.row().getString("subject")),
                        policies.read(Optional.ofNullable(change.newRow()))),
                this::onPoliciesThrough,
                () -> {},
                this::onMissedChanges);
    }

    private void onUser(WatchEvent.Change change) {
        String user = change.row().getString("name");
        UserLoss.in(change).ifPresent(logins::onLoss);
        Row row = change.newRow();
        if (row == null || (Rows.has(row, "enabled") && !row.getBoolean("enabled"))) {
            logins.onRemoval(user, change.version());
        }
        logins.onChange(user);
    }

    synchronized void onPolicy(Version version, Subject subject, Policy policy) {
        subject.asUser()
                .ifPresentOrElse(logins::onChange, () -> waiting.add(new GroupChange(version, subject, policy)));
    }

    private synchronized void onUsersGap() {
        gapAfter = usersThrough.equals(Version.ZERO) ? null : usersThrough;
    }

    synchronized void onUsersThrough(Version version) {
        if (version.compareTo(usersThrough) < 0) {
            return;
        } else if (gapAfter != null) {
            logins.afterGap(gapAfter, version);
            gapAfter = null;
        }
        usersThrough = version;
        logins.onUsersThrough(version);
        passOn();
    }

    synchronized void onPoliciesThrough(Version version) {
        if (version.compareTo(policiesThrough) >= 0) {
            policiesThrough = version;
            passOn();
        }
    }

    private void passOn() {
        List<GroupChange> due = new ArrayList<>();
        while (!waiting.isEmpty()
                && waiting.element().version.compareTo(usersThrough) <= 0
                && waiting.element().version.compareTo(policiesThrough) <= 0) {
            due.add(waiting.remove());
        }
        if (!due.isEmpty()) {
            logins.onNewPolicies(
                    due.stream()
                            .collect(Collectors.toMap(
                                    GroupChange::group, GroupChange::policy, (earlier, later) -> later)),
                    due.get(0).version);
        }
    }

    private synchronized void onMissedChanges() {
        waiting.clear();
        logins.onMissedChanges();
    }
}
