package io.twinlog.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CodecTest {
    private static final Step ABORT = new Step.Abort(new Expression.Argument(0));

    private final List<Request> requests = new ArrayList<>();
    private final List<Failure> refusals = new ArrayList<>();

    @Property(tries = 1500, seed = "1")
    void aRequestSurvivesTheWire(@ForAll long seed) {
        Request sent = new RandomMessages(seed).request();
        requests.clear();
        decode(encode(sent));
        assertThat(requests).usingRecursiveComparison().isEqualTo(List.of(sent));
    }

    @Property(tries = 1000, seed = "2")
    void aReplySurvivesTheWire(@ForAll long seed) {
        Reply sent = new RandomMessages(seed).reply();
        ByteSource bytes = new ByteSource(encode(sent));
        assertThat(ReplyCodec.read(bytes)).usingRecursiveComparison().isEqualTo(sent);
        assertThat(bytes.remaining()).isZero();
    }

    @Property(tries = 300, seed = "5")
    void sharedChangesSurviveTheirEncoding(@ForAll long seed) {
        List<Reply.Change> sent = new RandomMessages(seed).changes(true).changes();
        assertThat(ReplyCodec.decodeChanges(ReplyCodec.encodeChanges(sent)))
                .usingRecursiveComparison()
                .isEqualTo(sent);
    }

    @Test
    void aLongBatchIsSplitIntoFramesThatTheDecoderTakes() {
        FrameWriter writer = new FrameWriter();
        List<Request> sent =
                Stream.generate(new RandomMessages(3)::request).limit(3000).toList();
        sent.forEach(writer::add);
        int frames = 0;
        for (ByteSource in = new ByteSource(writer.finish().toByteArray()); in.hasRemaining(); frames++) {
            decode(in.readRaw(Wire.checkFrameLength(in.readInt(), Wire.REQUEST_FRAME_BYTES)));
        }
        assertThat(frames).isGreaterThan(2);
        assertThat(requests.stream().map(CodecTest::encode))
                .containsExactlyElementsOf(sent.stream().map(CodecTest::encode).toList());
    }

    @Test
    void damagedBytesAreDecodedOrCalledMalformedAndNothingElse() {
        Random random = new Random(4);
        RandomMessages messages = new RandomMessages(4);
        int malformed = 0;
        int tries = 60_000;
        for (int i = 0; i < tries; i++) {
            try {
                if (i % 3 == 0) {
                    ReplyCodec.read(new ByteSource(damage(encode(messages.reply()), random)));
                } else {
                    requests.clear();
                    decode(damage(encode(messages.request()), random));
                }
            } catch (MalformedException expected) {
                malformed++;
            }
        }
        assertThat(malformed).isBetween(tries / 10, tries - tries / 10);
        assertThat(refusals).isNotEmpty();
    }

    private static byte[] damage(byte[] bytes, Random random) {
        for (int hits = 1 + random.nextInt(3); hits > 0; hits--) {
            bytes[random.nextInt(bytes.length)] = (byte) (random.nextBoolean() ? random.nextInt() : random.nextInt(7));
        }
        return random.nextInt(5) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length + 4)) : bytes;
    }

    @Test
    void theExampleInTheManualHasTheseBytes() {
        Command run = new Command.Run(new Command.ProgramRef(1, null), Values.encode(List.of(Value.of("dev-1"))));
        ByteSink frame =
                new FrameWriter().add(new Request.Call(7, 900, 0, null, run)).finish();
        assertThat(HexFormat.ofDelimiter(" ").formatHex(frame.toByteArray()))
                .isEqualTo("00 00 00 10 04 07 84 07 00 00 01 02 07 01 05 64 65 76 2d 31");
    }

    @Test
    void aProgramAtTheLimitsPassesAndOnePastThemDoesNot() {
        Program longest = new Program(Collections.nCopies(Limits.STEPS, ABORT));
        for (Program program : List.of(longest, nested(Limits.NESTING))) {
            assertThat(ProgramDecoder.decode(new ByteSource(ProgramEncoder.encode(program))))
                    .isEqualTo(program);
        }
        assertThatThrownBy(() -> ProgramEncoder.encode(new Program(Collections.nCopies(Limits.STEPS + 1, ABORT))))
                .hasMessageContaining("steps in a program; the limit is 10000");
        assertThatThrownBy(() -> ProgramEncoder.encode(nested(100_000))).hasMessageContaining("the limit is 32");
    }

    private static Program nested(int depth) {
        Step step = ABORT;
        for (int i = 0; i < depth; i++) {
            step = new Step.If(new Condition.Found(0), List.of(step), List.of());
        }
        return new Program(List.of(step));
    }

    @Test
    void endlessNestingIsRefusedForThatCallAlone() {
        assertRefused(ErrorCode.TOO_LARGE, "nesting", new byte[0], program -> {
            program.writeByte(1).writeByte(Tags.IF_STEP);
            for (int i = 0; i < 50_000; i++) {
                program.writeByte(Tags.NOT);
            }
        });
    }

    @Test
    void tooManyStepsAreRefusedForThatCallAlone() {
        assertRefused(ErrorCode.TOO_LARGE, "steps in a program", new byte[0], program -> {
            program.writeVarLong(Limits.STEPS + 1);
            for (int i = 0; i <= Limits.STEPS; i++) {
                program.writeByte(Tags.ABORT_STEP).writeByte(Tags.ARGUMENT).writeByte(0);
            }
        });
    }

    @Test
    void invalidTextIsRefusedInArgumentsAndLiterals() {
        byte[] overlongNul = {Values.STRING, 2, (byte) 0xC0, (byte) 0x80};
        byte[] surrogate = {Values.STRING, 3, (byte) 0xED, (byte) 0xA0, (byte) 0x80};
        assertRefused(ErrorCode.BAD_REQUEST, "UTF-8", overlongNul, program -> program.writeByte(0));
        assertRefused(
                ErrorCode.BAD_REQUEST,
                "UTF-8",
                new byte[0],
                program -> program.writeByte(1)
                        .writeByte(Tags.ABORT_STEP)
                        .writeByte(Tags.LITERAL)
                        .writeRaw(surrogate));
        Step halfAPair = new Step.Abort(new Expression.Literal(Value.of("a" + (char) 0xD800)));
        assertThatThrownBy(() -> ProgramEncoder.encode(new Program(List.of(halfAPair))))
                .isInstanceOf(Failure.class);
    }

    @Test
    void aValueWithASecondEncodingIsMalformed() {
        for (byte[] value : List.of(new byte[] {Values.BYTES, (byte) 0x81, 0, 9}, new byte[] {Values.BOOL, 2})) {
            assertThatThrownBy(() -> decode(encode(call(1, value)))).isInstanceOf(MalformedException.class);
        }
    }

    private static Request call(int preparedId, byte[] arguments) {
        return new Request.Call(
                preparedId, 1, 0, null, new Command.Run(new Command.ProgramRef(preparedId, null), arguments));
    }

    private void assertRefused(ErrorCode code, String cause, byte[] arguments, Consumer<ByteSink> programWriter) {
        requests.clear();
        refusals.clear();
        ByteSink program = new ByteSink();
        programWriter.accept(program);
        ByteSink frame = new ByteSink().writeRaw(new byte[] {Tags.CALL, 9, 1, 0, 0, Tags.RUN, 0});
        decode(frame.writeBytes(program.toByteArray())
                .writeBytes(arguments)
                .writeByte(Tags.PING)
                .toByteArray());
        assertThat(refusals).singleElement().satisfies(refusal -> {
            assertThat(refusal.code()).isEqualTo(code);
            assertThat(refusal.getMessage()).contains(cause);
        });
        assertThat(requests).containsExactly(new Request.Ping());
    }

    private void decode(byte[] frame) {
        for (ByteSource in = new ByteSource(frame); in.hasRemaining(); ) {
            RequestDecoder.checkStart(in.position());
            try {
                requests.add(RequestDecoder.read(in));
            } catch (Failure refusal) {
                refusals.add(refusal);
            }
        }
    }

    private static byte[] encode(Request request) {
        ByteSink out = new ByteSink();
        RequestEncoder.write(request, out);
        return out.toByteArray();
    }

    private static byte[] encode(Reply reply) {
        ByteSink out = new ByteSink();
        ReplyCodec.write(reply, out);
        return out.toByteArray();
    }
}
