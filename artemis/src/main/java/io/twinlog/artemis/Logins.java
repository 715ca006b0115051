package io.twinlog.artemis;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.artemis.Login.Verdict;
import io.twinlog.broker.passwords.PasswordChecks;
import io.twinlog.broker.passwords.PasswordHash;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one rule for a broker: a connection lives only while its user's row accepts its password and client ID, and has every
 * role that it has had. Safe on any thread.
 *
 * <p>Only the answer of a read decides, so an outage revokes nothing. News of a change merely says whom to read next. The users
 * in use are also read in endless rounds, for a watch that is behind and for a change of the table's columns.
 */
final class Logins implements AutoCloseable {
    /**
     * @param read how long a new login waits for its user's row
     * @param rehash how long a connection lives while its password is checked against a row's new hashes
     * @param round the pause after each {@link #ROUND_STEP} users of a round
     */
    record Times(Duration read, Duration rehash, Duration round) {
        /** The slack lets the client's own error come first, which names each seat's problem. */
        static Times withTimeout(Duration ofClient) {
            return new Times(ofClient.plusMillis(250), Duration.ofSeconds(1), Duration.ofSeconds(1));
        }
    }

    private static final int ROUND_STEP = 256;

    /** A user that has logins. */
    private static final class Account {
        final Set<Login> logins = new HashSet<>(2);
        /** How many accepted logins have each password, by its {@link #textOf text}. */
        final Map<String, Integer> inUse = new ConcurrentHashMap<>(1);

        volatile User row = User.NOBODY;
    }

    private final ScheduledThreadPoolExecutor thread =
            new ScheduledThreadPoolExecutor(1, Logins::newThread, new ThreadPoolExecutor.DiscardPolicy());
    private final Map<String, Account> accounts = new ConcurrentHashMap<>();
    private final UserReads reads;
    private final PasswordChecks passwords;
    private final Consumer<Set<String>> onNewRows;
    private final Times times;
    private Iterator<String> round = Collections.emptyIterator();

    /** @param onNewRows hears of users that have changed or come into use, before any of their logins is accepted or revoked */
    Logins(
            Function<List<String>, CompletableFuture<List<User>>> table,
            PasswordChecks passwords,
            Consumer<Set<String>> onNewRows,
            Times times) {
        this.reads = new UserReads(table, this::onAnswer, user -> readAgain(user, true), thread);
        this.passwords = passwords;
        this.onNewRows = onNewRows;
        this.times = times;
        thread.setRemoveOnCancelPolicy(true);
        var unused = after(times.round, this::stepRound);
    }

    static Thread newThread(Runnable task) {
        Thread made = new Thread(task, "twinlog-logins");
        made.setDaemon(true);
        return made;
    }

    /**
     * Checks a new connection against a read that begins after this call. {@link #end} it when the connection has closed.
     *
     * @param onRevoked closes the connection, with no wait. It runs at most once, and only after an acceptance
     */
    Login open(String user, byte[] password, @Nullable String clientId, Runnable onRevoked) {
        Login login = new Login(user, password, clientId, false, onRevoked);
        thread.execute(() -> begin(login));
        return login;
    }

    /**
     * For a connection that another login module has let in. It needs no row. Once one accepts its password, it is a login like
     * any other. It is also revoked if that cannot be checked.
     */
    Login openDormant(String user, byte[] password, Runnable onRevoked) {
        Login login = new Login(user, password, null, true, onRevoked);
        thread.execute(() -> {
            Account account = enter(login);
            login.firstRead.complete(account.row);
            judge(login, account);
            readAgain(user, true);
        });
        return login;
    }

    void end(Login login) {
        thread.execute(() -> remove(login));
    }

    /** The user's roles, with no wait, if an open connection has this password. */
    Optional<Set<String>> rolesInUse(String user, String password) {
        return Optional.ofNullable(accounts.get(user))
                .filter(account -> account.inUse.containsKey(textOf(password.getBytes(UTF_8))))
                .map(account -> account.row.roles());
    }

    void onChange(String user) {
        thread.execute(() -> readAgain(user, true));
    }

    void onMissedChanges() {
        thread.execute(() -> accounts.keySet().forEach(user -> readAgain(user, false)));
    }

    private Account enter(Login login) {
        Account account = accounts.computeIfAbsent(login.user, first -> new Account());
        account.logins.add(login);
        return account;
    }

    private void begin(Login login) {
        Account account = enter(login);
        Future<?> timeout =
                after(times.read, () -> fail(login, new TimeoutException("Twinlog did not answer in time")));
        var unused = reads.read(login.user, true).whenComplete((row, error) -> {
            timeout.cancel(false);
            if (error != null) {
                fail(login, error);
            } else {
                login.firstRead.complete(row);
                judge(login, account);
            }
        });
    }

    private void stepRound() {
        round = round.hasNext() ? round : accounts.keySet().iterator();
        for (int i = 0; i < ROUND_STEP && round.hasNext(); i++) {
            readAgain(round.next(), false);
        }
        var unused = after(times.round, this::stepRound);
    }

    private void readAgain(String user, boolean isUrgent) {
        if (accounts.containsKey(user)) {
            var unused = reads.read(user, isUrgent);
        }
    }

    private void onAnswer(List<String> users, List<User> rows) {
        Map<String, User> former = new HashMap<>();
        for (int i = 0; i < users.size(); i++) {
            Account account = accounts.get(users.get(i));
            if (account != null && !account.row.equals(rows.get(i))) {
                former.put(users.get(i), account.row);
                account.row = rows.get(i);
            }
        }
        if (!former.isEmpty()) {
            onNewRows.accept(former.keySet());
        }
        former.forEach((user, row) -> judgeAll(Objects.requireNonNull(accounts.get(user)), row));
    }

    private void judgeAll(Account account, User former) {
        boolean lostARole = !account.row.roles().containsAll(former.roles());
        for (Login login : List.copyOf(account.logins)) {
            if (lostARole && login.acceptedBy != null) {
                refuse(login, Verdict.BAD_USER);
            } else if (login.firstRead.isDone()) {
                judge(login, account);
            }
        }
    }

    private void judge(Login login, Account account) {
        User row = account.row;
        PasswordHash match = login.match;
        if (login.onRevoked == null) {
            return;
        } else if (match != null && row.passwords().contains(match)) {
            conclude(login, account, Optional.of(match));
            return;
        }
        login.match = null;
        if (match != null) {
            var unused = after(times.rehash, () -> {
                if (login.match == null) {
                    refuse(login, Verdict.BAD_USER);
                }
            });
        }
        var unused = passwords
                .find(row.passwords(), login.password)
                .whenCompleteAsync(
                        (found, error) -> {
                            if (login.onRevoked == null || !account.row.equals(row)) {
                                return;
                            } else if (error != null) {
                                fail(login, error);
                            } else {
                                conclude(login, account, found);
                            }
                        },
                        thread);
    }

    private void conclude(Login login, Account account, Optional<PasswordHash> match) {
        if (match.isEmpty()) {
            if (!login.isDormant()) {
                refuse(login, Verdict.BAD_USER);
            }
        } else if (login.clientId != null && !account.row.mayUse(login.clientId)) {
            refuse(login, Verdict.BAD_ID);
        } else {
            if (login.acceptedBy == null) {
                account.inUse.merge(textOf(login.password), 1, Integer::sum);
            }
            login.match = match.get();
            login.acceptedBy = account.row;
            login.verdict.complete(Verdict.ACCEPTED);
        }
    }

    private void fail(Login login, Throwable error) {
        login.firstRead.completeExceptionally(error);
        login.verdict.completeExceptionally(error);
        refuse(login, Verdict.BAD_USER);
    }

    /** Revokes a login that was accepted before, or is dormant. */
    private void refuse(Login login, Verdict why) {
        Runnable revoke = login.acceptedBy == null && !login.isDormant() ? null : login.onRevoked;
        remove(login);
        login.acceptedBy = null;
        login.verdict.complete(why);
        if (revoke != null) {
            revoke.run();
        }
    }

    private void remove(Login login) {
        login.onRevoked = null;
        Account account = accounts.get(login.user);
        if (account == null || !account.logins.remove(login)) {
            return;
        }
        if (login.acceptedBy != null) {
            account.inUse.computeIfPresent(textOf(login.password), (text, count) -> count == 1 ? null : count - 1);
        }
        if (account.logins.isEmpty()) {
            accounts.remove(login.user);
            reads.cancel(login.user);
        }
    }

    /** A broker may keep a password only as text, even if the client sent other bytes. */
    private static String textOf(byte[] password) {
        return PasswordHash.fingerprint(new String(password, UTF_8).getBytes(UTF_8));
    }

    private Future<?> after(Duration pause, Runnable task) {
        return thread.schedule(task, pause.toNanos(), TimeUnit.NANOSECONDS);
    }

    @Override
    public void close() {
        thread.shutdownNow();
        passwords.close();
    }
}
