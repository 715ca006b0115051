package io.twinlog.node.integrity;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Storage;
import io.twinlog.transactions.state.Disputes;
import io.twinlog.transactions.state.TableRef;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What is written is read back, and damaged bytes give a value or a {@link MalformedException}. */
class EncodingTest {
    private static final int ROUNDS = 2000;

    private final Random random = new Random(1);

    @Test
    void notes() {
        for (int round = 0; round < ROUNDS; round++) {
            String origin = name();
            ChecksumSample reading = new ChecksumSample(any(Storage.values()), random.nextLong(), random.nextLong());
            Map<TableRef, RowDigest> digests = Map.of(table(), new RowDigest(random.nextInt(1000), random.nextLong()));
            ChecksumMessage note = any(new ChecksumMessage[] {
                new ChecksumMessage.Question(reading),
                new ChecksumMessage.Answer(reading, origin),
                new ChecksumMessage.Appeal(),
                new ChecksumMessage.Invalidate(reading.storage()),
                new ChecksumMessage.Findings(
                        random.nextLong(),
                        name(),
                        any(ChecksumMessage.Stage.values()),
                        round,
                        1,
                        origin,
                        name(),
                        digests),
                new ChecksumMessage.Verdict(
                        random.nextLong(),
                        some(this::table),
                        any(ChecksumMessage.Scope.values()),
                        random.nextInt(1 << 30))
            });
            check(note, note.encode(), ChecksumMessage::decode);
        }
    }

    @Test
    void theFindingsOfRelease07BeforeItsFirstStep() {
        ByteSink sent =
                new ByteSink().writeByte(0xFF).writeByte(2).writeLong(77).writeString("n2");
        sent.writeByte(2).writeVarLong(3).writeVarLong(1);

        assertThat(ChecksumMessage.decode(sent.toByteArray()))
                .isEqualTo(
                        new ChecksumMessage.Findings(77, "n2", ChecksumMessage.Stage.SPOILED, 3, 1, "", "", Map.of()));
    }

    @Test
    void disputes() {
        for (int round = 0; round < ROUNDS; round++) {
            Disputes disputes =
                    new Disputes(some(() -> new Disputes.Dispute(table(), random.nextBoolean(), some(this::name))));
            check(
                    disputes,
                    disputes.write(new ByteSink()).toByteArray(),
                    bytes -> Disputes.read(new ByteSource(bytes)));
        }
    }

    private <T> void check(T value, byte[] bytes, Function<byte[], T> reader) {
        assertThat(reader.apply(bytes)).isEqualTo(value);
        byte[] damaged = Arrays.copyOf(bytes, 1 + random.nextInt(bytes.length));
        damaged[random.nextInt(damaged.length)] = (byte) random.nextInt();
        Throwable thrown = catchThrowable(() -> reader.apply(damaged));
        assertThat(thrown == null || thrown instanceof MalformedException)
                .as("%s", thrown)
                .isTrue();
    }

    private <T> T any(T[] values) {
        return values[random.nextInt(values.length)];
    }

    private <T> List<T> some(Supplier<T> maker) {
        return Stream.generate(maker).limit(random.nextInt(4)).toList();
    }

    private String name() {
        return "n".repeat(random.nextInt(4));
    }

    private TableRef table() {
        return new TableRef(random.nextInt(Integer.MAX_VALUE), random.nextBoolean());
    }
}
