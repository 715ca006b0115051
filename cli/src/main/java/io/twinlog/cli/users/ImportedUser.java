package io.twinlog.cli.users;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.management.Names;
import io.twinlog.protocol.ErrorCode;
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

    private static void checkName(String text, String what) {
        var _ = utf8(text, what);
        Names.check(text, what);
    }

    private static void checkItem(String text, String what) {
        var _ = utf8(text, what);
        Names.checkItem(text, what);
    }

    static byte[] utf8(String text, String what) {
        if (text.codePoints().anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
            throw ErrorCode.BAD_REQUEST.failure(
                    what + " is not valid text; name the file's encoding, as in --encoding windows-1252");
        }
        return text.getBytes(UTF_8);
    }
}
