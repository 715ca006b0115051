package io.twinlog.client.socket;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.ServerSocketFactory;

/** Times the client alone, open loop, against an {@link EchoNode}. Arguments: clients, calls a second, seconds. */
final class EchoBenchmark {
    private static final int SENDERS = 3;
    private static final Prepared PROGRAM = new Steps().prepare();
    private static final byte[] RECORD = new byte[150];

    private EchoBenchmark() {}

    public static void main(String[] arguments) throws IOException, InterruptedException {
        int rate = Integer.parseInt(arguments[1]);
        int calls = rate * Integer.parseInt(arguments[2]);
        try (EchoNode node = new EchoNode(ServerSocketFactory.getDefault())) {
            List<Twinlog> clients = Stream.generate(() -> Twinlog.connect(node.address()))
                    .limit(Integer.parseInt(arguments[0]))
                    .toList();
            run(clients, rate, calls);
            node.frames.reset();
            long cpuBefore = eventThreadNanos();
            long[] latencies = run(clients, rate, calls);
            double cpuMicros = (eventThreadNanos() - cpuBefore) / 1e3 / calls;
            Arrays.sort(latencies);
            System.out.printf(
                    "p50 %.2f ms, p99 %.2f ms, %d failed, %.1f calls a frame, %.2f us of event thread a call%n",
                    latencies[calls / 2] / 1e6,
                    latencies[calls - calls / 100] / 1e6,
                    Arrays.stream(latencies)
                            .filter(each -> each == Long.MAX_VALUE)
                            .count(),
                    (double) calls / node.frames.sum(),
                    cpuMicros);
        }
    }

    /** Latency runs from the time at which each call was due. */
    private static long[] run(List<Twinlog> clients, int rate, int calls) throws InterruptedException {
        long[] latencies = new long[calls];
        CountDownLatch answered = new CountDownLatch(calls);
        long start = System.nanoTime();
        IntStream.range(0, SENDERS)
                .forEach(sender -> new Thread(() -> {
                            for (int next = sender; next < calls; next += SENDERS) {
                                int call = next;
                                long due = start + call * 1_000_000_000L / rate;
                                while (System.nanoTime() < due) {
                                    LockSupport.parkNanos(due - System.nanoTime());
                                }
                                Arguments values = Arguments.of("a-user-of-16-byt", "a-client-id-of-24-bytes-")
                                        .add(RECORD);
                                clients.get(call % clients.size()).run(PROGRAM, values, (result, error) -> {
                                    latencies[call] = error == null ? System.nanoTime() - due : Long.MAX_VALUE;
                                    answered.countDown();
                                });
                            }
                        })
                        .start());
        answered.await();
        return latencies;
    }

    private static long eventThreadNanos() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(EventLoop.class::isInstance)
                .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.getId()))
                .sum();
    }
}
