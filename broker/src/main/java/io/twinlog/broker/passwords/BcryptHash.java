package io.twinlog.broker.passwords;

import java.util.regex.Pattern;
import org.bouncycastle.crypto.generators.OpenBSDBCrypt;

/** OpenBSD's form of bcrypt, with a work factor of 4 to 14. */
record BcryptHash(String text) implements PasswordHash {
    private static final Pattern FORM = Pattern.compile("\\$2[aby]\\$(0[4-9]|1[0-4])\\$[./A-Za-z0-9]{53}");

    BcryptHash {
        HashFields.require(FORM.matcher(text).matches());
    }

    @Override
    public boolean matches(byte[] password) {
        return OpenBSDBCrypt.checkPassword(text, password);
    }

    @Override
    public int cost() {
        return 256 << Integer.parseInt(text.substring(4, 6));
    }
}
