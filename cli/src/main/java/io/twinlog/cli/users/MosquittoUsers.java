package io.twinlog.cli.users;

import static io.twinlog.cli.users.Hashes.hexOfBase64;

import io.twinlog.protocol.ErrorCode;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The file that {@code mosquitto_passwd} writes. */
public final class MosquittoUsers {
    private static final String SALT_AND_HASH = "\\$([^$]+)\\$([^$]+)";
    private static final Pattern SHA512 = Pattern.compile("\\$6" + SALT_AND_HASH);
    private static final Pattern PBKDF2 = Pattern.compile("\\$7\\$(\\d+)" + SALT_AND_HASH);
    private static final Pattern ARGON2 =
            Pattern.compile("\\$argon2id\\$v=19\\$m=(\\d+),t=(\\d+),p=(\\d+)" + SALT_AND_HASH);

    private MosquittoUsers() {}

    public static void read(UserFile file) throws IOException {
        long number = 0;
        for (String next = file.text().readLine();
                next != null;
                next = file.text().readLine()) {
            String line = next;
            number++;
            if (line.isBlank() || line.startsWith("#")) {
                file.skip();
            } else {
                file.add("line " + number, () -> user(line));
            }
        }
    }

    private static ImportedUser user(String line) {
        String[] parts = line.split(":", -1);
        if (parts.length != 2) {
            throw ErrorCode.BAD_REQUEST.failure("expected NAME:HASH, with one colon");
        }
        return new ImportedUser(parts[0].trim(), hash(parts[1].trim()));
    }

    private static String hash(String text) {
        Matcher form = PBKDF2.matcher(text);
        if (form.matches()) {
            return Hashes.of("pbkdf2-sha512", form.group(1), hexOfBase64(form.group(2)), hexOfBase64(form.group(3)));
        } else if (form.usePattern(SHA512).matches()) {
            return Hashes.of("sha512", "", hexOfBase64(form.group(1)), hexOfBase64(form.group(2)));
        } else if (form.usePattern(ARGON2).matches()) {
            String hash = hexOfBase64(form.group(5));
            // A hash of another length would be valid Argon2, so a line that was cut short could pass.
            if (hash.length() != 128) {
                throw ErrorCode.BAD_REQUEST.failure("the hash does not have the 64 bytes that Mosquitto writes");
            }
            return Hashes.of("argon2id", form.group(1), form.group(2), form.group(3), hexOfBase64(form.group(4)), hash);
        }
        throw ErrorCode.BAD_REQUEST.failure(
                "expected a hash of the form $6$, $7$ or $argon2id$; mosquitto_passwd -U hashes a file of plain passwords");
    }
}
