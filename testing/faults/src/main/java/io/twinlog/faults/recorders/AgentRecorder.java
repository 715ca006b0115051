package io.twinlog.faults.recorders;

import static io.twinlog.faults.stage.BrokenExpectation.expect;

import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.Devices;
import io.twinlog.broker.policy.Subject;
import io.twinlog.checker.features.Connection;
import io.twinlog.checker.features.Connection.Login;
import io.twinlog.checker.features.ConnectionChecker;
import io.twinlog.checker.features.ConnectionChecker.Kick;
import io.twinlog.checker.features.SessionChecker;
import io.twinlog.checker.features.SessionChecker.Visit;
import io.twinlog.checker.features.Span;
import io.twinlog.checker.features.Validity;
import io.twinlog.client.Columns;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.Waiting;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Collectors;

/**
 * Two agents, which are frozen or restarted now and then. Devices contend for client IDs on both, while an operator kicks them
 * and changes their users. New users keep coming and old ones fall idle, so later traffic does not mend what went wrong.
 */
final class AgentRecorder implements Recorder {
    private static final String USERS = BrokerTables.DEFAULT + "_users";
    private static final String TENANT = "acme";
    private static final int IDS_OF_A_USER = 16;

    private final Context context;
    private final Twinlog db;
    private final Devices devices;
    private final List<Agent> agents;
    /** Each user's latest, which may have been withdrawn. */
    private final List<Login> users = new CopyOnWriteArrayList<>();

    private final Map<Login, Validity> logins = new ConcurrentHashMap<>();
    private final Queue<Kick> kicks = new ConcurrentLinkedQueue<>();
    private final Queue<String> problems = new ConcurrentLinkedQueue<>();
    /** Faults of agents share it. They wait while the record settles, since a restart could mend what is wrong. */
    private final ReadWriteLock calm = new ReentrantReadWriteLock();

    private final AtomicInteger restarts = new AtomicInteger();

    AgentRecorder(Context context) {
        this.context = context;
        Operator operator = context.operator();
        expect(operator.run("brokers", "init").code() == 0, "brokers init failed");
        // It is never reached, but has the connections counted.
        expect(operator.run("limits", "set", "1000000", "--tenant=" + TENANT).code() == 0, "limits set failed");
        operator.addCredential("fleet-operator", "write:" + BrokerTables.DEFAULT + "_*");
        db = operator.connect("fleet-operator");
        devices = new Devices(db, BrokerTables.DEFAULT);
        agents = List.of(new Agent("east"), new Agent("west"));
        addUser();
        Loops loops = context.loops();
        loops.repeat(20, this::connectDevice);
        loops.repeat(100, this::kick);
        loops.repeat(1_000, this::addUser);
        loops.repeat(1_500, this::changeUser);
        agents.forEach(agent -> loops.repeat(40_000, agent::disturb));
    }

    /** Mostly one of the newest. */
    private int anyUser() {
        int count = users.size();
        double meanAge = context.random().nextInt(20) == 0 ? 100 : 4;
        return count - 1 - (int) (context.random().nextExponential() * meanAge) % count;
    }

    /** Some are fought over, and others are used only a few times. */
    private String anyIdOf(int user) {
        return users.get(user).user() + "-" + (int) (Math.pow(context.random().nextDouble(), 3) * IDS_OF_A_USER);
    }

    private void connectDevice() {
        int user = anyUser();
        Login right = users.get(user);
        Login login = switch (context.random().nextInt(20)) {
            case 0 -> new Login(right.user(), "wrong");
            case 1 -> withPassword(right, -1);
            case 2 -> users.get(anyUser());
            default -> right;
        };
        String client = anyIdOf(user);
        Duration stay = context.random().nextInt(4) == 0
                ? Duration.ofMillis(context.random().nextInt(500))
                : null;
        List<Agent> asked = context.random().nextInt(10) == 0 ? agents : List.of(context.anyOf(agents));
        // Half of the users store no sessions, so that their admissions wait for no disk.
        var wish = new SessionStore.Wish(
                context.random().nextInt(5) == 0,
                user % 2 == 0 && context.random().nextInt(5) > 0);
        asked.forEach(agent -> agent.adapter.admit(client, login, wish, stay));
    }

    /** A user's passwords are consecutive numbers. */
    private static Login withPassword(Login login, int offset) {
        return new Login(login.user(), Long.toString(Long.parseLong(login.password()) + offset));
    }

    private void kick() {
        String client = anyIdOf(anyUser());
        long start = context.now();
        boolean acknowledged = Calls.attempt(() -> devices.kick(client));
        kicks.add(new Kick(client, new Span(start, context.now()), acknowledged));
    }

    private void addUser() {
        Login login = new Login("u" + users.size(), Long.toString(1_000L * users.size()));
        logins.put(login, Validity.from(insist(() -> db.put(USERS, row(login, true)))));
        users.add(login);
    }

    /** Deletes or disables a user, or gives it a new password, which also undoes those. */
    private void changeUser() {
        int user = anyUser();
        Login old = users.get(user);
        Span span = switch (context.random().nextInt(4)) {
            case 0 -> insist(() -> db.delete(USERS, Columns.with("name", old.user())));
            case 1 -> insist(() -> db.put(USERS, row(old, false)));
            default -> {
                Login next = withPassword(old, 1);
                users.set(user, next);
                Span given = insist(() -> db.put(USERS, row(next, true)));
                logins.put(next, Validity.from(given));
                yield given;
            }
        };
        logins.computeIfPresent(old, (_, validity) -> validity.until(span));
    }

    private static Columns row(Login login, boolean enabled) {
        return Columns.with("name", login.user())
                .and("keyHash", sha256(login.password()))
                .and("enabled", enabled)
                .and("tenant", TENANT)
                .and("clientIds", login.user() + "-*");
    }

    private static String sha256(String password) {
        try {
            return HexFormat.of()
                    .formatHex(MessageDigest.getInstance("SHA-256").digest(password.getBytes(StandardCharsets.UTF_8)));
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    private Span insist(Runnable write) {
        long start = context.now();
        context.stage().await(() -> Calls.attempt(write), "a user could not be written");
        return new Span(start, context.now());
    }

    private List<Connection> connections() {
        return agents.stream()
                .flatMap(agent -> agent.adapter.connections().stream())
                .toList();
    }

    @Override
    public void settle() {
        calm.writeLock().lock();
        try {
            if (problems.isEmpty() && !Waiting.until(() -> unsettled().isEmpty(), Loops.PATIENCE)) {
                problems.add("the connections had not settled at %.0f s"
                        .formatted(context.stage().chronicle().now()));
                problems.addAll(unsettled());
            }
        } finally {
            calm.writeLock().unlock();
        }
    }

    private List<String> unsettled() {
        long start = context.now();
        Map<String, String> listed = new HashMap<>();
        if (!Calls.attempt(
                () -> devices.list().forEach(device -> listed.put(device.clientId(), device.connection())))) {
            return List.of("the devices cannot be listed");
        }
        // News of the latest takeovers is still on its way.
        context.stage().pass(0.2);
        Span span = new Span(start, context.now());
        return new ConnectionChecker(connections(), kicks, logins).checkSettled(span, listed);
    }

    @Override
    public Judgement judge() {
        settle();
        agents.forEach(Agent::expectAlive);
        if (!Waiting.until(() -> surplusCount() == 0, Loops.PATIENCE)) {
            problems.add("the tenant's count of connections is off by " + surplusCount());
        }
        List<Visit> visits = agents.stream()
                .flatMap(agent -> agent.adapter.visits().stream())
                .toList();
        problems.addAll(SessionChecker.check(visits));
        List<Connection> all = connections();
        problems.addAll(new ConnectionChecker(all, kicks, logins).check());
        Map<Boolean, Map<String, Long>> ends = all.stream()
                .collect(Collectors.partitioningBy(
                        Connection::wasAdmitted,
                        Collectors.groupingBy(
                                any -> any.why().isEmpty() ? "open" : any.why(), TreeMap::new, Collectors.counting())));
        if (all.stream()
                        .filter(Connection::wasAdmitted)
                        .map(Connection::broker)
                        .distinct()
                        .count()
                < agents.size()) {
            problems.add("an agent admitted nobody");
        }
        return new Judgement(
                "admitted %s, refused %s, %,d stored sessions met, %d restarts"
                        .formatted(
                                ends.get(true),
                                ends.get(false),
                                visits.stream()
                                        .filter(visit -> visit.session() != null)
                                        .count(),
                                restarts.get()),
                List.copyOf(problems));
    }

    private long surplusCount() {
        return devices.countedFor(Subject.tenant(TENANT))
                - connections().stream().filter(any -> any.why().isEmpty()).count();
    }

    private final class Agent {
        final Adapter adapter;
        private final String name;
        private Process process;

        Agent(String name) {
            this.name = name;
            context.operator().addBroker(name);
            adapter = new Adapter(name, context::now);
            process = start();
        }

        private Process start() {
            Path socket = context.operator().file(name + ".sock");
            Process started = context.operator().start(name, "agent", "--broker=" + name, "--socket=" + socket);
            context.stage().await(() -> adapter.attach(socket), "the agent " + name + " did not start");
            return started;
        }

        void expectAlive() {
            if (!process.isAlive()) {
                problems.add("the agent " + name + " exited by itself with " + process.exitValue());
            }
        }

        void disturb() {
            calm.readLock().lock();
            try {
                expectAlive();
                if (context.random().nextInt(3) == 0) {
                    context.stage().chronicle().say("freeze the agent " + name);
                    context.freeze(process, 8_000);
                } else {
                    context.stage().chronicle().say("restart the agent " + name);
                    context.end(process);
                    context.loops().pause(5_000);
                    process = start();
                    restarts.incrementAndGet();
                }
            } finally {
                calm.readLock().unlock();
            }
        }
    }
}
