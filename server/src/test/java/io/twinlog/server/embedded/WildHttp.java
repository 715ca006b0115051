package io.twinlog.server.embedded;

import io.twinlog.server.json.Samples;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** HTTP requests from a seed: sound ones for every route, with parts of their paths, headers and bodies swapped or damaged. */
final class WildHttp {
    static final String TABLE = """
            {"storage": "%s", "key": ["id"], "columns": [{"name": "id", "type": "string"}, {"name": "raw", "type": "bytes"},
             {"name": "n", "type": "int64"}, {"name": "x", "type": "double"}, {"name": "on", "type": "bool"}]}""";

    /** None names an address, so no node is ever told to dial one. */
    private static final List<String> REQUESTS = List.of(
            "POST /v1/tx|{\"steps\": " + Samples.EVERY_STEP + "}",
            "POST /v1/tx|{\"epoch\": 1, \"steps\": [{\"op\": \"put\", \"table\": \"t\", \"row\": {\"id\": \"a\", \"on\": true}}]}",
            "POST /v1/tx|{\"steps\": [{\"op\": \"scan\", \"table\": \"t\", \"index\": \"i\", \"prefix\": {\"n\": 1}, \"limit\": 2}]}",
            "PUT /v1/tables/t|" + TABLE.formatted("memory"),
            "PUT /v1/tables/u|" + TABLE.formatted("disk"),
            "DELETE /v1/tables/u|",
            "PUT /v1/tables/t/indexes/i|{\"columns\": [\"n\"], \"unique\": true}",
            "DELETE /v1/tables/t/indexes/i|",
            "GET /v1/tables|",
            "HEAD /v1/tables/t|",
            "POST /v1/leases|{\"ttlMs\": 200}",
            "POST /v1/leases/1.7/renew|",
            "DELETE /v1/leases/1.7|",
            "GET /v1/watch?table=t&after=1.3&prefix=%7B%22id%22:%22a%22%7D|",
            "GET /v1/watch?table=t|",
            "PUT /v1/seats|{\"seats\": []}",
            "POST /v1/seats/lost|{\"seats\": [\"nobody\"]}",
            "GET /v1/locks|",
            "GET /v1/leases|",
            "GET /v1/status|",
            "GET /metrics|",
            "GET /|");

    private static final List<String> HEADERS = List.of(
            "Authorization: Bearer a",
            "Connection: close",
            "Content-Length: 1",
            "Content-Type: text/plain",
            "Expect: 100-continue",
            "Origin: null",
            "Transfer-Encoding: chunked",
            "Upgrade: h2c");

    private static final List<String> WORDS = List.of(
            "",
            "0",
            "-1",
            "1e999",
            "9223372036854775807",
            "2147483648",
            "null",
            "true",
            "[]",
            "{}",
            "\"\"",
            "\"u\"",
            "\"\\ud800\"",
            "\"\\u0000\"",
            "\"old.n\"",
            "%",
            "%00",
            "%ff",
            "..",
            "[".repeat(2_000),
            "x".repeat(9_000));

    private static final Pattern WORD = Pattern.compile("\"[^\"]*\"|\\w+");

    private final Random random;

    WildHttp(Random random) {
        this.random = random;
    }

    byte[] next() {
        String[] parts = pick(REQUESTS).split("\\|", -1);
        String body = sometimesReworded(parts[1], 2);
        StringBuilder head =
                new StringBuilder(sometimesReworded(parts[0], 4)).append(" HTTP/1.1\r\nHost: localhost\r\n");
        if (random.nextInt(8) == 0) {
            head.append(sometimesReworded(pick(HEADERS), 2)).append("\r\n");
        }
        String framed = random.nextInt(6) == 0
                ? "Transfer-Encoding: chunked\r\n\r\n%x\r\n%s\r\n0\r\n\r\n".formatted(body.length(), body)
                : "Content-Length: %d\r\n\r\n%s".formatted(body.length(), body);
        return sometimesDamaged(sometimesReworded(head + framed, 20).getBytes(StandardCharsets.ISO_8859_1));
    }

    /** Replaces a word by an awkward one, or by another from the same text. */
    String sometimesReworded(String text, int oneIn) {
        List<MatchResult> words = WORD.matcher(text).results().toList();
        if (words.isEmpty() || random.nextInt(oneIn) != 0) {
            return text;
        }
        MatchResult word = pick(words);
        String other = random.nextBoolean() ? pick(WORDS) : pick(words).group();
        return sometimesReworded(text.substring(0, word.start()) + other + text.substring(word.end()), 3);
    }

    byte[] sometimesDamaged(byte[] bytes) {
        int at = random.nextInt(bytes.length);
        if (random.nextInt(10) == 0) {
            bytes[at] = (byte) random.nextInt();
        }
        return random.nextInt(30) == 0 ? Arrays.copyOf(bytes, at) : bytes;
    }

    <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
