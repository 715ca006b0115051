package io.twinlog.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Prepared;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Value;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** A template must never read a text otherwise than the ordinary reader would. */
class TemplateTest {
    private static final String TEXT = "{\"epoch\": 3, \"steps\": " + Samples.EVERY_STEP + "}";
    private static final Pattern SCALAR = Pattern.compile("\"[^\"]*\"|-?[0-9.]+|true|false|null");
    private static final List<String> OTHERS = List.of(
            "null",
            "true",
            "false",
            "0",
            "7",
            "007",
            "-0",
            "-5",
            "1.0",
            "1e3",
            "2E-1",
            "+1",
            "nul",
            "9223372036854775807",
            "9223372036854775808",
            "999999999999999999",
            "\"\"",
            "\"x\"",
            "\"AAE=\"",
            "\"AA=E\"",
            "\"2.9\"",
            "\"NaN\"",
            "\"é😀\"",
            "\"\\\"\"",
            "\"\\\\\"",
            "\"\\u0000\"",
            "\"\\ud800\"",
            "\"\\q\"",
            "\"\t\"",
            "\"\u0000a\u0000\"",
            "\"a",
            "\"a\\",
            "{}",
            "[]",
            "{\"ref\": \"old.id\"}",
            "\"a\", \"n\": 1",
            "");

    private final ProgramReader.Parsed original = parse(TEXT.getBytes(UTF_8));
    private final Template template = new Template(
            TEXT.getBytes(UTF_8),
            original.literals(),
            TransactionRequest.Terms.of(Json.parse(TEXT)),
            Prepared.once(original.program()));

    private static ProgramReader.Parsed parse(byte[] text) {
        return ProgramReader.read(Json.parse(text).field("steps"), Samples.SCHEMA);
    }

    /** Returns whether the template took it. */
    private boolean check(byte[] text) {
        List<Value> values = template.values(text);
        if (values != null) {
            String shown = new String(text, UTF_8);
            try {
                ProgramReader.Parsed parsed = parse(text);
                assertThat(parsed.program()).as(shown).isEqualTo(original.program());
                assertThat(values).as(shown).isEqualTo(parsed.arguments());
                assertThat(TransactionRequest.Terms.of(Json.parse(text)).epoch())
                        .isEqualTo(3);
            } catch (Failure refusal) {
                throw new AssertionError("the template took " + shown, refusal);
            }
        }
        return values != null;
    }

    @Test
    void everyScalarIsReplacedByEveryOther() {
        assertThat(check(TEXT.getBytes(UTF_8))).isTrue();
        int taken = 0;
        for (MatchResult scalar : SCALAR.matcher(TEXT).results().toList()) {
            for (String other : OTHERS) {
                String text = TEXT.substring(0, scalar.start()) + other + TEXT.substring(scalar.end());
                taken += check(text.getBytes(UTF_8)) ? 1 : 0;
            }
        }
        assertThat(taken).isGreaterThan(5 * original.literals().size());
    }

    @Test
    void bytesAreChangedAndTheEndIsCut() {
        SplittableRandom random = new SplittableRandom(1);
        byte[] whole = TEXT.getBytes(UTF_8);
        for (int length = 0; length < whole.length; length++) {
            assertThat(check(Arrays.copyOf(whole, length))).isFalse();
        }
        assertThat(check((TEXT + "1").getBytes(UTF_8))).isFalse();
        for (int round = 0; round < 50_000; round++) {
            byte[] text = whole.clone();
            text[random.nextInt(text.length)] = (byte) random.nextInt(256);
            check(text);
        }
    }
}
