package io.twinlog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.broker.Ending.Kind;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class EndingsTest {
    private static Request device(String clientId, String user) {
        return new Request(clientId, user, new byte[0], "10.0.0.7:4000");
    }

    private static Login accepted(String tenant) {
        Login login = new Login(Login.Kind.PASSWORD, "ada", "key".getBytes(UTF_8), null, () -> {});
        login.grant = new Login.Grant(
                new User(User.State.ENABLED, List.of(), Set.of(), tenant, List.of(), Map.of(), 0), null);
        return login;
    }

    @Test
    void aFloodOfFailedLoginsPushesOutOnlyItsOwnKind() {
        Endings endings = new Endings(() -> 0);
        endings.note(Kind.DISCONNECTION, device("pump", "ada"), accepted("acme"), Cause.KICKED, null);
        endings.note(Kind.REFUSAL, device("pump", "ada"), accepted("acme"), Cause.LIMIT, null);
        endings.note(Kind.REFUSAL, device("pump", "ada"), null, Cause.WRONG_PASSWORD, null);
        String longest = "x".repeat(65_535);

        for (int i = 0; i < 20_000; i++) {
            endings.note(Kind.REFUSAL, device(i + longest, longest), null, Cause.UNKNOWN_USER, null);
        }

        assertThat(endings.of("pump", null)).map(Ending::cause).containsExactly("kicked", "limit");
        assertThat(endings.of(19_999 + longest, null))
                .map(Ending::user)
                .containsExactly("x".repeat(EndingLog.MOST_CHARS));
        assertThat(endings.count(Kind.REFUSAL, Cause.UNKNOWN_USER)).isEqualTo(20_000);
    }

    @Test
    void anotherTenantsEndingHidesNoEarlierOneOfTheAskers() {
        Endings endings = new Endings(() -> 0);
        endings.note(Kind.REFUSAL, device("pump", "ada"), accepted("acme"), Cause.LIMIT, null);
        endings.note(Kind.REFUSAL, device("pump", "eve"), accepted("globex"), Cause.ID_IN_USE, null);

        assertThat(endings.of("pump", "acme")).map(Ending::cause).containsExactly("limit");
        assertThat(endings.of("pump", null)).map(Ending::cause).containsExactly("id_in_use");
    }

    /** "Aa" and "BB" have one hash. */
    @Test
    void aLogGivesTheLatestOfEachClientIdWhateverItsTexts() {
        List<String> parts = List.of("Aa", "BB", "\0", "é", "\uD83D\uDE00", "y".repeat(40));
        Random random = new Random(65);
        EndingLog log = new EndingLog(Kind.REFUSAL, 4 << 20);
        Map<String, Ending> latest = new HashMap<>();
        int count = 5000;
        for (int i = 0; i < count; i++) {
            StringBuilder id = new StringBuilder();
            random.ints(1 + random.nextInt(4), 0, parts.size()).forEach(at -> id.append(parts.get(at)));
            Cause cause = Cause.values()[random.nextInt(Cause.values().length)];
            String tenant = random.nextBoolean() ? null : "t" + id;
            log.add(device(id.toString(), "u" + i), tenant, cause, "m" + id, i);
            latest.put(
                    id.toString(),
                    new Ending(
                            Kind.REFUSAL,
                            cause.label(),
                            "m" + id,
                            "u" + i,
                            tenant,
                            "10.0.0.7:4000",
                            Duration.ofNanos(count - i)));
        }

        latest.forEach(
                (id, ending) -> assertThat(log.latest(id, any -> true, count)).contains(ending));
        assertThat(log.latest("unseen", any -> true, count)).isEmpty();
    }
}
