package io.twinlog.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

/** Whatever is sent, the reader gives a program or a short refusal of bad input. {@code -Dfuzz.seed} tries others. */
class JsonFuzzTest {
    private static final long SEED = Long.getLong("fuzz.seed", 1);
    private static final int ROUNDS = 20_000;

    @Test
    void damagedBytes() {
        fuzz(random -> {
            byte[] bytes = Samples.EVERY_STEP.getBytes(UTF_8);
            for (int edits = 1 + random.nextInt(3); edits > 0; edits--) {
                int at = random.nextInt(random.nextInt(8) == 0 ? 4 : bytes.length);
                bytes[at] = random.nextBoolean() ? (byte) random.nextInt() : bytes[random.nextInt(bytes.length)];
            }
            return random.nextInt(10) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length + 4)) : bytes;
        });
    }

    @Test
    void partsInTheWrongPlaces() {
        fuzz(random -> {
            JsonNode root = Json.parse(Samples.EVERY_STEP).node();
            List<JsonNode> parts = new ArrayList<>();
            collect(root, parts);
            List<JsonNode> containers =
                    parts.stream().filter(part -> !part.isEmpty()).toList();
            JsonNode graft = parts.get(random.nextInt(parts.size())).deepCopy();
            JsonNode target = containers.get(random.nextInt(containers.size()));
            int place = random.nextInt(target.size());
            if (target instanceof ObjectNode object) {
                String field = List.copyOf(object.properties()).get(place).getKey();
                var _ = random.nextInt(4) == 0 ? object.remove(field) : object.replace(field, graft);
            } else {
                ((ArrayNode) target).set(place, graft);
            }
            return root.toString().getBytes(UTF_8);
        });
    }

    private static void collect(JsonNode node, List<JsonNode> parts) {
        parts.add(node);
        node.forEach(child -> collect(child, parts));
    }

    private static void fuzz(Function<Random, byte[]> inputs) {
        Random random = new Random(SEED);
        Set<ErrorCode> seen = EnumSet.noneOf(ErrorCode.class);
        int accepted = 0;
        for (int round = 0; round < ROUNDS; round++) {
            try {
                ProgramReader.read(Json.parse(inputs.apply(random)), Samples.SCHEMA);
                accepted++;
            } catch (Failure failure) {
                seen.add(failure.code());
                assertThat(failure.getMessage()).hasSizeLessThan(500).doesNotContain("\n", "`StreamRead");
            }
        }
        assertThat(accepted).isPositive();
        assertThat(seen)
                .containsExactlyInAnyOrder(
                        ErrorCode.BAD_REQUEST, ErrorCode.NO_SUCH_TABLE, ErrorCode.NO_SUCH_COLUMN, ErrorCode.WRONG_TYPE);
    }
}
