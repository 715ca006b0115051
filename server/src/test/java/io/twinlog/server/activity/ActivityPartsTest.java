package io.twinlog.server.activity;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twinlog.node.activity.ClientId;
import io.twinlog.node.activity.SlowCall;
import io.twinlog.node.activity.SlowCalls;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Failure;
import io.twinlog.transactions.execute.RunOutline;
import io.twinlog.transactions.locks.Origin;
import io.twinlog.transactions.state.AuditNote;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ActivityPartsTest {
    private static final long NOW_MILLIS = 1_800_000_000_000L;
    private static final int TRIES = 5000;

    private final Random random = new Random(Long.getLong("seed", 1));

    private String textOf(String letters, int most) {
        int[] points = letters.codePoints().toArray();
        return IntStream.range(0, random.nextInt(most))
                .mapToObj(_ -> Character.toString(points[random.nextInt(points.length)]))
                .collect(Collectors.joining());
    }

    @Test
    void anAgeAndItsTimeMeanTheSame() {
        for (int i = 0; i < TRIES; i++) {
            int minutes = random.nextInt(1_000_000);
            long expected = NOW_MILLIS - TimeUnit.MINUTES.toMillis(minutes);
            assertThat(Audit.parseSince(minutes + "m", NOW_MILLIS)).isEqualTo(expected);
            assertThat(Audit.parseSince(Instant.ofEpochMilli(expected).toString(), 0))
                    .isEqualTo(expected);
        }
        assertThat(Audit.parseSince("999999d", NOW_MILLIS)).isZero();
    }

    @Test
    void aClientsNameIsReadBack() {
        for (int i = 0; i < TRIES; i++) {
            ClientId id = new ClientId("n" + textOf("a1.-_", 8), random.nextLong(1, 1L << 60));
            assertThat(ClientId.parse(ClientId.format(id.node(), id.connection())))
                    .isEqualTo(id);
        }
    }

    @Test
    void anyOtherTextIsReadOrRefusedAsBadInput() {
        for (int i = 0; i < TRIES; i++) {
            String text = textOf("0129zsmhd.-+:TZ\n", 26);
            for (Runnable parse :
                    List.<Runnable>of(() -> Audit.parseSince(text, NOW_MILLIS), () -> ClientId.parse(text))) {
                Throwable error = catchThrowable(parse::run);
                assertThat(error == null || error instanceof Failure).as(text).isTrue();
            }
        }
    }

    @Test
    void aNoteIsBoundedAndStaysText() {
        for (int i = 0; i < TRIES / 10; i++) {
            String target = textOf("a\0\u00e9\ud83d\ude00", 2 * AuditNote.MOST_CHARS);
            AuditNote note = new AuditNote(random.nextLong(), "n1", "ada", "", "drop table", target, "no right", 1);
            AuditNote done = new AuditNote(0, "n1", "ada", "", "drop table", target.repeat(100), "", 1);
            ByteSink out = new ByteSink();
            note.write(out);

            assertThat(note.target()).hasSizeLessThanOrEqualTo(AuditNote.MOST_CHARS);
            assertThat(done.target()).hasSizeLessThanOrEqualTo(AuditNote.MOST_TARGET_CHARS);
            assertThat(UTF_8.newEncoder().canEncode(note.target() + done.target()))
                    .isTrue();
            assertThat(AuditNote.read(new ByteSource(out.toByteArray()))).isEqualTo(note);
        }
    }

    @Test
    void oneCredentialsReportsLeaveRoomForAnothers() {
        ReportRates rates = new ReportRates();
        int flooding = 0;
        for (int millis = 0; millis < 10_000; millis++) {
            long now = TimeUnit.MILLISECONDS.toNanos(millis);
            flooding += rates.take("eve", now) ? 1 : 0;
            assertThat(millis % 500 != 0 || rates.take("ada", now)).isTrue();
        }
        assertThat(flooding).isBetween(10 * ReportRates.OF_A_CREDENTIAL, 12 * ReportRates.OF_A_CREDENTIAL + 1);
    }

    @Test
    void aFloodOfSlowCallsHidesNeitherTheWorstNorAnothers() {
        SlowCalls log = new SlowCalls();
        log.add(slow("ada", "worst", 0, 5000));
        for (int millis = 0; millis < 100_000; millis++) {
            log.add(slow("eve", "program " + millis, millis, 11));
        }
        log.add(slow("bob", "last", 99_999, 11));

        assertThat(log.all())
                .hasSizeLessThan(200)
                .map(call -> call.outline().program())
                .contains("worst", "last");
    }

    private static SlowCall slow(String credential, String program, long atMillis, long millis) {
        return new SlowCall(
                atMillis,
                TimeUnit.MILLISECONDS.toNanos(millis),
                new Origin(credential, "", 1),
                new RunOutline(program, List.of()),
                1,
                Map.of(),
                null,
                "ok");
    }
}
