package io.twinlog.server.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class ControlEscapesTest {
    @Test
    void neitherAnswersNorWatchesCarryControlsToATerminal() throws IOException {
        String text = "é\u009b2J";
        ByteArrayOutputStream watched = new ByteArrayOutputStream();
        try (JsonGenerator out = Json.passingGenerator(watched)) {
            out.writeString(text);
        }

        assertThat(Json.text(out -> out.writeString(text)))
                .isEqualTo("\"é\\u009B2J\"")
                .isEqualTo(watched.toString(UTF_8));
    }
}
