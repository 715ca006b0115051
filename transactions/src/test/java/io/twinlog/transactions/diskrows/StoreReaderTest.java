package io.twinlog.transactions.diskrows;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.ports.Clock;
import io.twinlog.ports.Store;
import io.twinlog.transactions.state.DiskState;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreReaderTest {
    private static final long MILLISECOND = 1_000_000;

    private record Get(List<byte[]> keys, Consumer<List<Optional<byte[]>>> done) {
        void answer(int value) {
            done.accept(Collections.nCopies(keys.size(), Optional.of(new byte[] {(byte) value})));
        }
    }

    private final Deque<Get> gets = new ArrayDeque<>();
    private final DiskState state = new DiskState();
    private long now;
    private long askedBytes;
    private StoreReader reader;

    @BeforeEach
    @SuppressWarnings("unchecked")
    void open() {
        Store store = (Store) Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, (_, method, arguments) -> {
                    if (method.getName().equals("scanBriefly")) {
                        askedBytes += (int) arguments[3];
                        return null;
                    }
                    assertThat(method.getName()).isEqualTo("getLeading");
                    gets.add(new Get((List<byte[]>) arguments[0], (Consumer<List<Optional<byte[]>>>) arguments[2]));
                    return null;
                });
        state.load(List.of());
        reader = new StoreReader(
                store,
                state,
                new Clock() {
                    @Override
                    public long nowNanos() {
                        return now;
                    }

                    @Override
                    public long wallMillis() {
                        return 0;
                    }
                },
                () -> null);
    }

    private void fetch(Consumer<List<FetchResult>> done) {
        reader.fetch(List.of(new FetchRequest(new byte[] {1}, null, 1)), () -> false, done);
    }

    @Test
    void aReadThatAReplacedStoreHadIsAskedOfTheNewOne() {
        List<FetchResult> found = new ArrayList<>();
        fetch(found::addAll);
        reader.poll();
        state.load(List.of());
        reader.poll();

        gets.removeFirst().answer(1);
        gets.removeFirst().answer(2);

        assertThat(found).hasSize(1);
        assertThat(found.getFirst().page().rows().getFirst().value()).containsExactly(2);
    }

    private static FetchRequest scanOf(int prefix) {
        return new FetchRequest(new byte[] {(byte) prefix}, new byte[] {(byte) (prefix + 1)}, 10);
    }

    @Test
    void theScansInFlightAskForLittle() {
        reader.fetch(IntStream.range(0, 40).mapToObj(StoreReaderTest::scanOf).toList(), () -> false, _ -> {});
        reader.poll();

        assertThat(askedBytes).isBetween(1L, 8L << 20);
    }

    @Test
    void fetchesDoNotPileUpRowsWhileTheyWaitForTheirScans() {
        List<FetchResult> delivered = new ArrayList<>();
        for (int i = 0; i < 30; i++) {
            reader.fetch(List.of(new FetchRequest(new byte[] {1}, null, 1), scanOf(2)), () -> false, delivered::addAll);
            reader.poll();
            gets.removeFirst().done.accept(List.of(Optional.of(new byte[1 << 20])));
        }

        assertThat(delivered).hasSizeGreaterThanOrEqualTo(30 - 16);
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 1_000})
    void atThreeTimesItsSpeedTheDiskStaysBusyAndTheExpectedWaitComesTrue(long acceptedMs) {
        List<Long> waits = new ArrayList<>();
        for (now = 0; now < 3_000 * MILLISECOND; now += MILLISECOND) {
            long asked = now;
            for (int i = 0; i < 96 && reader.waitNanos() <= acceptedMs * MILLISECOND; i++) {
                fetch(_ -> waits.add(now - asked));
            }
            reader.poll();
            gets.removeFirst().answer(1);
            gets.removeFirst().answer(1);
        }

        assertThat(waits).hasSizeGreaterThan(95_000);
        assertThat(Collections.max(waits))
                .isBetween(acceptedMs * MILLISECOND * 9 / 10, acceptedMs * MILLISECOND * 11 / 10);
    }
}
