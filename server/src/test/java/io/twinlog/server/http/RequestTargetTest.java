package io.twinlog.server.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.QueryStringDecoder;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTargetTest {
    @Test
    void aNameReadsTheSameWhicheverOfItsBytesAreEscaped() {
        Random random = new Random(8);
        int[] points = "aZ0üß€\u0085\u00a0\uFFFD😀".codePoints().toArray();
        for (int i = 0; i < 2000; i++) {
            int[] chosen = random.ints(1 + random.nextInt(6), 0, points.length)
                    .map(at -> points[at])
                    .toArray();
            String name = new String(chosen, 0, chosen.length);
            StringBuilder sent = new StringBuilder();
            for (byte each : name.getBytes(UTF_8)) {
                sent.append(
                        random.nextBoolean() ? "%%%02X".formatted(each) : new String(new byte[] {each}, ISO_8859_1));
            }

            QueryStringDecoder read = new QueryStringDecoder(RequestTarget.escaped("/" + sent + "?tenant=" + sent));

            assertThat(read.path()).isEqualTo("/" + name);
            assertThat(read.parameters().get("tenant")).containsExactly(name);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"/m%FCller", "/?tenant=m\u00fcller", "/%ED%A0%BD", "/%C3?%BC", "/?a=%C0%AF"})
    void otherBytesAreRefused(String uri) {
        assertThatThrownBy(() -> RequestTarget.escaped(uri)).hasMessageContaining("not valid UTF-8");
    }
}
