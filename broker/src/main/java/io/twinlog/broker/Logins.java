package io.twinlog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.Login.Kind;
import io.twinlog.broker.Login.Verdict;
import io.twinlog.broker.passwords.PasswordChecks;
import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.broker.policy.Policy;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BinaryOperator;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one rule for a broker: a connection lives only while its user's row accepts its password and client ID, and has every
 * role that it has had. It also keeps each login's rights current. Safe on any thread.
 *
 * <p>Only the answer of a read, news of a loss, or a change of the row in a gap that the change log cannot fill revokes. So an outage revokes nothing.
 */
public final class Logins implements AutoCloseable {
    /**
     * @param read how long a new login waits for its user's row while no read is answered
     * @param rehash how long a connection lives while its password is checked against a row's new hashes
     * @param round the pause after each {@linkplain BatchedReads#stepRound step of a round}
     */
    record Times(Duration read, Duration rehash, Duration round) {
        /** The slack lets the client's own error come first, which names each seat's problem. */
        static Times withTimeout(Duration ofClient) {
            return new Times(ofClient.plusMillis(250), Duration.ofSeconds(1), Duration.ofSeconds(1));
        }
    }

    private record PasswordInUse(String user, String fingerprint) {
        /** A broker may keep a password only as text, even if the client sent other bytes. */
        PasswordInUse(String user, byte[] password) {
            this(user, PasswordHash.fingerprint(new String(password, UTF_8).getBytes(UTF_8)));
        }
    }

    /** @param latest what the password was last accepted with */
    private record Use(int logins, Login.Grant latest) {
        /** A row that has yet to accept the password may be another user's, so it can only take roles away. */
        Set<String> rolesBy(User row) {
            return row.passwords().contains(latest.hash())
                    ? row.roles()
                    : latest.row().roles().stream()
                            .filter(row.roles()::contains)
                            .collect(Collectors.toSet());
        }
    }

    private static final int ROUNDS_BEFORE_A_NEW_STAMP_IS_TOLD = 5;

    private final TaskThread thread;
    private final ReadDeadlines unread;

    private boolean isTimerSet;
    private volatile @Nullable UserHistory history;
    /** The logins have heard of each change of a user up to here. */
    private volatile Version heardThrough = Version.ZERO;
    /** No loss after this has been heard of, and each will be. Null before the watch has begun. */
    private @Nullable Version quietSince;

    private final Map<String, Account> accounts = new ConcurrentHashMap<>();
    /** How many accepted logins have each password. */
    private final Map<PasswordInUse, Use> inUse = new ConcurrentHashMap<>();

    /** How many losses of each user wait for a read. Each holds back all tickets, so its read is never cancelled. */
    private final Map<String, Integer> lossesInWait = new HashMap<>();

    private final BatchedReads<String, User> reads;
    private final Members members = new Members();
    private final StampProofs stamps;

    private final Supplier<Version> latestRead;
    private final PasswordChecks passwords;
    private final Consumer<Set<String>> onNewRows;
    private final Times times;

    /** @param onNewRows see {@link Broker.Builder#onNewUsers} */
    Logins(
            Function<List<String>, CompletableFuture<List<User>>> table,
            Supplier<Version> latestRead,
            PasswordChecks passwords,
            Consumer<Set<String>> onNewRows,
            Times times,
            TaskThread thread) {
        this.thread = thread;
        this.reads = new BatchedReads<>(table, this::onAnswer, accounts.keySet(), thread);
        this.latestRead = latestRead;
        this.passwords = passwords;
        this.onNewRows = onNewRows;
        this.times = times;
        this.stamps = new StampProofs(
                task -> thread.after(times.round.multipliedBy(ROUNDS_BEFORE_A_NEW_STAMP_IS_TOLD), task));
        this.unread = new ReadDeadlines(times.read, thread.nanoTime());
        thread.after(times.round, this::stepRound);
    }

    /** Its one thread ends when it has had no work for a while, so it needs no closing. */
    static Executor newExecutor() {
        return new ThreadPoolExecutor(0, 1, 5, TimeUnit.SECONDS, new LinkedBlockingQueue<>(), Logins::newThread);
    }

    static Thread newThread(Runnable task) {
        Thread made = new Thread(task, "twinlog-logins");
        made.setDaemon(true);
        return made;
    }

    /**
     * Checks a new connection against a read that begins after this call. {@link #end} it when the connection has closed.
     */
    public Login open(String user, byte[] password, @Nullable String clientId, Login.Listener listener) {
        return begin(new Login(Kind.PASSWORD, user, password, clientId, listener));
    }

    /** Keeps a user's rights current, for a broker that asks about them with no password. The user need only be enabled. */
    public Login follow(String user, Login.Listener listener) {
        return begin(new Login(Kind.ENABLED, user, new byte[0], null, listener));
    }

    /** Like {@link #follow}, but it is never revoked. It has roles and rights whenever an enabled user has the name. */
    public Login observe(String name, Login.Listener listener) {
        return begin(new Login(Kind.OBSERVER, name, new byte[0], null, listener));
    }

    /** Checks a login that has ended once more. Its password is hashed only if the row has lost the hash that accepted it. */
    public Login followAgain(Login ended) {
        Kind kind = ended.kind == Kind.OBSERVER ? Kind.OBSERVER : Kind.PASSWORD_ONCE;
        Login again = new Login(kind, ended.user, ended.password, ended.clientId, () -> {});
        again.match = Optional.ofNullable(ended.grant).map(Login.Grant::hash).orElse(null);
        return begin(again);
    }

    /**
     * For a connection that another login module has let in. It needs no row. Once one accepts its password, it is a login like
     * any other. It is also revoked if that cannot be checked.
     */
    public Login openDormant(String user, byte[] password, Login.Listener listener) {
        Login login = new Login(Kind.NOTHING, user, password, null, listener);
        login.isExternal = true;
        login.rights = Rights.UNCHECKED;
        thread.execute(() -> {
            Account account = enter(login);
            login.onFirstRead(account.row);
            judge(login, account);
            reads.readAgain(user, true);
        });
        return login;
    }

    public void end(Login login) {
        thread.execute(() -> remove(login));
    }

    /** The user's roles, with no wait, if an open connection has this password. */
    public Optional<Set<String>> rolesInUse(String user, String password) {
        return Optional.ofNullable(accounts.get(user))
                .flatMap(account -> Optional.ofNullable(inUse.get(new PasswordInUse(user, password.getBytes(UTF_8))))
                        .map(use -> use.rolesBy(account.row)));
    }

    /** Its first client, or one of another cluster, has begun to watch the users. */
    void onNewClient(Twinlog db, Users users) {
        users.forgetReads();
        history = new UserHistory(db, users.table(), thread);
        thread.execute(() -> {
            heardThrough = Version.ZERO;
            quietSince = null;
            stamps.forget();
        });
    }

    void onUsersThrough(Version version) {
        thread.execute(() -> {
            heardThrough = version;
            quietSince = Objects.requireNonNullElse(quietSince, version);
            stamps.onHeardThrough(version);
        });
    }

    /** No login has had rights from a later version. */
    public Version readThrough() {
        return BinaryOperator.<Version>maxBy(Version::compareTo).apply(latestRead.get(), heardThrough);
    }

    /** For the {@link Resumption} of a login that has not been revoked. */
    Version userVersionOf(Login login) {
        return BinaryOperator.<Version>maxBy(Version::compareTo).apply(login.firstReadBy, stamps.actedThrough());
    }

    /** Fails with {@link Denied} if a change since the resumption was made has ended it. The present row must have accepted the login. */
    CompletableFuture<?> checkMissedChanges(Login login, Resumption earlier) {
        return CompletableFuture.completedFuture(Objects.requireNonNull(history))
                .thenComposeAsync(known -> known.endOf(earlier, backdate(login, earlier)), thread)
                .thenApply(end -> end.filter(cause -> cause != Cause.USER_IN_DOUBT || !isUnchanged(login, earlier)))
                .thenAccept(end -> end.ifPresent(cause -> {
                    login.refusal = cause;
                    throw new Denied(Denied.Reason.BAD_USER, cause.description());
                }));
    }

    private static boolean isUnchanged(Login login, Resumption earlier) {
        Login.Grant grant = login.grant;
        return grant != null && grant.row().isUnchangedSince(earlier.userStamp());
    }

    /**
     * Lets news end a resumed login from as early as possible, and returns that version. The log is needed only up to there, so a
     * wave of resumptions waits for one poll of it.
     */
    private Version backdate(Login login, Resumption earlier) {
        if (quietSince != null) {
            Version known = Collections.max(List.of(quietSince, UserHistory.sinceOf(earlier)));
            login.firstReadBy = Collections.min(List.of(known, login.firstReadBy));
        }
        return login.firstReadBy;
    }

    /** That ends the logins from before it, even if it has been undone. */
    void onLoss(UserLoss loss) {
        thread.execute(() -> {
            quietSince = loss.version();
            applyAfterARead(loss, Cause.USER_CHANGED);
        });
    }

    /** A will needs the present row, and so does a password that another hash accepts now. */
    private void applyAfterARead(UserLoss loss, Cause ifEnabled) {
        if (!accounts.containsKey(loss.user())) {
            return;
        }
        Runnable release = stamps.hold();
        lossesInWait.merge(loss.user(), 1, Integer::sum);
        var unused = reads.read(loss.user(), true).whenComplete((row, error) -> {
            if (error != null) {
                applyAfterARead(loss, ifEnabled);
            } else {
                apply(loss, row, ifEnabled);
            }
            lossesInWait.computeIfPresent(loss.user(), (user, count) -> count == 1 ? null : count - 1);
            release.run();
        });
    }

    private void apply(UserLoss loss, User row, Cause ifEnabled) {
        for (Login login : acceptedBefore(loss.user(), loss.version())) {
            boolean keepsItsHash = login.grant != null && login.grant.isBackedBy(row);
            boolean isCleared = ifEnabled == Cause.USER_IN_DOUBT && row.isUnchangedSince(login.provenStamp);
            if (!isCleared && loss.ends(login.clientId, keepsItsHash ? login.hashFingerprint() : "")) {
                refuse(login, Verdict.BAD_USER, Objects.requireNonNull(login.account).row, ifEnabled);
            }
        }
    }

    /** The watch on the users has missed the changes between these. If the log lacks them too, any login of a changed user may have ended. */
    void afterGap(Version since, Version until) {
        UserHistory known = Objects.requireNonNull(history);
        thread.execute(() -> {
            quietSince = until;
            known.recall(
                    since,
                    until,
                    loss -> applyAfterARead(loss, Cause.USER_CHANGED),
                    () -> List.copyOf(accounts.keySet())
                            .forEach(user -> applyAfterARead(UserLoss.ofAll(user, until), Cause.USER_IN_DOUBT)),
                    stamps.hold());
        });
    }

    private List<Login> acceptedBefore(String user, Version version) {
        Account account = accounts.get(user);
        return Chain.copy(account == null ? null : account.logins).stream()
                .filter(login ->
                        login.grant != null && login.kind != Kind.OBSERVER && login.firstReadBy.compareTo(version) < 0)
                .toList();
    }

    void onChange(String user) {
        thread.execute(() -> reads.readAgain(user, true));
    }

    /** The user was disabled or deleted. That ends its earlier logins, even if it is back by the next read. */
    void onRemoval(String user, Version at) {
        thread.execute(() -> acceptedBefore(user, at)
                .forEach(login -> refuse(login, Verdict.BAD_USER, User.DISABLED, Cause.USER_CHANGED)));
    }

    /**
     * Each change of a user from before these must have been told already.
     *
     * @param first the version of the earliest of them
     */
    void onNewPolicies(Map<Subject, Policy> ofGroups, Version first) {
        thread.execute(() -> {
            // Those may be new, and in one of the groups.
            reads.repeatThoseInFlight();
            for (Subject group : ofGroups.keySet()) {
                members.of(group).forEach(account -> update(account, ofGroups, first));
            }
        });
    }

    private void update(Account account, Map<Subject, Policy> ofGroups, Version first) {
        if (reads.isDue(account.user) || account.readBy.compareTo(first) >= 0) {
            // Its row and these policies may be of different moments.
            reads.readAgain(account.user, false);
        } else {
            User former = account.row;
            account.row = former.with(ofGroups);
            judgeAll(account, former);
        }
    }

    void onMissedChanges() {
        thread.execute(() -> accounts.keySet().forEach(user -> reads.readAgain(user, false)));
    }

    private Account enter(Login login) {
        Account account = accounts.computeIfAbsent(login.user, Account::new);
        login.account = account;
        account.logins = Chain.add(account.logins, login);
        return account;
    }

    Login begin(Login login) {
        thread.execute(() -> check(login));
        return login;
    }

    private void check(Login login) {
        Account account = enter(login);
        unread.add(login, thread.nanoTime());
        failOverdueReads();
        var unused = reads.read(account.user, true).whenComplete((row, error) -> {
            if (error != null) {
                fail(login, error);
            } else {
                login.onFirstRead(account.row);
                judge(login, account);
            }
        });
    }

    private void failOverdueReads() {
        unread.takeOverdue(
                        thread.nanoTime(), login -> fail(login, new TimeoutException("Twinlog did not answer in time")))
                .ifPresent(this::setTimer);
    }

    private void setTimer(Duration pause) {
        if (!isTimerSet) {
            isTimerSet = true;
            thread.after(pause, () -> {
                isTimerSet = false;
                failOverdueReads();
            });
        }
    }

    private void stepRound() {
        thread.after(times.round, this::stepRound);
        reads.stepRound();
    }

    private void onAnswer(List<String> users, List<User> rows) {
        unread.onAnswer(thread.nanoTime());
        Map<String, User> former = new HashMap<>();
        Set<String> changed = new HashSet<>();
        boolean hasNews = false;
        for (int i = 0; i < users.size(); i++) {
            Account account = accounts.get(users.get(i));
            if (account == null) {
                continue;
            }
            account.readBy = latestRead.get();
            if (!account.row.equals(rows.get(i))) {
                boolean isNews = !account.row.equalsButForStamp(rows.get(i));
                hasNews |= isNews;
                former.put(users.get(i), account.row);
                members.setRow(account, rows.get(i));
                if (isNews && account.isInUse) {
                    changed.add(users.get(i));
                }
            }
        }
        if (hasNews) {
            Callbacks.run(() -> onNewRows.accept(changed));
        }
        former.forEach((user, row) -> judgeAll(Objects.requireNonNull(accounts.get(user)), row));
    }

    private void judgeAll(Account account, User former) {
        boolean lostARole = !account.row.roles().containsAll(former.roles());
        for (Login login : Chain.copy(account.logins)) {
            if (lostARole && login.grant != null && login.kind != Kind.OBSERVER) {
                refuse(login, Verdict.BAD_USER);
            } else if (login.firstRead.isDone()) {
                judge(login, account);
            }
        }
    }

    private void judge(Login login, Account account) {
        account.isInUse = true;
        User row = account.row;
        PasswordHash match = login.match;
        if (login.listener == null) {
            return;
        } else if (login.kind == Kind.OBSERVER) {
            show(login, row);
        } else if (login.kind == Kind.ENABLED) {
            conclude(login, account, Optional.empty());
        } else if (match != null && row.passwords().contains(match)) {
            conclude(login, account, Optional.of(match));
        } else if (login.kind == Kind.SAME_HASH) {
            String fingerprint = new String(login.password, UTF_8);
            conclude(
                    login,
                    account,
                    row.passwords().stream()
                            .filter(hash -> Login.fingerprint(hash).equals(fingerprint))
                            .findAny());
        } else {
            checkPassword(login, account);
        }
    }

    private void show(Login observer, User row) {
        if (row.state() == User.State.ENABLED) {
            grant(observer, new Login.Grant(row, null));
        } else {
            observer.grant = null;
        }
        observer.onVerdict(observer.grant == null ? Verdict.BAD_USER : Verdict.ACCEPTED);
    }

    private void checkPassword(Login login, Account account) {
        User row = account.row;
        if (login.match != null) {
            login.match = null;
            int rehash = ++login.rehashes;
            thread.after(times.rehash, () -> {
                if (login.match == null && login.rehashes == rehash) {
                    refuse(login, Verdict.BAD_USER);
                }
            });
        }
        CompletableFuture<Optional<PasswordHash>> check =
                passwords.find(Objects.requireNonNullElse(row.tenant(), ""), row.passwords(), login.password);
        var unused = check.whenCompleteAsync(
                (found, error) -> {
                    if (login.listener == null || !account.row.equals(row)) {
                        return;
                    } else if (error != null) {
                        fail(login, error);
                    } else {
                        conclude(login, account, found);
                    }
                },
                check.isDone() ? Runnable::run : thread);
    }

    private void conclude(Login login, Account account, Optional<PasswordHash> match) {
        User row = account.row;
        boolean needsNoMatch = login.grant == null
                && (login.kind == Kind.NOTHING
                        || (login.kind == Kind.PASSWORD_OR_NO_ROW && row.state() == User.State.MISSING));
        if (match.isEmpty() && needsNoMatch) {
            login.isExternal = true;
            login.rights = Rights.UNCHECKED;
            login.onVerdict(Verdict.UNKNOWN_USER);
        } else if (row.state() == User.State.NO_TABLE && login.kind != Kind.SAME_HASH && !login.verdict.isDone()) {
            // A device that is told of a wrong password may never try again.
            fail(login, TwinlogException.of(ErrorCode.UNAVAILABLE, Cause.NO_USERS.description()));
        } else if (match.isEmpty() && (login.kind != Kind.ENABLED || row.state() != User.State.ENABLED)) {
            refuse(login, Verdict.BAD_USER);
        } else if (login.clientId != null && !row.mayUse(login.clientId)) {
            refuse(login, Verdict.BAD_ID);
        } else {
            login.match = match.orElse(null);
            Login.Grant former = login.grant;
            Login.Grant next = new Login.Grant(row, login.match);
            if (former == null) {
                login.firstReadBy = account.readBy;
            }
            if (former == null && login.kind != Kind.SAME_HASH) {
                login.provenStamp = row.stamp();
            } else if (row.stamp()
                    != (former == null ? login.provenStamp : former.row().stamp())) {
                stamps.onNewStamp(login, row.stamp(), account.readBy, next.equalsButForStamp(former));
            }
            if (login.isFoundByPassword() && (former == null || !former.hasHashAndRolesOf(next))) {
                inUse.merge(
                        new PasswordInUse(login.user, login.password),
                        new Use(former == null ? 1 : 0, next),
                        (old, more) -> new Use(old.logins + more.logins, next));
            }
            grant(login, next);
            login.onVerdict(Verdict.ACCEPTED);
        }
    }

    private void grant(Login login, Login.Grant next) {
        Login.Listener listener = login.listener;
        if (!next.equals(login.grant)) {
            boolean isNews = !next.equalsButForStamp(login.grant);
            login.grant = next;
            login.isExternal = false;
            if (isNews && listener != null && login.verdict.isDone()) {
                Callbacks.run(listener::onChanged);
            }
        }
    }

    private void fail(Login login, Throwable error) {
        login.firstRead.completeExceptionally(error);
        login.verdict.completeExceptionally(error);
        refuse(login, Verdict.BAD_USER);
    }

    /** Revokes a login that was accepted before, or is external. Its will is then judged by what is left of its user, if that still has its password. */
    private void refuse(Login login, Verdict why) {
        refuse(login, why, login.account == null ? User.MISSING : login.account.row, Cause.USER_CHANGED);
    }

    /** @param ifEnabled the cause if it was accepted before, and its user is still enabled */
    private void refuse(Login login, Verdict why, User row, Cause ifEnabled) {
        Login.Listener listener = login.grant == null && !login.isExternal ? null : login.listener;

        if (listener != null && login.grant != null && login.grant.isBackedBy(row)) {
            login.rights = row.rights(login.user, login.clientId);
        } else if (listener != null) {
            login.rights = Rights.NONE;
        } else {
            login.rights = login.computeRights();
        }
        login.refusal = causeOfRefusal(row, login.grant != null || login.kind == Kind.SAME_HASH, ifEnabled);
        remove(login);
        login.grant = null;
        login.isExternal = false;
        login.onVerdict(why);
        if (listener != null) {
            Callbacks.run(listener::onRevoked);
        }
    }

    private static Cause causeOfRefusal(User row, boolean wasAccepted, Cause ifEnabled) {
        return switch (row.state()) {
            case MISSING -> wasAccepted ? Cause.USER_DISABLED : Cause.UNKNOWN_USER;
            case NO_TABLE -> Cause.NO_USERS;
            case DISABLED -> Cause.USER_DISABLED;
            case ENABLED -> wasAccepted ? ifEnabled : Cause.WRONG_PASSWORD;
        };
    }

    private void remove(Login login) {
        login.listener = null;
        Account account = login.account;
        if (account == null) {
            return;
        }
        account.logins = Chain.remove(account.logins, login);
        login.account = null;
        if (login.grant != null && login.isFoundByPassword()) {
            inUse.computeIfPresent(
                    new PasswordInUse(login.user, login.password),
                    (text, use) -> use.logins == 1 ? null : new Use(use.logins - 1, use.latest));
        }
        if (account.logins == null) {
            accounts.remove(login.user);
            members.setRow(account, User.MISSING);
            if (!lossesInWait.containsKey(login.user)) {
                reads.cancel(login.user);
            }
        }
    }

    @Override
    public void close() {
        thread.stop();
        passwords.close();
    }
}
