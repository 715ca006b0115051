package io.twinlog.bench.claim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.Shuffler;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ClaimsTest {
    enum Flaw {
        NONE,
        LOSES_A_CLAIM,
        RUNS_A_CLAIM_TWICE,
        FORGETS_THE_OLD_RECORD,
        DAMAGES_A_RECORD,
        GOES_BACK_IN_VERSION,
        ENDS_WITHOUT_A_CLIENT,
        ENDS_WITHOUT_A_CONNECTION
    }

    @Test
    void acceptsASoundStore() {
        assertThat(run(Flaw.NONE).examples()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(value = Flaw.class, mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void catchesAStoreThatOnce(Flaw flaw) {
        assertThat(run(flaw).count()).isPositive();
    }

    private static Findings run(Flaw flaw) {
        LoadOptions options = new LoadOptions();
        options.devices = 100;
        options.threads = 2;
        try (Claims claims = Claims.load(options, new MapStore(flaw), _ -> {})) {
            claims.driver().run(20_000, Duration.ofMillis(200), _ -> {});
            claims.verify();
            return claims.wrongAnswers();
        }
    }

    private static final class MapStore implements ClaimStore {
        private final Shuffler network = new Shuffler();
        private final Map<String, byte[]> records = new HashMap<>();
        private final Map<String, byte[]> connections = new HashMap<>();
        private final Flaw flaw;
        private long position;

        MapStore(Flaw flaw) {
            this.flaw = flaw;
        }

        @Override
        public void loadUsers(int count, IntFunction<byte[]> profile) {}

        @Override
        public void send(Claim claim) {
            network.later(() -> run(claim));
        }

        private synchronized void run(Claim claim) {
            Flaw shown = ++position == 1000 ? flaw : Flaw.NONE;
            byte[] record = claim.record();
            if (shown == Flaw.DAMAGES_A_RECORD) {
                record[100]++;
            } else if (shown == Flaw.RUNS_A_CLAIM_TWICE) {
                records.put(claim.clientId(), record);
            }
            byte[] old =
                    shown == Flaw.LOSES_A_CLAIM ? records.get(claim.clientId()) : records.put(claim.clientId(), record);
            connections.put(claim.clientId(), claim.connectionId());
            long version = shown == Flaw.GOES_BACK_IN_VERSION ? 1 : position;
            network.later(() -> claim.succeed(1, version, shown == Flaw.FORGETS_THE_OLD_RECORD ? null : old));
        }

        @Override
        public synchronized long scanClients(BiConsumer<String, byte[]> each) {
            records.entrySet().stream()
                    .skip(flaw == Flaw.ENDS_WITHOUT_A_CLIENT ? 1 : 0)
                    .forEach(row -> each.accept(row.getKey(), row.getValue()));
            return 1;
        }

        @Override
        public synchronized void scanConnections(long epoch, BiConsumer<byte[], String> each) {
            connections.entrySet().stream()
                    .skip(flaw == Flaw.ENDS_WITHOUT_A_CONNECTION ? 1 : 0)
                    .forEach(row -> each.accept(row.getValue(), row.getKey()));
        }

        @Override
        public void close() {
            network.close();
        }
    }
}
