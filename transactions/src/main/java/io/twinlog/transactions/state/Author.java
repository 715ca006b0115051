package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.List;

/**
 * Who made a disk commit, from feature level 7. The {@link ChangeLog} keeps the credential for as long as the commit, and the
 * {@link AuditTrail} keeps the notes until it is trimmed. See journal/audit-trail.md.
 *
 * @param credential empty in a cluster that asks for none
 * @param notes empty unless the commit is administrative
 */
public record Author(String credential, List<AuditNote> notes) {
    public static final Author UNKNOWN = new Author("", List.of());

    ByteSink write(ByteSink out) {
        return out.writeString(credential).writeList(notes, AuditNote::write);
    }

    static Author read(ByteSource in) {
        return new Author(in.readString(), in.readList(AuditNote::read));
    }
}
