package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;

/**
 * What a managed change says of itself, in the transaction that makes it.
 *
 * @param address that of the caller for whom a node makes it, or empty
 * @param seal shows that a node has made it. Without a good one, only its credential vouches for it
 */
public record ChangeNote(AuditWords words, String address, String seal) {
    public ChangeNote {
        words = new AuditWords(
                AuditNote.cut(words.action()), AuditNote.cut(words.target(), AuditNote.MOST_TARGET_CHARS));
        address = AuditNote.cut(address);
        seal = AuditNote.cut(seal);
    }

    public static ChangeNote stated(AuditWords words) {
        return new ChangeNote(words, "", "");
    }

    /** What the seal covers. */
    public byte[] contentBy(String credential) {
        return writeWith(credential);
    }

    public byte[] encode() {
        return writeWith(seal);
    }

    private byte[] writeWith(String last) {
        return new ByteSink()
                .writeString(words.action())
                .writeString(words.target())
                .writeString(address)
                .writeString(last)
                .toByteArray();
    }

    public static ChangeNote decode(byte[] bytes) {
        ByteSource in = new ByteSource(bytes);
        return new ChangeNote(new AuditWords(in.readString(), in.readString()), in.readString(), in.readString());
    }
}
