package io.twinlog.agent;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.twinlog.broker.passwords.PasswordHash;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.Writer;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.SocketChannel;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/**
 * Sends an agent admissions at a fixed rate, and times each from when it was due. Each that is displaced is
 * released. With the argument {@code users} it prints the users, for {@code twinlog users import - --format emqx}. Otherwise
 * the arguments are the socket, the agent's process ID, the rate, the seconds, and how many client IDs each user has.
 */
final class AdmissionBenchmark {
    private static final int USERS = 100_000;
    private static final int WRONG_PASSWORD_EVERY = 100;

    private final Queue<String> losers = new ConcurrentLinkedQueue<>();
    private final Histogram micros = new Histogram(3);
    private final long start = System.nanoTime();
    private final long rate;
    private final long total;
    private final int idsOfAUser;
    private long wrongAnswers;
    private long unavailable;

    private AdmissionBenchmark(long rate, long seconds, int idsOfAUser) {
        this.idsOfAUser = idsOfAUser;
        this.rate = rate;
        this.total = rate * seconds;
    }

    public static void main(String[] arguments) throws IOException {
        if (arguments[0].equals("users")) {
            System.out.println("user_id,password_hash,salt");
            for (int user = 0; user < USERS; user++) {
                String salt = "salt-" + user;
                System.out.println("user-" + user + ","
                        + PasswordHash.fingerprint((salt + keyOf(user)).getBytes(ISO_8859_1)) + "," + salt);
            }
            return;
        }
        ProcessHandle agent = ProcessHandle.of(Long.parseLong(arguments[1])).orElseThrow();
        long cpuBefore = agent.info().totalCpuDuration().orElseThrow().toNanos();
        try (SocketChannel socket = SocketChannel.open(UnixDomainSocketAddress.of(arguments[0]))) {
            AdmissionBenchmark run = new AdmissionBenchmark(
                    Long.parseLong(arguments[2]), Long.parseLong(arguments[3]), Integer.parseInt(arguments[4]));
            BufferedReader in =
                    new BufferedReader(Channels.newReader(socket, ISO_8859_1.newDecoder(), 1 << 16), 1 << 16);
            run.send(
                    Channels.newWriter(socket, ISO_8859_1.newEncoder(), 1 << 16),
                    Thread.ofPlatform().start(() -> run.receive(in)));
            run.report(agent.info().totalCpuDuration().orElseThrow().toNanos() - cpuBefore);
        }
    }

    private static String keyOf(int user) {
        return Long.toHexString(new Random(user).nextLong()).repeat(3);
    }

    private long dueAt(long id) {
        return start + id * 1_000_000_000 / rate;
    }

    private void send(Writer out, Thread receiver) throws IOException {
        Random random = new Random();
        for (long id = 0; receiver.isAlive(); LockSupport.parkNanos(200_000)) {
            for (int burst = 0; burst < 256 && id < total && dueAt(id) <= System.nanoTime(); burst++, id++) {
                // A hundredth of the devices make a tenth of the connections.
                int user = (int) (USERS * Math.pow(random.nextDouble(), 2));
                String password = id % WRONG_PASSWORD_EVERY == 0 ? "wrong" : keyOf(user);
                out.write("{\"id\":" + id + ",\"op\":\"admit\",\"client\":\"device-" + user + "-"
                        + random.nextInt(idsOfAUser) + "\",\"user\":\"user-" + user + "\",\"password\":\"" + password
                        + "\"}\n");
            }
            for (String loser = losers.poll(); loser != null; loser = losers.poll()) {
                out.write("{\"id\":-1,\"op\":\"release\"," + loser + "}\n");
            }
            out.flush();
        }
    }

    private void receive(BufferedReader in) {
        for (var lines = in.lines().iterator(); micros.getTotalCount() < total; ) {
            String line = lines.next();
            if (line.startsWith("{\"event\":\"close\"")) {
                losers.add(line.substring(line.indexOf(',') + 1, line.indexOf(",\"why\"")));
            } else if (line.startsWith("{\"id\":") && !line.startsWith("{\"id\":-")) {
                long id = Long.parseLong(line.substring("{\"id\":".length(), line.indexOf(',')));
                micros.recordValue((System.nanoTime() - dueAt(id)) / 1000);
                if (line.contains("\"unavailable\"")) {
                    unavailable++;
                } else if (!line.contains(id % WRONG_PASSWORD_EVERY == 0 ? "\"bad_user\"" : "\"ticket\"")) {
                    wrongAnswers++;
                }
            }
        }
    }

    private void report(long agentNanos) {
        System.out.printf(
                "%.0f admissions/s, p50 %.1f ms, p99 %.1f ms, %.1f us of the agent's CPU each, %d unavailable, %d wrong%n",
                micros.getTotalCount() * 1e9 / (System.nanoTime() - start),
                micros.getValueAtPercentile(50) / 1e3,
                micros.getValueAtPercentile(99) / 1e3,
                agentNanos / 1e3 / total,
                unavailable,
                wrongAnswers);
    }
}
