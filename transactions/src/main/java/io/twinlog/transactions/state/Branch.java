package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;

/**
 * Where a site last stopped following another and began commits of its own. It holds through any fence or new standby after that.
 *
 * @param otherId the site that it followed, or zero
 * @param theirs how far it had got in that site's change log
 * @param epoch its own commits are of this one or later
 */
public record Branch(long otherId, ChangePosition theirs, long epoch) {
    public static final Branch NONE = new Branch(0, SiteProgress.NONE.position(), 0);

    /** The same point in its own change log. */
    public ChangePosition own() {
        return SiteProgress.after(new Version(epoch, 0)).position();
    }

    ByteSink write(ByteSink out) {
        return theirs.write(out.writeLong(otherId)).writeVarLong(epoch);
    }

    static Branch read(ByteSource in) {
        return new Branch(in.readLong(), ChangePosition.read(in), in.readVarLong());
    }
}
