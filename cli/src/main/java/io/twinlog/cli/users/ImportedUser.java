package io.twinlog.cli.users;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One user, as a file gives it.
 *
 * @param keyHash the column's text, which is empty for a user without a password
 */
public record ImportedUser(
        String name,
        String keyHash,
        List<String> roles,
        @Nullable String tenant,
        boolean enabled) {
    private static final int MOST_NAME_BYTES = 1024;

    public ImportedUser {
        checkName(name, "a user's name");
        roles.forEach(role -> checkItem(role, "a role"));
        if (tenant != null) {
            checkName(tenant, "a tenant");
        }
    }

    ImportedUser(String name, String keyHash) {
        this(name, keyHash, List.of(), null, true);
    }

    /** Other brokers store a hash of the empty text for a user that cannot log in by password. */
    public ImportedUser withoutBlankPassword() {
        return Hashes.isOfBlank(keyHash.split(",", -1)[0]) ? new ImportedUser(name, "", roles, tenant, enabled) : this;
    }

    public static String checkName(String text, String what) {
        if (text.isEmpty()) {
            throw ErrorCode.BAD_REQUEST.failure(what + " is empty");
        }
        Failure.checkLimit(utf8(text, what).length, MOST_NAME_BYTES, "bytes in " + what);
        return text;
    }

    /** For a part of a column that is a list with commas. */
    private static String checkItem(String text, String what) {
        if (checkName(text, what).contains(",") || !text.strip().equals(text)) {
            throw ErrorCode.BAD_REQUEST.failure(
                    what + " may neither hold a comma nor start or end with a space: " + Failure.quote(text));
        }
        return text;
    }

    static byte[] utf8(String text, String what) {
        if (text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
            throw ErrorCode.BAD_REQUEST.failure(
                    what + " is not valid text; name the file's encoding, as in --encoding windows-1252");
        }
        return text.getBytes(UTF_8);
    }
}
