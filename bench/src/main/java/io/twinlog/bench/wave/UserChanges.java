package io.twinlog.bench.wave;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.sum;
import static io.twinlog.client.Terms.value;

import io.twinlog.bench.load.Call;
import io.twinlog.bench.load.Clients;
import io.twinlog.bench.load.Draws;
import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.Names;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Outcome;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Expression;
import java.util.SplittableRandom;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.jspecify.annotations.Nullable;

/**
 * The disk transactions: changes to users and permissions. About once a second one disables a user, and the next enables
 * that user again at once, because a busy user who stayed disabled would turn admissions into cheaper denials.
 */
final class UserChanges {
    final Revisions users;
    final Revisions permissions;

    private final WaveOptions options;
    private final Clients clients;
    private final Suspensions suspensions;
    private final Names names;
    private final SplittableRandom random;
    private final DiscreteSampler userRanks;
    private final Update changeUser;
    private final Update changePermission;
    private final Update setEnabled;
    private boolean suspending;
    private @Nullable Call enabling;

    private record Update(Prepared program, RowStep step, Revisions revisions) {
        static Update of(String table, String column, Revisions revisions) {
            Steps steps = new Steps();
            Expression next = sum(new Expression.ColumnOf(0, "revision"), value(1));
            RowStep step =
                    steps.update(table, with("name", arg(0)).and(column, arg(1)).and("revision", next));
            return new Update(steps.prepare(), step, revisions);
        }
    }

    UserChanges(
            WaveOptions options,
            WaveTables tables,
            Clients clients,
            Suspensions suspensions,
            SplittableRandom random,
            Findings wrong) {
        this.options = options;
        this.clients = clients;
        this.suspensions = suspensions;
        this.random = random;
        names = options.names();
        userRanks = Draws.zipf(random, options.userCount(), options.changeSkew);
        users = new Revisions(tables.users.name(), options.userCount(), wrong);
        permissions = new Revisions(tables.permissions.name(), options.userCount(), wrong);
        changeUser = Update.of(tables.users.name(), "filler", users);
        changePermission = Update.of(tables.permissions.name(), "filler", permissions);
        setEnabled = Update.of(tables.users.name(), "enabled", users);
    }

    Call next() {
        int user = userRanks.sample() - 1;
        if (!suspending && random.nextInt(options.diskRate) < 2) {
            suspending = true;
            suspensions.opening(user);
            return new Disable(user);
        }
        Value filler = Value.of(names.filler(random.nextLong(), options.userBytes));
        return new Change(random.nextBoolean() ? changeUser : changePermission, user, filler);
    }

    boolean hasFollowUp() {
        return enabling != null;
    }

    @Nullable
    Call takeFollowUp() {
        Call call = enabling;
        enabling = null;
        return call;
    }

    private class Change extends Call {
        final int user;
        Version version = Version.ZERO;

        private final Update update;
        private final Value value;
        private int floor;
        private long seen;

        Change(Update update, int user, Value value) {
            this.update = update;
            this.user = user;
            this.value = value;
        }

        @Override
        protected boolean send() {
            floor = update.revisions().floor(user);
            Arguments arguments = new Arguments().add(Names.name(user)).add(value);
            clients.broker(random.nextInt(options.brokers))
                    .run(update.program(), arguments, Clients.answering(this, result -> {
                        version = result.version();
                        seen = result.row(update.step()).orElseThrow().getLong("revision");
                        succeed();
                    }));
            return true;
        }

        @Override
        protected void check() {
            update.revisions().changed(user, floor, seen);
        }

        @Override
        protected boolean attemptFailed(ErrorCode code) {
            if (code.outcome() == Outcome.UNKNOWN) {
                update.revisions().unknown(user);
                if (update.equals(setEnabled)) {
                    suspensions.lost(user);
                }
            }
            return code.retryable();
        }

        @Override
        public String toString() {
            return "a change of user " + user;
        }
    }

    private final class Disable extends Change {
        Disable(int user) {
            super(setEnabled, user, Value.of(false));
        }

        @Override
        protected void check() {
            super.check();
            enabling = new Enable(user, version);
        }

        @Override
        protected void abandoned() {
            enabling = new Enable(user, null);
        }
    }

    private final class Enable extends Change {
        private final @Nullable Version disabledAt;

        Enable(int user, @Nullable Version disabledAt) {
            super(setEnabled, user, Value.of(true));
            this.disabledAt = disabledAt;
        }

        @Override
        protected void check() {
            super.check();
            suspensions.closed(user, disabledAt == null ? version : disabledAt, version);
            suspending = false;
        }

        @Override
        protected void abandoned() {
            enabling = new Enable(user, disabledAt);
        }
    }
}
