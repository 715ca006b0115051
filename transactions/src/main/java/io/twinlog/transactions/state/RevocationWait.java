package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;

/**
 * How a command at the primary learns that a change of the credentials is in effect at the other site. The command asks after its
 * commit, and the link answers. So neither site needs an address or a credential of the other.
 *
 * @param asked the number of the last question
 * @param confirmed every node of the other site obeys all commits from before the question of this number
 * @param silentNodes those that the link has asked in vain since the last question, or empty
 */
public record RevocationWait(long asked, long confirmed, String silentNodes) {
    public static final RevocationWait NONE = new RevocationWait(0, 0, "");

    public boolean isOpen() {
        return confirmed < asked;
    }

    public RevocationWait askedAgain() {
        return new RevocationWait(asked + 1, confirmed, "");
    }

    public RevocationWait answered(long question, String silent) {
        return question <= confirmed || question > asked
                ? this
                : new RevocationWait(asked, silent.isEmpty() ? question : confirmed, silent);
    }

    ByteSink write(ByteSink out) {
        return out.writeVarLong(asked).writeVarLong(confirmed).writeString(silentNodes);
    }

    static RevocationWait read(ByteSource in) {
        return new RevocationWait(in.readVarLong(), in.readVarLong(), in.readString());
    }
}
