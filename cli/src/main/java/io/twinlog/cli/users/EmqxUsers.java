package io.twinlog.cli.users;

import static io.twinlog.cli.users.JsonUsers.textOrEmpty;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Input;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** The CSV and JSON files of EMQX 5's built-in database, and the JSON that {@code emqx_ctl data export} writes in 4.3 and 4.4. */
public final class EmqxUsers {
    private static final Pattern PBKDF2 = Pattern.compile("pbkdf2-(md5|sha1|sha224|sha256|sha384|sha512):([1-9]\\d*)");
    private static final int OLD_SALT_DIGITS = 8;
    private static final List<String> FIELDS =
            List.of("user_id", "password", "password_hash", "salt", "is_superuser", "namespace", "user_group");

    private final String algorithm;
    private boolean hasUnclearHash;
    private boolean settingsNameADigest;

    /** @param algorithm {@code digest}, {@code plain} or {@code pbkdf2-DIGEST:ROUNDS}. EMQX has it in its settings, not in these files */
    public EmqxUsers(String algorithm) {
        if (!List.of("", "digest", "plain").contains(algorithm)
                && !PBKDF2.matcher(algorithm).matches()) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "--hash takes digest, plain, or a digest and rounds such as pbkdf2-sha256:4096");
        }
        this.algorithm = algorithm;
    }

    public void read(UserFile file, String firstLine) throws IOException {
        if (firstLine.startsWith("[") || firstLine.startsWith("{")) {
            JsonUsers.read(
                    file,
                    Map.of("", this::user, "/auth_mnesia", this::userOfVersion4),
                    "an array of EMQX's users, or an export of EMQX 4 with \"auth_mnesia\"");
        } else {
            readCsv(file, CsvDelimiter.of(firstLine, ','));
        }
        checkAlgorithmIsKnown();
    }

    /** Call it once all is read. With a wrong guess, no password would fit. */
    void checkAlgorithmIsKnown() {
        if (hasUnclearHash && !settingsNameADigest) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "the file does not say which password_hash_algorithm EMQX is set to. Give --hash digest for"
                            + " sha256, which is its default, sha512, sha or md5. For pbkdf2 give its mac_fun and iterations,"
                            + " as in --hash pbkdf2-sha256:4096");
        }
    }

    private void readCsv(UserFile file, CsvDelimiter delimiter) throws IOException {
        try {
            CSVParser parser = CSVFormat.DEFAULT
                    .builder()
                    .setDelimiter(delimiter.value())
                    .setIgnoreSurroundingSpaces(true)
                    .get()
                    .parse(file.text());
            List<String> header = parser.stream()
                    .skip(delimiter.isHinted() ? 1 : 0)
                    .findFirst()
                    .map(CSVRecord::toList)
                    .orElse(List.of());
            if (header.stream().noneMatch("user_id"::equalsIgnoreCase)) {
                throw ErrorCode.BAD_REQUEST.failure(
                        "expected the .tar.gz of an export, JSON, or CSV whose header has user_id");
            }
            for (CSVRecord cells : parser) {
                if (!cells.stream().allMatch(String::isEmpty)) {
                    file.add("line " + parser.getCurrentLineNumber(), () -> user(object(header, cells)));
                }
            }
        } catch (UncheckedIOException e) {
            throw e.getCause() instanceof CSVException malformed
                    ? ErrorCode.BAD_REQUEST.failure("bad quoting: " + malformed.getMessage())
                    : e;
        }
    }

    private static Input object(List<String> header, CSVRecord cells) {
        if (cells.size() != header.size()) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "the header has " + header.size() + " cells, and this row " + cells.size());
        }
        ObjectNode object = JsonNodeFactory.instance.objectNode();
        for (int i = 0; i < header.size(); i++) {
            put(object, header.get(i), object.textNode(cells.get(i)));
        }
        return Input.root(object);
    }

    /** A field that it does not know may be a misspelled salt, role or tenant. An empty one counts as absent. */
    private static void put(ObjectNode user, String name, JsonNode value) {
        String field = name.toLowerCase(Locale.ROOT);
        if (!field.equals("user_id") && (value.isNull() || "".equals(value.textValue()))) {
            return;
        } else if (!FIELDS.contains(field)) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "the field " + Failure.quote(name) + " is none of EMQX's, which are " + String.join(", ", FIELDS));
        } else if (user.replace(field, value) != null) {
            throw ErrorCode.BAD_REQUEST.failure("the field " + field + " is given twice");
        }
    }

    /** An archive has EMQX's settings, and a hash of PBKDF2 or a plain key in hexadecimal would pass for a simple digest. */
    void checkSettings(String hocon) {
        settingsNameADigest = Pattern.compile("name\\s*=\\s*\"?(sha\\d*|md5)\\b")
                .matcher(hocon)
                .find();
        if (algorithm.isEmpty()
                && Pattern.compile("name\\s*=\\s*\"?pbkdf2").matcher(hocon).find()) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "the archive's cluster.hocon names pbkdf2. Give its mac_fun and iterations,"
                            + " as in --hash pbkdf2-sha256:4096, or --hash digest if the built-in database does not use it");
        } else if (algorithm.isEmpty()
                && Pattern.compile("\\bname\\s*=\\s*\"?plain\\b").matcher(hocon).find()) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "the archive's cluster.hocon names plain. Give --hash plain, or --hash digest if the built-in database does not use it");
        }
    }

    ImportedUser user(Input given) {
        ObjectNode fields = JsonNodeFactory.instance.objectNode();
        given.node().properties().forEach(field -> put(fields, field.getKey(), field.getValue()));
        Input user = given.node().isObject() ? Input.root(fields) : given;
        String name = user.field("user_id").text();
        boolean isPlain = fields.has("password");
        if (isPlain && (fields.has("salt") || fields.has("password_hash"))) {
            throw user.bad(
                    "a password is plain text, and has no salt or password_hash. If it is a hash, call the field password_hash");
        } else if (!isPlain && !fields.has("password_hash")) {
            throw user.bad("the password is missing");
        }
        String secret = user.field(isPlain ? "password" : "password_hash").text();
        boolean isSuperuser = user.optional("is_superuser", EmqxUsers::isTrue, false);
        String namespace = textOrEmpty(user, "namespace");
        return new ImportedUser(
                name,
                isPlain ? Hashes.ofPassword(name, secret) : hash(name, secret, textOrEmpty(user, "salt")),
                isSuperuser ? List.of("superuser") : List.of(),
                namespace.isEmpty() ? null : namespace,
                true);
    }

    private static boolean isTrue(Input flag) {
        return switch (flag.node().asText().toLowerCase(Locale.ROOT)) {
            case "true", "1" -> true;
            case "false", "0" -> false;
            default -> throw flag.bad("expected true or false");
        };
    }

    private String hash(String name, String hash, String saltText) {
        // The salt looks like hexadecimal, but EMQX hashes it as text.
        String salt = HexFormat.of().formatHex(ImportedUser.utf8(saltText, "the salt"));
        Matcher pbkdf2 = PBKDF2.matcher(algorithm);
        if (pbkdf2.matches()) {
            return Hashes.ofPbkdf2(pbkdf2.group(1), pbkdf2.group(2), salt, hash);
        } else if (algorithm.equals("plain")) {
            if (!salt.isEmpty()) {
                throw ErrorCode.BAD_REQUEST.failure("a plain password has no salt");
            }
            return Hashes.ofPassword(name, hash);
        } else if (hash.startsWith("$")) {
            return Hashes.of(hash);
        }
        // The file does not say on which side the salt goes, so both are stored. No password fits the wrong one.
        String digest = Hashes.digestOf(hash);
        List<String> readings = new ArrayList<>(List.of(Hashes.of(digest, salt, "", hash)));
        if (!salt.isEmpty()) {
            readings.add(Hashes.of(digest, "", salt, hash));
            // One of PBKDF2 looks the same.
            hasUnclearHash |= algorithm.isEmpty();
        }
        return String.join(",", readings);
    }

    /** Its password is the Base64 of four bytes of salt and a digest in hexadecimal. */
    private ImportedUser userOfVersion4(Input user) {
        if (!user.field("type").text().equals("username")) {
            throw user.bad("this entry logs in by its client ID, and Twinlog needs a user's name");
        } else if (!algorithm.isEmpty() && !algorithm.equals("digest")) {
            throw user.bad("--hash does not apply to an export of EMQX 4");
        }
        String salted = Hashes.hexOfBase64(user.field("password").text());
        int saltEnd = Math.min(OLD_SALT_DIGITS, salted.length());
        String hash = new String(HexFormat.of().parseHex(salted.substring(saltEnd)), ISO_8859_1);
        return new ImportedUser(
                user.field("login").text(), Hashes.of(Hashes.digestOf(hash), salted.substring(0, saltEnd), "", hash));
    }
}
