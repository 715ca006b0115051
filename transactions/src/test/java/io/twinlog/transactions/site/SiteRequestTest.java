package io.twinlog.transactions.site;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.AuditNote;
import io.twinlog.transactions.state.Branch;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.LastWrites;
import io.twinlog.transactions.state.LostCopies;
import io.twinlog.transactions.state.RevocationWait;
import io.twinlog.transactions.state.SchemaChange;
import io.twinlog.transactions.state.SiteMarks;
import io.twinlog.transactions.state.SiteProgress;
import io.twinlog.transactions.state.SiteRecord;
import io.twinlog.transactions.state.TrimmedEnds;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SiteRequestTest {
    private static final int ROUNDS = 5000;

    private final Random random = new Random(Long.getLong("seed", 1));

    private long number() {
        return random.nextLong() >>> random.nextInt(1, Long.SIZE);
    }

    private byte[] bytes() {
        byte[] bytes = new byte[random.nextInt(20)];
        random.nextBytes(bytes);
        return bytes;
    }

    private LostCopies lost() {
        return new LostCopies(new Version(number(), 1), new Version(number(), 2), List.of(random.nextInt()));
    }

    private SiteRecord record() {
        SiteProgress progress = new SiteProgress(
                new ChangePosition(new Version(number(), number()), number(), number(), random.nextLong()),
                number(),
                random.nextBoolean() ? null : bytes(),
                number(),
                number(),
                random.nextBoolean(),
                new LastWrites(new Version(number(), 1), Map.of(8, new Version(1, number()))));
        SiteRecord.Phase phase = SiteRecord.Phase.values()[random.nextInt(SiteRecord.Phase.values().length)];
        return new SiteRecord(
                random.nextLong(),
                number(),
                phase,
                number(),
                random.nextLong(),
                number(),
                number(),
                progress,
                new Branch(random.nextLong(), progress.position(), number()),
                new RevocationWait(number(), number(), "n1"),
                "why",
                random.nextBoolean()
                        ? SiteMarks.NONE
                        : new SiteMarks(
                                        number(),
                                        number(),
                                        List.of(),
                                        List.of(),
                                        TrimmedEnds.NONE
                                                .past(new Version(number(), 7))
                                                .pastMoved(List.of(-3)))
                                .losing(lost())
                                .discarding(new Version(number(), 1), new Version(number(), 2)));
    }

    private SiteRequest request() {
        SchemaChange.Edit change =
                new SchemaChange.Edit(new SchemaEdit(number(), number(), 9, List.of(8), List.of()), "t");
        List<SiteRequest> all = List.of(
                new SiteRequest.Look(),
                new SiteRequest.ReadSchema(),
                new SiteRequest.ReadRows(bytes()),
                new SiteRequest.Pair(random.nextLong(), number()),
                new SiteRequest.Enlist(
                        random.nextLong(), number(), random.nextLong(), SiteRequest.Proviso.STILL_COPYING),
                new SiteRequest.Enlist(
                        random.nextLong(),
                        number(),
                        random.nextLong(),
                        new SiteRequest.Proviso(false, true, List.of("db1:7400"), new Version(number(), 1), lost())),
                new SiteRequest.ReadLost(new Version(number(), number())),
                new SiteRequest.TrimTrail(new Version(number(), 2), random.nextBoolean()),
                new SiteRequest.Follow(record()),
                new SiteRequest.Follow(
                        record(),
                        List.of(new TableRows(random.nextInt(1000), bytes())),
                        change,
                        List.of(new AuditNote(number(), "n1", "root", "", "drop table", "t", "", 1))),
                new SiteRequest.Fence(),
                new SiteRequest.Unpair(),
                new SiteRequest.AskStandby(),
                new SiteRequest.Answer(number(), "n1"),
                new SiteRequest.ReadHolders(),
                new SiteRequest.ForgetHolders(List.of(new Holder("r1", "db1:7400"))),
                new SiteRequest.Promote(random.nextBoolean(), number(), random.nextLong()));
        return all.get(random.nextInt(all.size()));
    }

    @Test
    void everyRequestIsReadAsItWasWritten() {
        for (int round = 0; round < ROUNDS; round++) {
            SiteRequest request = request();
            assertThat(SiteRequest.decode(request.encode()))
                    .hasSameClassAs(request)
                    .usingRecursiveComparison()
                    .isEqualTo(request);
        }
    }

    @Test
    void damagedBytesAreReadOrRefusedCleanly() {
        for (int round = 0; round < ROUNDS; round++) {
            byte[] whole = request().encode();
            whole[random.nextInt(whole.length)] = (byte) random.nextInt();
            byte[] damaged = random.nextBoolean() ? whole : Arrays.copyOf(whole, random.nextInt(whole.length));
            Throwable error = catchThrowable(() -> SiteRequest.decode(damaged));
            if (error != null) {
                assertThat(error).isInstanceOfAny(MalformedException.class, Failure.class);
            }
        }
    }
}
